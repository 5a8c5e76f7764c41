package smarthttp

import (
	"context"
	"io"

	"kedge.dev/kedge/internal/git/upload"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access"
)

// draftOf returns how to make the pack of a request that [upload.Request.IsIncremental], while the index is being read.
func (x *exchange) draftOf(request *upload.Request) access.Draft {
	return func(ctx context.Context, s *replica.Snapshot, w io.Writer) error {
		if request.CheckHash(s.ObjectHash) != nil {
			return access.ErrTooEarly
		}
		// Every stored object is whole, so the request can be refused only for a want that is missing.
		objects := s.Objects(ctx)
		for _, id := range request.Wants() {
			if _, found, err := objects.Find(id); err != nil {
				return err
			} else if !found {
				return access.ErrTooEarly
			}
		}
		s.NoteDemand()
		s.KeepObjects()
		return x.UploadPack.Serve(ctx, w, viewedRepo{ctx, s, x.view}, request, s.UploadCache())
	}
}
