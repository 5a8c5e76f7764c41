package console

import (
	"strings"

	"kedge.dev/kedge/internal/repo/browse"
)

const (
	pageCommits = 50
	pageChanges = 50
	// A patch is cut short at maxPatchLines, and a page ends with the patch that
	// takes it over pageDiffLines.
	maxPatchLines = 2000
	pageDiffLines = 4000
)

type commitsPage struct {
	Path    string
	Commits []browse.Commit
	Next    string
}

func (v *visit) commits() error {
	page, lane := commitsPage{Path: v.path()}, v.Lanes.Light
	if page.Path != "" {
		lane = v.Lanes.Bulk
	}
	var next browse.LogCursor
	err := v.read(lane, func(r *browse.Repository) error {
		from, err := v.startOfHistory(r)
		if err == nil {
			page.Commits, next, err = r.Log(from, page.Path, pageCommits)
		}
		return err
	})
	if err != nil {
		return err
	}
	if len(next) > 0 {
		page.Next = v.location.URL("commits", "ref", v.location.Ref, "path", page.Path, "from", next.String())
	}
	return v.show("commits", frame{Title: "Commits", Tab: "commits"}, page)
}

// startOfHistory returns where the page before left off, or else the revision.
func (v *visit) startOfHistory(r *browse.Repository) (browse.LogCursor, error) {
	if v.query.Get("from") == "" {
		commit, err := r.Resolve(v.location.Ref)
		if v.isUnborn(err) {
			return nil, nil
		}
		return browse.LogCursor{commit.ID}, err
	}
	if from, ok := browse.ParseLogCursor(v.query.Get("from")); ok {
		return from, nil
	}
	return nil, errNoPage
}

type commitPage struct {
	browse.Commit
	Patches              []patch
	Additions, Deletions int
	// Partial says that other pages have more of the commit's changes.
	Partial bool
	Next    string
}

// Body returns the message without its subject.
func (p *commitPage) Body() string {
	_, body, _ := strings.Cut(p.Message, "\n")
	return strings.Trim(body, "\n")
}

func (v *visit) commit() error {
	page, after := &commitPage{}, v.query.Get("after")
	var changes []browse.Change
	var more bool
	err := v.read(v.Lanes.Bulk, func(r *browse.Repository) (err error) {
		if page.Commit, err = r.Resolve(v.r.PathValue("id")); err != nil {
			return err
		}
		base, err := r.ParentTree(page.Commit)
		if err == nil {
			changes, more, err = r.Diff(base, page.Tree, after, pageChanges)
		}
		return err
	})
	if err != nil {
		return err
	}
	for lines := 0; len(changes) > 0 && lines < pageDiffLines; changes = changes[1:] {
		p := parsePatch(changes[0])
		page.Patches, lines = append(page.Patches, p), lines+len(p.Lines)
		page.Additions, page.Deletions = page.Additions+p.Additions, page.Deletions+p.Deletions
	}
	if more || len(changes) > 0 {
		page.Next = v.location.URL("commits/"+page.ID.String(), "after", page.Patches[len(page.Patches)-1].Path)
	}
	page.Partial = after != "" || page.Next != ""
	return v.show("commit", frame{Title: page.Subject(), Tab: "commits"}, page)
}
