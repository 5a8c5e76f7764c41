package console

import (
	"cmp"
	"slices"
	"strconv"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/repo/browse"
)

type comparePage struct {
	// These are as they were typed.
	Source, SourceRepo, Target string

	// Result is nil until there is a source.
	Result   *browse.Comparison
	Obstacle browse.Obstacle
	// Prospect is nil but on the first page, since the others name commits in place of branches.
	Prospect *browse.Prospect
	Diff     diffPage
	// The commits that are listed come after Skipped others, and go Through that many. Older is the page with the next.
	Skipped, Through int
	Older            string
}

func (v *visit) compare() (err error) {
	page := &comparePage{Source: v.query.Get("source"), SourceRepo: v.query.Get("source_repo"), Target: v.query.Get("target")}
	var other *access.Caller
	if page.SourceRepo != "" {
		if other, err = v.caller.AlsoRead(v.r.Context(), page.SourceRepo); err != nil {
			return err
		}
		defer other.Close()
	}
	err = v.read(func(r *browse.Repository) error {
		if page.Source == "" && other == nil {
			return nil
		}
		target, err := r.Resolve(page.Target)
		if err != nil {
			return err
		}
		return r.ResolveIn(v.ctx, other, page.Source, func(source browse.Commit) error { return page.fill(v, r, target, source) })
	})
	if err != nil {
		return err
	}
	page.Diff.To.Repo = cmp.Or(wal.Repo(page.SourceRepo), v.location.Repo)
	return v.show("compare", frame{Title: "Compare", Tab: "compare"}, page)
}

// CommitURL leads to one of the source's commits, with the checks that count for the target.
func (p *comparePage) CommitURL(at location, id git.ID) string {
	var targetRepo string
	if p.SourceRepo != "" {
		targetRepo = string(at.Repo)
	}
	return p.Diff.To.URL("commits/"+id.String(), "target", p.Target, "target_repo", targetRepo)
}

func (p *comparePage) fill(v *visit, r *browse.Repository, target, source browse.Commit) error {
	commits := pageCommits
	if v.isLaterPartOfDiff() {
		commits = 0
	}
	p.Skipped = v.skip()
	c, err := r.Compare(target, source, p.Skipped, commits)
	if err != nil {
		return err
	}
	p.Result = &c
	pinned := []string{"source", source.ID.String(), "source_repo", p.SourceRepo, "target", target.ID.String()}
	p.Through = p.Skipped + len(c.Commits)
	if p.Through < c.Ahead {
		p.Older = v.location.URL("compare", append(pinned, "skip", strconv.Itoa(p.Through))...)
	}
	if p.Obstacle, err = r.TryMerge(c); err != nil {
		return err
	}
	if commits > 0 && p.Skipped == 0 {
		prospect, err := browse.ProspectOf(r, v.caller, p.Target, p.Source, c, p.Obstacle)
		if err != nil {
			return err
		}
		if !prospect.LandedAs.IsZero() { // Nothing waits for them.
			prospect.RequiredChecks = slices.DeleteFunc(prospect.RequiredChecks, func(c browse.RequiredCheck) bool {
				return c.State == browse.CheckStates[wal.CheckPending]
			})
		}
		p.Prospect = &prospect
	}
	p.Diff, err = v.diff(r, c.Base.Tree, source, "compare", pinned...)
	return err
}
