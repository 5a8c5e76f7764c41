package gen

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/wire"
)

// openReal reads a real repository's default branch, other branches and tags.
// It has git copy them into one pack, so that it does not matter how they are
// stored, and so that git finds any object that is missing.
func openReal(ctx context.Context, spec Spec, scratch string) (*Repository, error) {
	git := client.Git{Dir: spec.History}
	tip, refs, err := listOwnRefs(ctx, git)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", spec.History, err)
	}
	objects, size, err := packOwnRefs(ctx, git, scratch, append([]Ref{{ID: tip}}, refs...))
	if err != nil {
		return nil, fmt.Errorf("read %s, which must hold every object of its branches and tags: %w", spec.History, err)
	}
	r, err := newRepository(spec, objects, tip, refs)
	if err != nil {
		return nil, fmt.Errorf("%s must be a full clone: %w", spec.History, err)
	}
	r.Huge = size > hugeBytes
	return r, nil
}

func listOwnRefs(ctx context.Context, git client.Git) (tip wire.ID, refs []Ref, err error) {
	head, err := git.Run(ctx, "rev-parse", "--verify", "HEAD^{commit}")
	if err != nil {
		return tip, nil, err
	}
	if len(head) != len(tip.String()) {
		return tip, nil, errors.New("this build reads only repositories whose object format is " + wire.ObjectFormat)
	}
	tip, _ = wire.ParseID([]byte(head))
	listing, err := git.Run(ctx, "for-each-ref", "--format=%(HEAD)%(objectname) %(refname)", "refs/heads", "refs/tags")
	for line := range strings.Lines(listing) {
		hexID, name, _ := strings.Cut(strings.TrimSpace(line[1:]), " ")
		if line[0] != '*' && !strings.HasPrefix(name+"/", Main+"/") {
			id, _ := wire.ParseID([]byte(hexID))
			refs = append(refs, Ref{Name: name, ID: id})
		}
	}
	return tip, refs, err
}

func packOwnRefs(ctx context.Context, git client.Git, scratch string, refs []Ref) (objects *wire.PackReader, size int64, err error) {
	dir, err := os.MkdirTemp(scratch, "history")
	if err != nil {
		return nil, 0, err
	}
	defer os.RemoveAll(dir)
	// Git writes a pack inside its own repository first, and the history may be
	// read-only. So the work is done in a new one that borrows the objects.
	borrowed, err := git.Run(ctx, "rev-parse", "--path-format=absolute", "--git-path", "objects")
	if err != nil {
		return nil, 0, err
	}
	if git, err = client.InitBare(ctx, dir); err != nil {
		return nil, 0, err
	}
	if err := os.WriteFile(filepath.Join(dir, "objects/info/alternates"), []byte(borrowed+"\n"), 0o644); err != nil {
		return nil, 0, err
	}
	wants := func(w io.Writer) error {
		for _, ref := range refs {
			if _, err := fmt.Fprintln(w, ref.ID); err != nil {
				return err
			}
		}
		return nil
	}
	if err := git.Feed(ctx, wants, "pack-objects", "--revs", "--delta-base-offset", "--window=1", "--quiet", "all"); err != nil {
		return nil, 0, err
	}
	names, _ := filepath.Glob(filepath.Join(dir, "all-*.pack"))
	if len(names) != 1 {
		return nil, 0, fmt.Errorf("git wrote %d packs", len(names))
	}
	info, err := os.Stat(names[0])
	if err != nil {
		return nil, 0, err
	}
	objects, err = mapPack(names[0])
	return objects, info.Size(), err
}

func mapPack(name string) (*wire.PackReader, error) {
	idx, err := os.ReadFile(strings.TrimSuffix(name, ".pack") + ".idx")
	if err != nil {
		return nil, err
	}
	file, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, err
	}
	pack, err := syscall.Mmap(int(file.Fd()), 0, int(size), syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	objects, err := wire.NewPackReader(pack, idx)
	if err != nil {
		return nil, errors.Join(err, syscall.Munmap(pack))
	}
	runtime.AddCleanup(objects, func(pack []byte) { _ = syscall.Munmap(pack) }, pack)
	return objects, nil
}
