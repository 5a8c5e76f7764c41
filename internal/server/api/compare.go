package api

import (
	"net/http"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/repo/browse"
)

// A Comparison is what landing a source on a target would bring. Its diff is from the first merge base to the source.
type Comparison struct {
	Diff
	Target     git.ID          `json:"target"`
	MergeBases []git.ID        `json:"merge_bases"`
	Ahead      int             `json:"ahead"`
	Behind     int             `json:"behind"`
	Commits    []browse.Commit `json:"commits"`
	Mergeable  bool            `json:"mergeable"`
	// Obstacle says why it is not mergeable, and Conflicts has the first of any paths at fault.
	Obstacle  string   `json:"obstacle,omitempty"`
	Conflicts []string `json:"conflicts,omitempty"`
	browse.Prospect

	ExactConflicts [][]byte `json:"conflicts_base64,omitzero"`
}

func getComparison(x *exchange) (err error) {
	if x.query.Get("source")+x.query.Get("source_repo") == "" {
		return invalid("a comparison needs a source")
	}
	var other *access.Caller
	if name := x.query.Get("source_repo"); name != "" {
		if other, err = x.caller.AlsoRead(x.r.Context(), name); err != nil {
			return err
		}
		defer other.Close()
	}
	return x.browse(func(r *browse.Repository) error {
		target, err := r.Resolve(x.query.Get("target"))
		if err != nil {
			return err
		}
		var answer Comparison
		err = r.ResolveIn(x.ctx, other, x.query.Get("source"), func(source browse.Commit) (err error) {
			answer, err = compareCommits(x, r, target, source)
			return err
		})
		if err != nil {
			return err
		}
		return x.reply(http.StatusOK, answer)
	})
}

func compareCommits(x *exchange, r *browse.Repository, target, source browse.Commit) (Comparison, error) {
	commits := x.limit()
	if x.after() != "" {
		commits = 0
	}
	c, err := r.Compare(target, source, 0, commits)
	if err != nil {
		return Comparison{}, err
	}
	obstacle, err := r.TryMerge(c)
	if err != nil {
		return Comparison{}, err
	}
	prospect, err := browse.ProspectOf(r, x.caller, x.query.Get("target"), x.query.Get("source"), c, obstacle)
	if err != nil {
		return Comparison{}, err
	}
	diff, err := diffPage(x, r, c.Base, source, true)
	return Comparison{
		Diff: diff, Target: target.ID, MergeBases: list(c.Bases), Ahead: c.Ahead, Behind: c.Behind, Commits: list(c.Commits),
		Mergeable: obstacle.Reason == "", Obstacle: obstacle.Reason, Conflicts: obstacle.Paths, ExactConflicts: exactList(obstacle.Paths),
		Prospect: prospect,
	}, err
}
