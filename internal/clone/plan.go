package clone

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/git"
)

const (
	branches = "refs/heads/"
	tags     = "refs/tags/"
	remotes  = "refs/remotes/"
)

// A plan is what git clone would make of a server's refs. All its names are the server's.
type plan struct {
	// refs are fetched. Of followed, the clone gets those whose objects it turns out to have.
	refs, followed []git.Ref
	// fetched is the ref or pattern that later fetches take, if any.
	fetched string
	// head is what to check out, if anything, and branch is empty if that is detached.
	head   git.ID
	branch string
	// defaultBranch is set if it is among refs.
	defaultBranch string
}

func (j *job) plan(r *remote) (plan, error) {
	if j.Revision != "" {
		return j.planRevision(r)
	}
	l, err := j.list(r)
	if err != nil {
		return plan{}, err
	}
	p := plan{head: l.head}
	chosen, isChosen := l.find(l.headBranch(j.initialBranch()))
	if isChosen {
		p.defaultBranch = chosen.Name
	}
	if j.Branch != "" {
		if chosen, isChosen = l.find(branches+j.Branch, tags+j.Branch); !isChosen {
			return p, fmt.Errorf("the repository has no branch or tag %q", j.Branch)
		}
	} else if l.head.IsZero() {
		p.branch = j.initialBranch()
		if strings.HasPrefix(l.headTarget, branches) {
			p.branch = l.headTarget
		}
		if j.Depth == 0 {
			chosen, isChosen = l.find(p.branch)
		}
	}
	if !j.NoTags {
		p.followed = l.under(tags)
	}
	if j.Depth == 0 {
		p.fetched = branches + "*"
		p.refs, p.followed = slices.Concat(l.under(branches), p.followed), nil
	}
	if isChosen {
		p.choose(chosen)
	}
	return p, nil
}

func (p *plan) choose(ref git.Ref) {
	p.head = ref.ID
	p.fetched = cmp.Or(p.fetched, ref.Name)
	if strings.HasPrefix(ref.Name, branches) {
		p.branch = ref.Name
	}
	if !slices.Contains(p.refs, ref) {
		p.refs = append(p.refs, ref)
	}
}

func (j *job) planRevision(r *remote) (plan, error) {
	if id, ok := r.hash.ParseID(j.Revision); ok && !id.IsZero() {
		return plan{head: id}, nil
	}
	names := []string{j.Revision, "refs/" + j.Revision, tags + j.Revision, branches + j.Revision, remotes + j.Revision, remotes + j.Revision + "/HEAD"}
	l, err := r.list(names)
	ref, _ := l.find(names...)
	p := plan{head: cmp.Or(l.head, ref.ID)}
	if err == nil && p.head.IsZero() {
		err = fmt.Errorf("the repository has no ref %q, and that is not a full commit id", j.Revision)
	}
	return p, err
}

// list asks for only the refs that the clone can end up with, and drops those that it could not store.
func (j *job) list(r *remote) (listing, error) {
	var prefixes []string
	if j.Depth == 0 {
		prefixes = append(prefixes, branches)
	}
	if j.Depth == 0 || j.Branch == "" {
		prefixes = append(prefixes, "HEAD")
	}
	if j.Branch != "" {
		prefixes = append(prefixes, branches+j.Branch, tags+j.Branch)
	}
	if !j.NoTags {
		prefixes = append(prefixes, tags)
	}
	l, err := r.list(prefixes)
	if err == nil && j.Depth > 0 && !l.head.IsZero() {
		if l.headTarget == "" {
			l, err = r.list(append(prefixes, branches))
		} else if i, found := l.search(l.headTarget); !found {
			l.refs = slices.Insert(l.refs, i, git.Ref{Name: l.headTarget, ID: l.head})
		}
	}
	l.refs = slices.DeleteFunc(l.refs, func(ref git.Ref) bool {
		err := git.CheckRefName(ref.Name)
		if err != nil {
			j.warn("ignoring a ref: %v", err)
		}
		return err != nil
	})
	return l, err
}

func (l *listing) search(name string) (int, bool) {
	return slices.BinarySearchFunc(l.refs, name, func(ref git.Ref, name string) int { return cmp.Compare(ref.Name, name) })
}

// find returns the first of some names that is listed.
func (l *listing) find(names ...string) (git.Ref, bool) {
	for _, name := range names {
		if i, found := l.search(name); found {
			return l.refs[i], true
		}
	}
	return git.Ref{}, false
}

func (l *listing) under(prefix string) []git.Ref {
	from, _ := l.search(prefix)
	to, _ := l.search(strings.TrimSuffix(prefix, "/") + "0") // A zero sorts just after a slash.
	return l.refs[from:to]
}

// headBranch returns the branch that HEAD is on. For a detached one it guesses, as Git does.
func (l *listing) headBranch(likeliest string) string {
	if strings.HasPrefix(l.headTarget, branches) {
		return l.headTarget
	}
	preferred, _ := l.find(likeliest)
	master, _ := l.find(branches + "master")
	for _, ref := range slices.Concat([]git.Ref{preferred, master}, l.under(branches)) {
		if l.headTarget == "" && ref.ID == l.head {
			return ref.Name
		}
	}
	return ""
}

func (p *plan) wants() []git.ID {
	ids := []git.ID{p.head}
	for _, ref := range p.refs {
		ids = append(ids, ref.ID)
	}
	slices.SortFunc(ids, git.ID.Compare)
	return slices.DeleteFunc(slices.Compact(ids), git.ID.IsZero)
}
