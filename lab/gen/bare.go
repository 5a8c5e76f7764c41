package gen

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/wire"
)

// WriteBare writes the repository to dir as stock Git likes it best: one pack
// with bitmaps, and packed refs.
func (r *Repository) WriteBare(ctx context.Context, dir string) error {
	git, err := client.InitBare(ctx, dir)
	if err != nil {
		return err
	}
	heads := []Ref{{Name: Main, ID: r.Tip().ID}}
	packs := []func(io.Writer) error{
		slice{Main, nil, r.Tip()}.writePack,
		func(w io.Writer) error { return writeTagPack(w, r.oldRefs()) },
	}
	for s := range r.bulkSlices() {
		heads = []Ref{{Name: Bulk, ID: s.tip.ID}, heads[len(heads)-1]}
		packs = append(packs, s.writePack)
	}
	for _, pack := range packs {
		if err := git.Feed(ctx, pack, "index-pack", "--stdin"); err != nil {
			return err
		}
	}
	if err := r.writePackedRefs(filepath.Join(dir, "packed-refs"), heads); err != nil {
		return fmt.Errorf("write packed refs: %w", err)
	}
	// The deltas are already those that Git would choose; a search adds minutes.
	_, err = git.Run(ctx, "repack", "-adbq", "--window=0")
	return err
}

func (r *Repository) writePackedRefs(name string, heads []Ref) error {
	file, err := os.Create(name)
	if err != nil {
		return err
	}
	w := bufio.NewWriter(file)
	fmt.Fprint(w, "# pack-refs with: peeled fully-peeled sorted \n")
	for _, ref := range heads {
		fmt.Fprintf(w, "%s %s\n", ref.ID, ref.Name)
	}
	for ref := range r.oldRefs() {
		fmt.Fprintf(w, "%s %s\n", ref.ID, ref.Name)
		if ref.Peeled != (wire.ID{}) {
			fmt.Fprintf(w, "^%s\n", ref.Peeled)
		}
	}
	return errors.Join(w.Flush(), file.Close())
}
