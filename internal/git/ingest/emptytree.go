package ingest

import (
	"bytes"
	"cmp"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
)

// supplyEmptyTree makes the empty tree readable, so that it can be rescued. Git knows it without storing it, so a client need not send it.
func (j *job) supplyEmptyTree(id git.ID) (o pack.Object, err error) {
	if o, ok, err := optional(j.stored.Get(id)); ok || err != nil {
		return o, err
	}
	var out bytes.Buffer
	w, err := pack.NewWriter(&out, 1, j.space)
	if err != nil {
		return o, err
	}
	if err := cmp.Or(w.Add(pack.Object{ID: id, Type: git.TypeTree, Weight: git.WeightOf(1)}, nil), w.Close()); err != nil {
		return o, err
	}
	file, err := pack.Open(out.Bytes())
	if err != nil {
		return o, err
	}
	j.stored = j.stored.Or(pack.NewSet(nil, file))
	return j.stored.Get(id)
}
