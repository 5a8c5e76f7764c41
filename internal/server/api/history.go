package api

import (
	"cmp"
	"net/http"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/browse"
)

// Commits is a page of history.
type Commits struct {
	Page
	Commits []browse.Commit `json:"commits"`
}

// CommitAt is a commit, and the position at which it was found.
type CommitAt struct {
	Position wal.Position `json:"position"`
	browse.Commit
}

func (x *exchange) listCommits() error {
	lane, file := x.Lanes.Light, x.query.Get("path")
	if file != "" {
		lane = x.Lanes.Bulk
	}
	return x.browse(lane, func(r *browse.Repository) error {
		from, err := x.logStart(r)
		if err != nil {
			return err
		}
		commits, next, err := r.Log(from, file, x.limit())
		if err != nil {
			return err
		}
		return x.reply(http.StatusOK, Commits{Page{r.Position, next.String()}, list(commits)})
	})
}

func (x *exchange) logStart(r *browse.Repository) (browse.LogCursor, error) {
	if x.after() == "" {
		c, err := r.Resolve(x.query.Get("ref"))
		return browse.LogCursor{c.ID}, err
	}
	if from, ok := browse.ParseLogCursor(x.after()); ok {
		return from, nil
	}
	return nil, invalid(`after must be the "next" of an earlier page`)
}

func (x *exchange) getCommit() error {
	return x.browse(x.Lanes.Light, func(r *browse.Repository) error {
		c, err := r.Resolve(x.r.PathValue("ref"))
		if err != nil {
			return err
		}
		return x.reply(http.StatusOK, CommitAt{r.Position, c})
	})
}

// A Change is one path that differs between two commits.
type Change struct {
	Path      string `json:"path"`
	Status    string `json:"status"`
	Old       Entry  `json:"old,omitzero"`
	New       Entry  `json:"new,omitzero"`
	Additions int    `json:"additions"`
	Deletions int    `json:"deletions"`
	Patch     string `json:"patch,omitempty"`
	Omitted   string `json:"patch_omitted,omitempty"`
}

// A Diff is a page of changes. From is zero for a commit with no parent.
type Diff struct {
	Page
	From  git.ID   `json:"from"`
	To    git.ID   `json:"to"`
	Files []Change `json:"files"`
}

func (x *exchange) diff() error {
	return x.browse(x.Lanes.Bulk, func(r *browse.Repository) error {
		to, err := r.Resolve(cmp.Or(x.query.Get("to"), x.query.Get("ref")))
		if err != nil {
			return err
		}
		from, err := x.diffStart(r, to)
		if err != nil {
			return err
		}
		changes, more, err := r.Diff(from.Tree, to.Tree, x.after(), x.limit())
		if err != nil {
			return err
		}
		answer := Diff{pageOf(r, changes, more, func(c browse.Change) string { return c.Path }), from.ID, to.ID, []Change{}}
		for _, c := range changes {
			answer.Files = append(answer.Files, Change{
				Path: c.Path, Status: c.Status(), Old: entryOf(c.Old), New: entryOf(c.New),
				Additions: c.Additions, Deletions: c.Deletions, Patch: c.Patch, Omitted: c.Omitted,
			})
		}
		return x.reply(http.StatusOK, answer)
	})
}

func (x *exchange) diffStart(r *browse.Repository, to browse.Commit) (browse.Commit, error) {
	switch {
	case x.query.Get("from") != "":
		from, err := r.Resolve(x.query.Get("from"))
		if err != nil || !x.flag("merge_base") {
			return from, err
		}
		return r.MergeBase(from, to)
	case len(to.Parents) > 0:
		return r.Resolve(to.Parents[0].String())
	}
	return browse.Commit{}, nil
}
