package gen

import (
	"bufio"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"kedge.dev/kedge/lab/wire"
)

// A catalog is the spool and the index of a Real history, as a file has them.
// The spool's bytes are in a second file.
type catalog struct {
	Entries []keptEntry
	Noise   []keptNoise
	Objects []keptObject
	Commits []keptCommit
	Tip     wire.ID
	Refs    []keptRef
}

type (
	keptEntry struct {
		ID    wire.ID
		End   int64
		Base  int32
		Kind  wire.Type
		Depth uint8
	}
	keptNoise struct {
		ID    wire.ID
		Seed  hunk
		Bytes int
	}
	keptObject struct {
		ID   wire.ID
		Kind wire.Type
		Base int32
	}
	keptCommit struct {
		ID, Tree wire.ID
		Parents  []wire.ID
		Unix     int64
		Objects  int
	}
	keptRef struct {
		Ref     Ref
		Objects int
	}
)

// OpenKept is Open, but a history of Real shape is generated only once. It is
// kept in a folder under dir, which may be deleted at any time.
func OpenKept(ctx context.Context, spec Spec, scratch, dir string) (*Repository, error) {
	if spec.Shape != Real {
		return Open(ctx, spec, scratch)
	}
	// A generator that has changed gives this small history another tip, and so
	// does not find what its predecessor kept.
	sample, err := grow(ctx, Spec{Files: 50, Commits: 2 * commitsPerTag, BulkBytes: 1}, scratch)
	if err != nil {
		return nil, err
	}
	dir = filepath.Join(dir, fmt.Sprintf("s%d-f%d-c%d-b%d-%.8s", spec.Seed, spec.Files, spec.Commits, spec.BulkBytes, sample.Tip().ID))
	if _, err := os.Stat(dir); err == nil {
		r, err := readKept(spec, dir)
		if err != nil {
			return nil, fmt.Errorf("read the kept history; delete %s to generate it again: %w", dir, err)
		}
		return r, nil
	}
	r, err := Open(ctx, spec, scratch)
	if err != nil {
		return nil, err
	}
	if err := r.keep(dir); err != nil {
		return nil, fmt.Errorf("keep the history in %s: %w", dir, err)
	}
	return r, nil
}

// keep makes dir whole, or not at all.
func (r *Repository) keep(dir string) error {
	unfinished := fmt.Sprint(dir, ".unfinished-", os.Getpid())
	defer os.RemoveAll(unfinished)
	if err := os.MkdirAll(unfinished, 0o755); err != nil {
		return err
	}
	s := r.source.(*spool)
	err := errors.Join(
		writeSynced(filepath.Join(unfinished, "catalog"), func(w io.Writer) error { return gob.NewEncoder(w).Encode(r.catalog(s)) }),
		writeSynced(filepath.Join(unfinished, "objects"), func(w io.Writer) error {
			_, copyErr := io.Copy(w, io.NewSectionReader(s.file, 0, s.written))
			_, err := w.Write(s.pending)
			return errors.Join(copyErr, err)
		}))
	if err != nil {
		return err
	}
	if err := os.Rename(unfinished, dir); !errors.Is(err, os.ErrExist) { // Another process kept the same.
		return err
	}
	return nil
}

func writeSynced(name string, write func(io.Writer) error) error {
	file, err := os.Create(name)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Sync(), file.Close())
}

func (r *Repository) catalog(s *spool) catalog {
	k := catalog{Entries: make([]keptEntry, len(s.entries)), Commits: make([]keptCommit, len(r.commits)), Tip: r.Tip().ID}
	for id, number := range s.numbers {
		e := s.entries[number]
		k.Entries[number] = keptEntry{id, e.end, e.base, e.kind, e.depth}
	}
	for id, o := range s.noise {
		k.Noise = append(k.Noise, keptNoise{id, o.noise, o.noiseBytes})
	}
	for _, o := range r.objects {
		k.Objects = append(k.Objects, keptObject{o.id, o.kind, o.base})
	}
	for _, c := range r.commits {
		kept := keptCommit{ID: c.ID, Tree: c.tree, Unix: c.Time.Unix(), Objects: c.objects}
		for _, parent := range c.parents() {
			kept.Parents = append(kept.Parents, parent.ID)
		}
		k.Commits[c.commits-1] = kept
	}
	for _, ref := range r.refs {
		k.Refs = append(k.Refs, keptRef{ref.Ref, ref.objects})
	}
	return k
}

func readKept(spec Spec, dir string) (*Repository, error) {
	file, err := os.Open(filepath.Join(dir, "catalog"))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var k catalog
	if err := gob.NewDecoder(bufio.NewReader(file)).Decode(&k); err != nil {
		return nil, err
	}
	s := &spool{numbers: make(map[wire.ID]int32, len(k.Entries)), noise: map[wire.ID]*object{}}
	if s.file, err = os.Open(filepath.Join(dir, "objects")); err != nil {
		return nil, err
	}
	for number, e := range k.Entries {
		s.numbers[e.ID] = int32(number)
		s.entries = append(s.entries, spooled{e.End, e.Base, e.Kind, e.Depth})
		s.written = e.End
	}
	if size, err := s.file.Seek(0, io.SeekEnd); err != nil || size != s.written {
		return nil, errors.Join(fmt.Errorf("its objects have %d bytes, not %d", size, s.written), err, s.file.Close())
	}
	for _, n := range k.Noise {
		s.noise[n.ID] = &object{id: n.ID, noise: n.Seed, noiseBytes: n.Bytes}
	}
	x := &index{source: s, numbers: make(map[wire.ID]int32, len(k.Objects)), commits: make(map[wire.ID]*Commit, len(k.Commits))}
	for number, o := range k.Objects {
		x.numbers[o.ID] = int32(number)
		x.objects = append(x.objects, indexed{o.ID, o.Kind, o.Base})
	}
	for _, c := range k.Commits {
		x.link(c.ID, &wire.Header{Target: c.Tree, Parents: c.Parents, Time: time.Unix(c.Unix, 0)}).objects = c.Objects
	}
	x.setMainline(k.Tip)
	for _, ref := range k.Refs {
		x.refs = append(x.refs, ownRef{ref.Ref, ref.Objects})
	}
	return withIndex(spec, x), nil
}
