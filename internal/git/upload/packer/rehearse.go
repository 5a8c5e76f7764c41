package packer

import (
	"context"
	"io"
)

// Rehearse reads what [Write] would for a short list of small objects. It compresses nothing.
func Rehearse(ctx context.Context, spec Spec) error {
	j := &job{Spec: spec, ctx: ctx, isRehearsal: true}
	if j.Filter.folders != nil || !j.suitsListPlan() {
		return nil
	}
	p, err := j.listPlan()
	if err != nil {
		return err
	}
	return writePack(j.hash(), io.Discard, len(p.ids), func(out *stream) error {
		w := listWriter{listPlan: p, out: out, offsets: make([]int64, len(p.ids))}
		return w.writeAll(true)
	})
}
