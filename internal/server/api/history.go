package api

import (
	"cmp"
	"net/http"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/charset"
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

func listCommits(x *exchange) error {
	file := x.query.Get("path")
	return x.browse(func(r *browse.Repository) error {
		from, err := logStart(x, r)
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

func logStart(x *exchange, r *browse.Repository) (browse.LogCursor, error) {
	if x.after() == "" {
		c, err := r.Resolve(x.query.Get("ref"))
		return browse.LogCursor{Tips: []git.ID{c.ID}}, err
	}
	if from, ok := browse.ParseLogCursor(x.after()); ok {
		return from, nil
	}
	return browse.LogCursor{}, errCursor
}

func getCommit(x *exchange) error {
	return x.browse(func(r *browse.Repository) error {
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
	OldPath   string `json:"old_path,omitempty"`
	Status    string `json:"status"`
	Old       Entry  `json:"old,omitzero"`
	New       Entry  `json:"new,omitzero"`
	Additions int    `json:"additions"`
	Deletions int    `json:"deletions"`
	Patch     string `json:"patch,omitempty"`
	Omitted   string `json:"patch_omitted,omitempty"`

	ExactPath    []byte `json:"path_base64,omitzero"`
	ExactOldPath []byte `json:"old_path_base64,omitzero"`
	ExactPatch   []byte `json:"patch_base64,omitzero"`
}

// A Diff is a page of changes. From is zero for a commit with no parent.
type Diff struct {
	Page
	From  string   `json:"from"`
	To    git.ID   `json:"to"`
	Files []Change `json:"files"`
	// MissesRenames says that some may be shown as a deletion and an addition.
	MissesRenames bool `json:"renames_incomplete,omitempty"`
}

func getDiff(x *exchange) error {
	switch {
	case x.query.Has("to") && x.query.Has("ref"):
		return invalid("ref is another name for to: give one of them")
	case x.flag("merge_base") && !x.query.Has("from"):
		return invalid("merge_base needs from")
	}
	return x.browse(func(r *browse.Repository) error {
		to, err := r.Resolve(cmp.Or(x.query.Get("to"), x.query.Get("ref")))
		if err != nil {
			return err
		}
		from, err := diffStart(x, r, to)
		if err != nil {
			return err
		}
		answer, err := diffPage(x, r, from, to, x.flag("renames"))
		if err != nil {
			return err
		}
		return x.reply(http.StatusOK, answer)
	})
}

func diffPage(x *exchange, r *browse.Repository, from, to browse.Commit, renames bool) (Diff, error) {
	d, err := r.Diff(browse.DiffQuery{From: from.Tree, To: to.Tree, Renames: renames, After: x.after(), Limit: x.limit()})
	if err != nil {
		return Diff{}, err
	}
	answer := Diff{pageOf(r, d.Changes, d.More, func(c browse.Change) string { return c.Path }), r.Hash().Hex(from.ID), to.ID, []Change{}, d.MissesRenames}
	for _, c := range d.Changes {
		answer.Files = append(answer.Files, Change{
			Path: c.Path, OldPath: c.OldPath, Status: c.Status(), Old: entryOf(c.Old), New: entryOf(c.New),
			Additions: c.Additions, Deletions: c.Deletions, Patch: c.Patch, Omitted: c.Omitted,
			ExactPath: charset.Exact(c.Path), ExactOldPath: charset.Exact(c.OldPath), ExactPatch: charset.Exact(c.Patch),
		})
	}
	return answer, nil
}

func diffStart(x *exchange, r *browse.Repository, to browse.Commit) (browse.Commit, error) {
	switch {
	case x.query.Get("from") != "":
		from, err := r.Resolve(x.query.Get("from"))
		if err != nil || !x.flag("merge_base") {
			return from, err
		}
		c, err := r.Compare(from, to, 0, 0)
		if err == nil && len(c.Bases) == 0 {
			err = problem(http.StatusNotFound, "common ancestor not found")
		}
		return c.Base, err
	case len(to.Parents) > 0:
		return r.Resolve(to.Parents[0].String())
	}
	return browse.Commit{}, nil
}
