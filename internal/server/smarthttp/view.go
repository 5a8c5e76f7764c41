package smarthttp

import (
	"cmp"
	"context"
	"fmt"
	"hash/fnv"
	"iter"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload"
	"kedge.dev/kedge/internal/git/upload/packer"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access"
)

// defaultBranchOnly has a prefix that no ref has.
var defaultBranchOnly = auth.View{Prefix: "\x00"}

// newView combines the view in a URL with the one in a token. A URL that names tags gets them.
func newView(inURL string, grant *auth.Grant) auth.View {
	switch asked, allowed := auth.ParseView(inURL), grant.Shown(); {
	case allowed.Contains(asked), strings.HasPrefix(asked.Prefix, auth.TagPrefix):
		return asked
	case asked.Contains(allowed):
		return allowed
	}
	return defaultBranchOnly
}

// withNamedTags returns the answer to a request for some prefixes, with the tags that they name and only the token's view
// would hide. Git asks for all tags when it does not know which it needs, so that names none.
func (x *exchange) withNamedTags(repo viewedRepo, asked []string) (upload.Repository, error) {
	wider := viewedRepo{repo.ctx, repo.snapshot, auth.ParseView(x.Route.view)}
	if wider.view == repo.view {
		return repo, nil
	}
	var named []string
	for _, prefix := range asked {
		if !strings.HasPrefix(prefix, auth.TagPrefix) || prefix == auth.TagPrefix {
			continue
		}
		for _, err := range wider.Refs(prefix, "") {
			if err != nil {
				return nil, err
			}
			named = append(named, prefix)
			break
		}
	}
	if len(named) == 0 {
		return repo, nil
	}
	named = append(named, repo.view.Prefix, repo.view.Name+endOfName, repo.DefaultBranch()+endOfName)
	return shortList{viewedRepo: wider, whole: newPrefixSet(named), recency: noRecentRefs}, nil
}

// overlap returns the prefix of the names that have both prefixes, if any do.
func overlap(a, b string) (string, bool) {
	if len(a) < len(b) {
		a, b = b, a
	}
	return a, strings.HasPrefix(a, b)
}

// A viewedRepo is a snapshot seen through a view. It is an upload.Repository.
type viewedRepo struct {
	ctx      context.Context
	snapshot *replica.Snapshot
	view     auth.View
}

// viewOf begins every listing and every pack.
func (x *exchange) viewOf(s access.Confirmed) viewedRepo {
	return viewedRepo{x.ctx, s.Snapshot(), x.view}
}

func (s viewedRepo) SnapshotPack() packer.Snapshot {
	p := s.snapshot.SnapshotPack(s.ctx)
	if !p.HasBlobs() {
		s.snapshot.NoteLongRead()
	}
	return p.Snapshot
}

func (s viewedRepo) Segments() []packer.Segment { return s.snapshot.Segments() }

func (s viewedRepo) DefaultBranch() string { return defaultBranch(s.snapshot.State) }

func defaultBranch(s *wal.State) string { return cmp.Or(s.DefaultBranch, "refs/heads/main") }

// shows reports whether a ref may be seen through a view.
func shows(view auth.View, s *wal.State, name string) bool {
	return name == defaultBranch(s) || view.Has(name)
}

func (s viewedRepo) Objects() *pack.Set {
	return s.snapshot.WithShortcut(s.ctx, s.snapshot.Objects(s.ctx))
}

func (s viewedRepo) NoteLongRead() { s.snapshot.NoteLongRead() }

func (s viewedRepo) BeginLongListing() error { return s.snapshot.CheckTables(s.ctx) }

func (s viewedRepo) Ref(name string) (git.Ref, bool, error) {
	if !shows(s.view, s.snapshot.State, name) {
		return git.Ref{}, false, nil
	}
	ref, ok, err := s.snapshot.Refs.Get(name)
	return ref.Ref, ok, err
}

func (s viewedRepo) Refs(prefix, first string) iter.Seq2[git.Ref, error] {
	return func(yield func(git.Ref, error) bool) {
		both, some := overlap(prefix, s.view.Prefix)
		yieldNamed := func(names []string) bool {
			for _, name := range names {
				ref, ok, err := s.Ref(name)
				if (ok || err != nil) && (!yield(ref, err) || err != nil) {
					return false
				}
			}
			return true
		}
		apart := s.namesApart(prefix, first)
		before, _ := slices.BinarySearch(apart, both)
		if !yieldNamed(apart[:before]) {
			return
		}
		if some {
			for ref, err := range cost.Each(s.ctx, s.snapshot.Refs.From(both, first)) {
				if !yield(ref.Ref, err) || err != nil {
					return
				}
			}
		}
		yieldNamed(apart[before:])
	}
}

// namesApart returns, in order, the names that are shown though they lack the view's prefix. Each sorts before or after all that have it.
func (s viewedRepo) namesApart(prefix, first string) []string {
	names := slices.DeleteFunc([]string{s.DefaultBranch(), s.view.Name}, func(name string) bool {
		return name == "" || name < first || !strings.HasPrefix(name, prefix) || strings.HasPrefix(name, s.view.Prefix)
	})
	slices.Sort(names)
	return slices.Compact(names)
}

func (s viewedRepo) RangeVersion(first, end string) ([]byte, bool, error) {
	return s.snapshot.Refs.AppendRangeVersion(fmt.Appendf(nil, "%q %q", s.view, s.DefaultBranch()), first, end)
}

func (s viewedRepo) TagsVersion() uint64 {
	prefix, some := overlap("refs/tags/", s.view.Prefix)
	if !some {
		return 0
	}
	hash := fnv.New64a()
	hash.Write([]byte(prefix))
	return hash.Sum64()<<1 + 1 + s.snapshot.RefStats.TagsVersion<<1
}
