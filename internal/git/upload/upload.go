// Package upload is Git's upload-pack for stateless HTTP, in protocols v0 and
// v2. It knows nothing of HTTP or of the log: it turns the body of a request
// and a snapshot of a repository into the body of an answer.
//
// This package speaks the protocol: start at ReadRequest and Server.Serve. Beneath
// it, history walks commits, packer chooses objects and writes the pack, and memo
// remembers bytes that were dear to make.
//
// Any stored object may be wanted, whether or not a ref leads to it now. That
// is what lets a client fetch what it was shown after the refs have moved.
package upload

import (
	"context"
	"io"
	"iter"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/base/phase"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload/history"
	"kedge.dev/kedge/internal/git/upload/memo"
	"kedge.dev/kedge/internal/git/upload/packer"
)

const (
	agent = "agent=kedge"

	// One part in listingShare of the disk is for listings.
	listingShare = 4
)

// A Repository is one snapshot, already narrowed to the caller's view.
type Repository interface {
	// DefaultBranch returns the full name of the default branch, which may be unborn.
	DefaultBranch() string
	// Ref looks up a ref by its full name.
	Ref(name string) (git.Ref, bool, error)
	// Refs yields, in order, the refs whose names start with prefix and do not
	// sort before first.
	Refs(prefix, first string) iter.Seq2[git.Ref, error]
	// RangeVersion returns a fingerprint of the refs whose names run from first up to end.
	// Equal versions of a range mean equal refs, in any Repository. A range may have none.
	RangeVersion(first, end string) (version []byte, ok bool, err error)
	// TagsVersion identifies the refs under refs/tags/: snapshots that share a
	// Cache and a version show the same tags. Zero means that there are none.
	TagsVersion() uint64
	// Objects returns the stored objects. Once the Set is complete, every
	// prefix of its Files must be closed: it holds whatever its objects name.
	Objects() *pack.Set
	// SnapshotPack returns the snapshot pack, or the zero value if none can be had.
	SnapshotPack() packer.Snapshot
	// Segments returns those with which the files of Objects begin.
	Segments() []packer.Segment
	// NoteLongRead is called when a request begins to go through many commits.
	NoteLongRead()
	// BeginLongListing is called before the first part of a listing leaves, if more will follow. An error ends it, with nothing written.
	BeginLongListing() error
}

// A Server answers requests for any number of repositories, and holds the memos
// that they share. It is safe for concurrent use.
type Server struct {
	// made is the entries of packs that could not be copied, and listings the sections of listings.
	made, listings *memo.Disk
}

// NewServer returns a Server that uses up to diskLimitBytes under tempDir.
func NewServer(tempDir string, diskLimitBytes int64) *Server {
	return &Server{
		made:     memo.NewDisk(tempDir, diskLimitBytes-diskLimitBytes/listingShare),
		listings: memo.NewDisk(tempDir, diskLimitBytes/listingShare),
	}
}

// Close frees the Server's disk space.
func (s *Server) Close() {
	s.made.Close()
	s.listings.Close()
}

// A Cache holds what is remembered about one repository. The zero Cache is
// ready for concurrent use, and holds only heap.
type Cache struct {
	tags     tagCache
	sections sectionEnds
	shared   sharedSections
}

// Serve answers req. A client's mistake is explained to the client and is not
// an error. If Serve fails before the answer has begun to leave, nothing is
// written, so the caller may repair its replica and call again. If w has a Flush
// method, keep-alives are flushed. If it is a [PartWriter], what is remembered
// is not copied. If it is a [GzipWriter], long listings are compressed.
func (s *Server) Serve(ctx context.Context, w io.Writer, repo Repository, req *Request, cache *Cache) error {
	if err := cost.Of(ctx).Reserve("answer", responseBytes+req.workingBytes()); err != nil {
		return err
	}
	out := newResponse(w)
	out.timeline = phase.Of(ctx)
	// The response must be closed in any case, or its keep-alives would go on.
	return out.close(guard.Run(func() error {
		switch req.Command {
		case CommandListRefs:
			return s.listRefs(ctx, out, repo, req, cache)
		case CommandFetch:
			return s.fetch(ctx, out, repo, req, cache)
		default:
			return nil
		}
	}))
}

func (s *Server) fetch(ctx context.Context, out *response, repo Repository, req *Request, cache *Cache) error {
	f := &fetch{Request: req, ctx: ctx, out: out, repo: repo, objects: repo.Objects(), cache: cache, made: s.made}
	f.graph = history.NewGraph(ctx, f.objects, repo.NoteLongRead)
	f.expectReads()
	if req.version == 2 {
		return f.explainMissing(f.answerV2())
	}
	return f.explainMissing(f.answerV0())
}
