package smarthttp

import (
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload"
	"kedge.dev/kedge/internal/repo/access"
)

// A withheldRepo also has what a mirror has dropped.
type withheldRepo struct{ viewedRepo }

func (r withheldRepo) Objects() *pack.Set {
	return r.snapshot.Objects(r.ctx).With(r.snapshot.WithheldFile())
}

// fetchedFrom returns what a fetch is answered from. One that needs the withheld pack shares no work with the others.
func (x *exchange) fetchedFrom(s access.Confirmed, wants []git.ID) (upload.Repository, *upload.Cache, error) {
	repo := x.viewOf(s)
	if s.Withheld == nil || !x.caller.MayReadWithheld() {
		return repo, s.UploadCache(), nil
	}
	objects := s.Objects(x.ctx)
	for _, id := range wants {
		if _, isListed, err := objects.Find(id); err != nil || !isListed {
			return withheldRepo{repo}, new(upload.Cache), err
		}
	}
	return repo, s.UploadCache(), nil
}
