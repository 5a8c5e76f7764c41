package smarthttp

import (
	"context"
	"fmt"
	"hash/fnv"
	"iter"
	"strings"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/replica"
)

// A view is the refs that a caller is shown: the default branch, and those whose
// names start with the prefix. The empty view is no view, and shows all refs.
type view string

// defaultBranchOnly is a prefix that no ref has.
const defaultBranchOnly view = "\x00"

// newView combines the view in a URL with the one in a token.
func newView(inURL string, grant *auth.Grant) view {
	var a, b string
	if inURL != "" {
		a = auth.ViewPrefix(inURL)
	}
	if grant != nil && grant.View != "" {
		b = auth.ViewPrefix(grant.View)
	}
	if prefix, ok := overlap(a, b); ok {
		return view(prefix)
	}
	return defaultBranchOnly
}

// overlap returns the prefix of the names that have both prefixes, if any do.
func overlap(a, b string) (string, bool) {
	if len(a) < len(b) {
		a, b = b, a
	}
	return a, strings.HasPrefix(a, b)
}

// shown is a snapshot seen through a view. It is an upload.Repository.
type shown struct {
	ctx      context.Context
	snapshot *replica.Snapshot
	view     view
}

func (x *exchange) show(s *replica.Snapshot) shown { return shown{x.ctx, s, x.view} }

func (s shown) DefaultBranch() string {
	if s.snapshot.Facts.DefaultBranch == "" {
		return "refs/heads/main"
	}
	return s.snapshot.Facts.DefaultBranch
}

func (s shown) Objects() *pack.Set { return s.snapshot.Objects(s.ctx) }

func (s shown) Ref(name string) (git.Ref, bool, error) {
	if name != s.DefaultBranch() && !strings.HasPrefix(name, string(s.view)) {
		return git.Ref{}, false, nil
	}
	ref, ok, err := s.snapshot.Refs.Get(name)
	return ref.Ref, ok, err
}

func (s shown) Refs(prefix, first string) iter.Seq2[git.Ref, error] {
	return func(yield func(git.Ref, error) bool) {
		both, some := overlap(prefix, string(s.view))
		// The default branch is not among the others, so it is before or after all.
		head := s.DefaultBranch()
		apart := head >= first && strings.HasPrefix(head, prefix) && !strings.HasPrefix(head, string(s.view))
		yieldHead := func() bool {
			ref, ok, err := s.Ref(head)
			return !ok && err == nil || yield(ref, err) && err == nil
		}
		if apart && head < both && !yieldHead() {
			return
		}
		if some {
			for ref, err := range s.snapshot.Refs.From(both, first) {
				if !yield(ref.Ref, err) || err != nil {
					return
				}
			}
		}
		if apart && head >= both {
			yieldHead()
		}
	}
}

func (s shown) Stamp(first, end string) ([]byte, bool, error) {
	return s.snapshot.Refs.AppendStamp(fmt.Appendf(nil, "%q %q", s.view, s.DefaultBranch()), first, end)
}

func (s shown) TagsVersion() uint64 {
	prefix, some := overlap("refs/tags/", string(s.view))
	if !some {
		return 0
	}
	hash := fnv.New64a()
	hash.Write([]byte(prefix))
	return hash.Sum64()<<1 + 1 + s.snapshot.TagsVersion<<1
}

// maxLightRefs is the longest listing that counts as light work.
const maxLightRefs = 2000

// many reports whether listing the prefixes is more than light work. Finding out costs
// little, because it stops counting as soon as it knows.
func (s shown) many(prefixes ...string) bool {
	if s.snapshot.RefCount <= maxLightRefs {
		return false
	}
	count := 0
	for _, prefix := range prefixes {
		for _, err := range s.Refs(prefix, "") {
			if err != nil {
				return false // The listing will meet it too.
			}
			if count++; count > maxLightRefs {
				return true
			}
		}
	}
	return false
}
