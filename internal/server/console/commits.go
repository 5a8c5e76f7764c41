package console

import (
	"cmp"
	"strconv"
	"strings"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/repo/browse"
)

const (
	pageCommits = 50
	pageChanges = 50
	// A page has maxPatchLines of one patch, and ends with the patch that takes it
	// over pageDiffLines.
	maxPatchLines = 2000
	pageDiffLines = 4000
)

type commitsPage struct {
	Path    string
	Commits []browse.Commit
	Next    string
}

func (v *visit) commits() error {
	page := commitsPage{Path: v.path()}
	var next browse.LogCursor
	err := v.read(func(r *browse.Repository) error {
		from, err := v.startOfHistory(r)
		if err == nil {
			page.Commits, next, err = r.Log(from, page.Path, pageCommits)
		}
		return err
	})
	if err != nil {
		return err
	}
	if len(next.Tips) > 0 {
		page.Next = v.location.URL("commits", "ref", v.location.Ref, "path", page.Path, "from", next.String())
	}
	return v.show("commits", frame{Title: "Commits", Tab: "commits"}, page)
}

// startOfHistory returns where the page before left off, or else the revision.
func (v *visit) startOfHistory(r *browse.Repository) (browse.LogCursor, error) {
	if v.query.Get("from") == "" {
		commit, err := r.Resolve(v.location.Ref)
		if v.isUnborn(err) {
			return browse.LogCursor{}, nil
		}
		return browse.LogCursor{Tips: []git.ID{commit.ID}}, err
	}
	if from, ok := browse.ParseLogCursor(v.query.Get("from")); ok {
		return from, nil
	}
	return browse.LogCursor{}, errNoPage
}

type commitPage struct {
	browse.Commit
	// The checks are those of TargetRepo, unless that is empty. A fork's commit is checked where it is to land.
	TargetRepo, Target string
	Checks             []browse.Check
	Standing           *browse.Standing
	Diff               diffPage
}

type diffPage struct {
	Patches              []patch
	Additions, Deletions int
	// Partial says that other pages have more of the changes.
	Partial       bool
	MissesRenames bool
	Next          string
	// To is where the new files can be seen.
	To location
}

// Body returns the message without its subject.
func (p *commitPage) Body() string {
	_, body, _ := strings.Cut(p.Message, "\n")
	return strings.Trim(body, "\n")
}

func (v *visit) commit() error {
	page := &commitPage{TargetRepo: v.query.Get("target_repo"), Target: v.query.Get("target")}
	err := v.read(func(r *browse.Repository) (err error) {
		if page.Commit, err = r.Resolve(v.r.PathValue("id")); err != nil {
			return err
		}
		if page.TargetRepo == "" {
			if err := page.readChecks(r, v.caller); err != nil {
				return err
			}
		}
		base, err := r.ParentTree(page.Commit)
		if err == nil {
			page.Diff, err = v.diff(r, base, page.Commit, "commits/"+page.ID.String(), "target", page.Target, "target_repo", page.TargetRepo)
		}
		return err
	})
	if err == nil && page.TargetRepo != "" {
		err = v.readChecksElsewhere(page)
	}
	if err != nil {
		return err
	}
	return v.show("commit", frame{Title: page.Subject(), Tab: "commits"}, page)
}

func (v *visit) readChecksElsewhere(page *commitPage) error {
	other, err := v.caller.AlsoRead(v.r.Context(), page.TargetRepo)
	if err != nil {
		return err
	}
	defer other.Close()
	return browse.Read(v.ctx, other, 0, func(r *browse.Repository) error {
		return r.ResolveIn(v.ctx, v.caller, page.ID.String(), func(browse.Commit) error { return page.readChecks(r, other) })
	})
}

func (p *commitPage) readChecks(r *browse.Repository, caller *access.Caller) (err error) {
	if p.Checks, err = r.Checks(p.ID); err == nil {
		p.Standing, err = browse.StandingOf(r, caller, p.Target, p.ID)
	}
	return err
}

// CompareURL leads to the comparison of the commit with its target.
func (p *commitPage) CompareURL(at location) string {
	if p.TargetRepo == "" {
		return at.URL("compare", "source", p.ID.String(), "target", p.Standing.Branch)
	}
	return p.AtTarget(at).URL("compare", "source", p.ID.String(), "source_repo", string(at.Repo), "target", p.Standing.Branch)
}

// AtTarget makes links in the target's repository.
func (p *commitPage) AtTarget(at location) location {
	return location{Repo: cmp.Or(wal.Repo(p.TargetRepo), at.Repo)}
}

// diff lays out a page of changes. The others are at the given page, with the given parameters.
// One that begins at a line has only the change that follows the path "after", from that line of its patch on.
func (v *visit) diff(r *browse.Repository, from git.ID, to browse.Commit, next string, parameters ...string) (diffPage, error) {
	page, after := diffPage{To: location{Repo: v.location.Repo, Ref: to.ID.String()}}, v.query.Get("after")
	q, line := browse.DiffQuery{From: from, To: to.Tree, Renames: true, After: after, Limit: pageChanges}, v.number("line")
	if line > 0 {
		q.Limit = 1
	}
	d, err := r.Diff(q)
	if err != nil {
		return page, err
	}
	page.MissesRenames = d.MissesRenames
	changes := d.Changes
	for lines := 0; len(changes) > 0 && lines < pageDiffLines; changes = changes[1:] {
		p := parsePatch(changes[0], line)
		if line > 0 && len(p.Lines) == 0 {
			return page, errNoPage
		}
		if p.Through() < p.AllLines {
			p.Rest = v.location.URL(next, append(parameters, "after", after, "line", strconv.Itoa(p.Through()))...)
		}
		page.Patches = append(page.Patches, p)
		lines += len(p.Lines)
		page.Additions += p.Additions
		page.Deletions += p.Deletions
		after = p.Path
	}
	if d.More || len(changes) > 0 {
		page.Next = v.location.URL(next, append(parameters, "after", after)...)
	}
	page.Partial = v.isLaterPartOfDiff() || page.Next != ""
	return page, nil
}

func (v *visit) isLaterPartOfDiff() bool { return v.query.Get("after") != "" || v.number("line") > 0 }
