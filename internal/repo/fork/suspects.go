package fork

import (
	"context"
	"slices"
	"strings"
	"sync"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// A search is for the kin that no list leads to, since an older build has left a name out of their line or out of the repository's.
// Only the lines decide which those may be. Their commits cannot, since a purge follows a rewrite.
type search struct {
	*Kin
	objects []git.ID
	mu      sync.Mutex
	found   []wal.Repo
}

// Suspects returns the names that have one of some objects in a repository that may be such kin. It may as well be a stranger.
// If the repository's own line has a gap, it reads every log. One that is damaged is a suspect too.
func (k *Kin) Suspects(ctx context.Context, objects []git.ID, progress func(string)) (_ []wal.Repo, err error) {
	s := &search{Kin: k, objects: objects}
	if k.line.Gapped() {
		err = k.service.eachLog(ctx, "", progress, s.visit, func(_ string, damaged []wal.Repo) error {
			s.suspect(damaged...)
			return nil
		})
	} else if k.wasDeleted {
		err = s.visitGapped(ctx)
	}
	return slices.Compact(slices.Sorted(slices.Values(s.found))), err
}

func (s *search) suspect(names ...wal.Repo) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.found = append(s.found, names...)
}

func (s *search) visit(ctx context.Context, snap *replica.Snapshot) error {
	for _, line := range Lines(snap.State) {
		origins, has := line.MayHaveBeen(s.line), false
		if len(origins) == 0 {
			continue
		}
		err := WithPacks(ctx, snap, line, func(_ []*wal.Pack, files []*pack.File) (err error) {
			stored := pack.NewSet(nil, files...)
			for i := 0; i < len(s.objects) && !has && err == nil; i++ {
				_, has, err = stored.Find(s.objects[i])
			}
			return err
		})
		if err != nil {
			return err
		}
		hasEnded := func(self wal.Incarnation) bool {
			return !s.service.strays().logShows(ctx, self.Repo, func(now *wal.State) bool { return now.Life == wal.Alive && now.Born == self.Born })
		}
		if has && slices.ContainsFunc(origins, hasEnded) {
			s.suspect(snap.Repo)
		}
	}
	return nil
}

// visitGapped visits the names that [Service.Relist] has noted, and what has come from them since.
func (s *search) visitGapped(ctx context.Context) error {
	keys, err := bucket.ListAll(ctx, s.service.Bucket, gappedPrefix)
	var next []wal.Repo
	met := map[wal.Repo]bool{}
	meet := func(name wal.Repo, ok bool) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if ok && !met[name] {
			met[name] = true
			next = append(next, name)
		}
	}
	for _, o := range keys {
		name, err := wal.ParseRepo(strings.TrimPrefix(o.Key, gappedPrefix))
		meet(name, err == nil)
	}
	for err == nil && len(next) > 0 {
		names := next
		next = nil
		var damaged []wal.Repo
		damaged, err = s.service.visitLogs(ctx, names, func(ctx context.Context, snap *replica.Snapshot) error {
			for o, err := range bucket.Objects(ctx, s.service.Bucket, listPrefix(snap.Repo), "") {
				if err != nil {
					return err
				}
				meet(ListedIn(snap.Repo, o.Key))
			}
			return s.visit(ctx, snap)
		})
		s.suspect(damaged...)
	}
	return err
}
