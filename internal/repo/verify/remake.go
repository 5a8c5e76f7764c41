package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"slices"

	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/loss"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/jobs"
	"kedge.dev/kedge/internal/repo/rescue"
)

// ErrNotRemade means that what is left in the bucket cannot stand in for a lost file.
var ErrNotRemade = errors.New("the files that were replaced cannot stand in")

// restated yields what may be a lost file of a checkpoint, made again from the files that it replaced.
func (r *repair) restated(ctx context.Context, key string) iter.Seq2[io.Reader, error] {
	return func(yield func(io.Reader, error) bool) {
		kind := wal.KindOf(key)
		if !wal.IsCheckpointKind(kind) || wal.OwnerOf(key) == "" {
			return
		}
		space := scratch.NewSpace(r.tempDir, math.MaxInt64)
		defer space.Close()
		for p, err := range rescue.Replays(ctx, r.Bucket, key, space) {
			var files []wal.OwnFile
			if err == nil {
				files, err = jobs.Restate(ctx, p.State, p.Before, p.ReadFile, space, func(k wal.Kind, content *scratch.Spool) (stored string) {
					if kind == wal.KindManifest { // It has the others' keys.
						data, _ := io.ReadAll(content.Reader())
						stored = p.KeyOf(ctx, k, data)
					}
					return cmp.Or(stored, p.Repo.NewKey(0, k))
				})
			}
			if err != nil {
				r.progress(fmt.Sprintf("%s was not made again: %v", key, err))
			}
			for _, f := range files {
				if wal.KindOf(f.Link.Key) == kind && !yield(io.NewSectionReader(f.Content, 0, f.Link.Size), nil) {
					return
				}
			}
		}
	}
}

// remakePacks is for the repacks of which the source has no copy. It changes nothing unless no other pack of the list is lost.
func (r *repair) remakePacks(ctx context.Context, j *jobs.Job, s *wal.State) error {
	var lost []*wal.Pack
	var keys []string
	for _, p := range s.PacksWithWithheld() {
		if slices.Contains(r.done.Lost, p.Link.Key) {
			lost, keys = append(lost, p), append(keys, p.Link.Key)
		}
	}
	if len(lost) == 0 || !r.mayLog() || slices.ContainsFunc(lost, func(p *wal.Pack) bool { return !p.Repacked && p != s.Withheld }) {
		return nil
	}
	if err := r.Remake(ctx, j, keys); err != nil {
		j.Progressf("The lost packs of %s were not written again: %v", j.Repo, err)
		return ctx.Err() // They are reported as lost, whatever else is.
	}
	for _, p := range lost {
		key := p.Link.Key
		// A deleted repository of the name may still have it, and so may a fork.
		if linked, err := loss.Linked(ctx, j.Repo, j.Replica, p.Link); err != nil {
			return err
		} else if !linked {
			r.done.Lost = slices.DeleteFunc(r.done.Lost, func(other string) bool { return other == key })
			r.checked[key] = false
		}
		if !slices.Contains(r.done.Remade, key) {
			r.done.Remade = append(r.done.Remade, key)
		}
	}
	return nil
}
