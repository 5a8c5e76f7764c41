package api

import (
	"net/http"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/browse"
)

// A Blame is of a file in one commit.
type Blame struct {
	Position wal.Position `json:"position"`
	Commit   git.ID       `json:"commit"`
	browse.Blame
}

func getBlame(x *exchange) error {
	return x.browse(func(r *browse.Repository) error {
		c, err := r.Resolve(x.query.Get("ref"))
		if err != nil {
			return err
		}
		blame, err := browse.BlameFile(r, c, x.r.PathValue("path"), linesOf(x))
		if err != nil {
			return err
		}
		return x.reply(http.StatusOK, Blame{r.Position, c.ID, blame})
	})
}
