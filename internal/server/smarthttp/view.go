package smarthttp

import (
	"context"
	"fmt"
	"hash/fnv"
	"iter"
	"strings"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload/history"
	"kedge.dev/kedge/internal/git/upload/packer"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// A view is the refs that a caller is shown: the default branch, and those whose
// names start with the prefix. The empty view is no view, and shows all refs.
type view string

// defaultBranchOnly is a prefix that no ref has.
const defaultBranchOnly view = "\x00"

// newView combines the view in a URL with the one in a token.
func newView(inURL string, grant *auth.Grant) view {
	if inURL != "" {
		inURL = auth.ViewPrefix(inURL)
	}
	if prefix, ok := overlap(inURL, grant.ShownPrefix()); ok {
		return view(prefix)
	}
	return defaultBranchOnly
}

// mayBeNeighbour reports whether the view in a URL shows a ref only if it is not meant as a folder. Git sends
// /only/agent/4/ as it does /only/agent/4, so the caller may never have asked for agent/42.
// A view that ends in a slash or a star says what it means, as does one such as release-.
func mayBeNeighbour(inURL, name string) bool {
	if inURL == "" || strings.ContainsAny(inURL[len(inURL)-1:], "/*-_.") {
		return false
	}
	rest, shown := strings.CutPrefix(name, auth.ViewPrefix(inURL))
	return shown && rest != "" && rest[0] != '/'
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
	view     view
}

func (x *exchange) viewOf(s *replica.Snapshot) viewedRepo { return viewedRepo{x.ctx, s, x.view} }

func (s viewedRepo) SnapshotPack() packer.SnapshotFile {
	for _, d := range s.snapshot.DerivedOf(wal.KindSnapshot) {
		if file, err := s.snapshot.ReadDerived(s.ctx, d); err == nil {
			return packer.SnapshotFile(file)
		}
	}
	return packer.SnapshotFile{}
}

func (s viewedRepo) DefaultBranch() string {
	if s.snapshot.Facts.DefaultBranch == "" {
		return "refs/heads/main"
	}
	return s.snapshot.Facts.DefaultBranch
}

func (s viewedRepo) Objects() *pack.Set { return s.snapshot.Objects(s.ctx) }

func (s viewedRepo) GraphLayers() history.Layers { return s.snapshot.GraphLayers(s.ctx) }

func (s viewedRepo) Ref(name string) (git.Ref, bool, error) {
	if name != s.DefaultBranch() && !strings.HasPrefix(name, string(s.view)) {
		return git.Ref{}, false, nil
	}
	ref, ok, err := s.snapshot.Refs.Get(name)
	return ref.Ref, ok, err
}

func (s viewedRepo) Refs(prefix, first string) iter.Seq2[git.Ref, error] {
	return func(yield func(git.Ref, error) bool) {
		both, some := overlap(prefix, string(s.view))
		// If the default branch is outside the view, it sorts before or after all other refs.
		branch := s.DefaultBranch()
		apart := branch >= first && strings.HasPrefix(branch, prefix) && !strings.HasPrefix(branch, string(s.view))
		yieldDefault := func() bool {
			ref, ok, err := s.Ref(branch)
			if !ok && err == nil {
				return true
			}
			return yield(ref, err) && err == nil
		}
		if apart && branch < both && !yieldDefault() {
			return
		}
		if some {
			for ref, err := range cost.Each(s.ctx, s.snapshot.Refs.From(both, first)) {
				if !yield(ref.Ref, err) || err != nil {
					return
				}
			}
		}
		if apart && branch >= both {
			yieldDefault()
		}
	}
}

func (s viewedRepo) RangeVersion(first, end string) ([]byte, bool, error) {
	return s.snapshot.Refs.AppendRangeVersion(fmt.Appendf(nil, "%q %q", s.view, s.DefaultBranch()), first, end)
}

func (s viewedRepo) TagsVersion() uint64 {
	prefix, some := overlap("refs/tags/", string(s.view))
	if !some {
		return 0
	}
	hash := fnv.New64a()
	hash.Write([]byte(prefix))
	return hash.Sum64()<<1 + 1 + s.snapshot.TagsVersion<<1
}
