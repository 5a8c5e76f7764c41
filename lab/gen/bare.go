package gen

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/wire"
)

// WriteBare writes the repository to dir as git gc leaves one that was pushed a
// commit at a time: one pack of deltas that Git chose, with bitmaps, a commit
// graph and packed refs. A real history does not keep the deltas that it came
// with, which can make it twice as large.
func (r *Repository) WriteBare(ctx context.Context, dir string) error {
	git, err := client.InitBare(ctx, dir)
	if err != nil {
		return err
	}
	refs := map[string]wire.ID{}
	for p := range r.barePushes {
		for _, ref := range p.refs {
			refs[ref.Name] = ref.ID
		}
		if err := git.Feed(ctx, p.writePack, "index-pack", "--stdin", "--fix-thin"); err != nil {
			return err
		}
	}
	if err := writePackedRefs(filepath.Join(dir, "packed-refs"), refs); err != nil {
		return fmt.Errorf("write packed refs: %w", err)
	}
	return r.collect(ctx, git)
}

// barePushes yields the repository in as few packs as is convenient.
func (r *Repository) barePushes(yield func(push) bool) {
	for p := range r.pushes(math.MaxInt) {
		if !yield(p) {
			return
		}
	}
	for batch := range r.oldRefBatches() {
		if !yield(batch.push()) {
			return
		}
	}
}

// KeepBare is WriteBare unless dir exists. An interrupted call leaves no dir.
func (r *Repository) KeepBare(ctx context.Context, dir string, progress func(string)) error {
	if _, err := os.Stat(dir); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	progress("writing " + dir)
	unfinished := fmt.Sprint(dir, ".unfinished-", os.Getpid())
	defer os.RemoveAll(unfinished)
	if err := r.WriteBare(ctx, unfinished); err != nil {
		return err
	}
	return os.Rename(unfinished, dir)
}

func (r *Repository) collect(ctx context.Context, git client.Git) error {
	repack := []string{"repack", "-adbqf"}
	if r.linear != nil {
		// The deltas are already those that Git would choose; a search adds minutes.
		repack = []string{"repack", "-adbq", "--window=0"}
	} else if r.History == "" {
		// Nor is there any delta to find in the bulk.
		repack = append([]string{"-c", fmt.Sprint("core.bigFileThreshold=", assetMeanBytes/2)}, repack...)
	}
	for _, command := range [][]string{{"pack-refs", "--all"}, repack, {"commit-graph", "write", "--reachable"}} {
		if _, err := git.Run(ctx, command...); err != nil {
			return err
		}
	}
	return nil
}

// writePackedRefs leaves sorting and peeling to git pack-refs.
func writePackedRefs(name string, refs map[string]wire.ID) error {
	file, err := os.Create(name)
	if err != nil {
		return err
	}
	w := bufio.NewWriter(file)
	for ref, id := range refs {
		fmt.Fprintf(w, "%s %s\n", id, ref)
	}
	return errors.Join(w.Flush(), file.Close())
}
