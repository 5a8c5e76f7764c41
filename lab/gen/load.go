package gen

import (
	"context"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/lab/client"
)

// Bulk is the branch that holds Spec.BulkBytes.
const Bulk = "refs/heads/bulk"

// The size of one push while loading.
const (
	sliceCommits     = 5_000
	sliceRefs        = 10_000
	sliceBulkCommits = 32
	bulkCommitBytes  = 8 << 20
	parallelSlices   = 4
)

// A slice is the commits after since, up to tip, of one branch.
type slice struct {
	branch     string
	since, tip *Commit
}

func (s slice) writePack(w io.Writer) error { return WriteHistoryPack(w, s.since, s.tip) }

// bulkSlices yields Bulk, which forks from the first commit.
func (r *Repository) bulkSlices() iter.Seq[slice] {
	return func(yield func(slice) bool) {
		random := rand.New(rand.NewPCG(r.Seed, 2))
		for tip, left := r.history[0], r.BulkBytes; left > 0; {
			since := tip
			for ; left > 0 && tip.Number-since.Number < sliceBulkCommits; left -= bulkCommitBytes {
				root := withAsset(random, tip.Root, tip.Number+1, int(min(left, bulkCommitBytes)))
				tip = newCommit(random, tip, root, firstCommitUnix+int64(tip.Number+1))
			}
			if !yield(slice{Bulk, since, tip}) {
				return
			}
		}
	}
}

// Load fills an empty or absent repository by ordinary pushes. It does nothing
// if an earlier call has completed.
func (r *Repository) Load(ctx context.Context, remote client.Remote, progress func(string)) error {
	mark := fmt.Sprintf("refs/lab/loaded-%d-%d-%d-%d-%d", r.Seed, r.Files, r.Commits, r.Refs, r.BulkBytes)
	// Whatever is wrong with listing, the first push will say it better.
	if listed, _ := remote.Refs(ctx, mark); listed[mark] == r.Tip().ID {
		progress("already loaded")
		return nil
	}
	if err := r.pushHistory(ctx, remote, progress); err != nil {
		return err
	}
	if err := r.pushRefs(ctx, remote); err != nil {
		return fmt.Errorf("push refs: %w", err)
	}
	progress(fmt.Sprintf("%d refs", r.Refs))
	return remote.PushUnlisted(ctx, []client.Update{{Ref: mark, New: r.Tip().ID}}, func(w io.Writer) error { return WriteThinPack(w) })
}

func (r *Repository) pushHistory(ctx context.Context, remote client.Remote, progress func(string)) error {
	moved := map[string]client.Update{}
	push := func(s slice) error {
		moved[s.branch] = client.Update{Ref: s.branch, Old: moved[s.branch].New, New: s.tip.ID}
		if err := remote.PushUnlisted(ctx, []client.Update{moved[s.branch]}, s.writePack); err != nil {
			return fmt.Errorf("push %s up to commit %d: %w", s.branch, s.tip.Number+1, err)
		}
		progress(fmt.Sprintf("%s: %d commits", s.branch, s.tip.Number+1))
		return nil
	}
	for commits := range slices.Chunk(r.history, sliceCommits) {
		if err := push(slice{Main, commits[0].Parent, commits[len(commits)-1]}); err != nil {
			return err
		}
	}
	for s := range r.bulkSlices() {
		if err := push(s); err != nil {
			return err
		}
	}
	return nil
}

func (r *Repository) pushRefs(ctx context.Context, remote client.Remote) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelSlices)
	push := func(refs []Ref) {
		group.Go(func() error {
			updates := make([]client.Update, len(refs))
			for i, ref := range refs {
				updates[i] = client.Update{Ref: ref.Name, New: ref.ID}
			}
			return remote.PushUnlisted(ctx, updates, func(w io.Writer) error { return writeTagPack(w, slices.Values(refs)) })
		})
	}
	var batch []Ref
	for ref := range r.oldRefs() {
		if batch = append(batch, ref); len(batch) == sliceRefs {
			push(batch)
			batch = nil
		}
	}
	if len(batch) > 0 {
		push(batch)
	}
	return group.Wait()
}
