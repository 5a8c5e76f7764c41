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
// graph and packed refs.
func (r *Repository) WriteBare(ctx context.Context, dir string) error {
	git, err := client.InitBare(ctx, dir)
	if err != nil {
		return err
	}
	refs := map[string]wire.ID{}
	receive := func(p push) error {
		for _, ref := range p.refs {
			refs[ref.Name] = ref.ID
		}
		return git.Feed(ctx, p.writePack, "index-pack", "--stdin", "--fix-thin")
	}
	for p := range r.pushes(math.MaxInt) {
		if err := receive(p); err != nil {
			return err
		}
	}
	for batch := range r.oldRefBatches() {
		if err := receive(batch.push()); err != nil {
			return err
		}
	}
	if err := writePackedRefs(filepath.Join(dir, "packed-refs"), refs); err != nil {
		return fmt.Errorf("write packed refs: %w", err)
	}
	return r.collect(ctx, git)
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
