package api

import (
	"net/http"
	"time"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/charset"
	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/browse"
)

// A Ref is a name and its value.
type Ref struct {
	Name    string    `json:"name"`
	ID      git.ID    `json:"id"`
	Peeled  git.ID    `json:"peeled,omitzero"`
	Written time.Time `json:"written,omitzero"`

	ExactName []byte `json:"name_base64,omitzero"`
}

// Refs is a page of refs.
type Refs struct {
	Page
	Refs []Ref `json:"refs"`
}

// RefAt is a ref as of a position.
type RefAt struct {
	Position wal.Position `json:"position"`
	Ref
}

func refOf(ref refs.Ref) Ref {
	out := Ref{Name: ref.Name, ID: ref.ID, Peeled: ref.Peeled, ExactName: charset.Exact(ref.Name)}
	if ref.Written != 0 {
		out.Written = time.Unix(ref.Written, 0).UTC()
	}
	return out
}

func listRefs(x *exchange) error {
	q := browse.RefQuery{Prefix: x.query.Get("prefix"), Search: x.query.Get("search"), After: x.after(), Limit: x.limitUpTo(maxPageRefs)}
	if q.Prefix != "" {
		q.Prefix = git.FullRefName(q.Prefix)
	}
	return x.browse(func(r *browse.Repository) error {
		found, more, err := r.Refs(q)
		if err != nil {
			return err
		}
		answer := Refs{pageOf(r, found, more, func(ref refs.Ref) string { return ref.Name }), []Ref{}}
		for _, ref := range found {
			answer.Refs = append(answer.Refs, refOf(ref))
		}
		return x.reply(http.StatusOK, answer)
	})
}

func getRef(x *exchange) error {
	return x.browse(func(r *browse.Repository) error {
		ref, err := r.Ref(x.r.PathValue("ref"))
		if err != nil {
			return err
		}
		return x.reply(http.StatusOK, RefAt{r.Position, refOf(ref)})
	})
}
