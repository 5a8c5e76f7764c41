package packer

import (
	"context"
	"errors"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload/history"
)

// maxLightBytes is how much is better sent twice than asked about. It is three packets or so.
const maxLightBytes = 3 << 10

// IsLight reports whether some commits of a span add only a few kilobytes to its pack. It reads no blob.
func IsLight(ctx context.Context, spec Spec, commits []*history.Commit) (bool, error) {
	p := &listPlan{job: &job{Spec: spec, ctx: ctx, rereads: pack.NewRereads(spec.Objects)}}
	var bytes int64
	for _, commit := range commits {
		start := len(p.ids)
		olds, err := p.oldTrees(commit, git.ID{})
		if err == nil {
			err = p.addCommit(commit, olds)
		}
		for i := start; i < len(p.ids) && bytes <= maxLightBytes && err == nil; i++ {
			var more int64
			more, err = p.weigh(p.ids[i], p.previous[i])
			bytes += more
		}
		if errors.Is(err, errTooLarge) {
			return false, nil
		}
		if err != nil || bytes > maxLightBytes {
			return false, err
		}
	}
	return true, nil
}

// weigh returns the most that an object is likely to take, for a client that has its previous version.
func (j *job) weigh(id, previous git.ID) (int64, error) {
	object, err := j.Objects.Get(id)
	if err != nil || object.Depth == 0 || object.Length > maxLightBytes {
		return object.Length, err
	}
	entry, err := j.Objects.Entry(object)
	if err != nil || entry.BaseID == previous {
		return object.Length + int64(id.Hash().Size()), err
	}
	return j.Objects.SizeOf(object)
}
