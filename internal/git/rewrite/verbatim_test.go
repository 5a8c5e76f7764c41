package rewrite_test

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/rewrite"
)

// pushVersions returns three packs, each with one version of a blob. The later two are deltas.
func pushVersions(t *testing.T, size int) []*pack.File {
	set := pack.NewSet(nil)
	var last *object
	for i := range 3 {
		last = newObject(git.TypeBlob, append(noise(1, size), noise(2, i*size/8)...), last)
		set = gittest.Push(t, set, sent(last))
		if o, err := set.Get(last.id); err != nil || o.Depth != i {
			t.Fatalf("version %d has depth %d: %v", i, o.Depth, err)
		}
	}
	return set.Files()
}

func ample() *rewrite.Budget { return rewrite.NewBudget(0, rewrite.AmpleWorkBytes) }

// copyOf is a verbatim job on the files from start on, which nothing precedes.
func copyOf(files []*pack.File, start int) rewrite.Job {
	job := rewrite.Job{Source: pack.NewSet(nil, files...), Before: pack.NewSet(nil), Verbatim: true, Budget: ample()}
	job.Forms, job.Count = rewrite.All(files[start:])
	return job
}

// rebuildCopy is the full check that a verbatim job leaves out.
func rebuildCopy(t *testing.T, job rewrite.Job, outputs ...*pack.File) error {
	job.Source, job.Verbatim = pack.NewSet(nil, outputs...), false
	return job.Verify(t.Context(), outputs...)
}

func TestVerbatimCopyDoesNotRestOnACondemnedPack(t *testing.T) {
	files := pushVersions(t, 600)
	job := copyOf(files, 1)
	if err := rebuildCopy(t, job, gittest.Rewrite(t, job)); err != nil {
		t.Error(err)
	}
	if err := job.Verify(t.Context(), files[1:]...); !errors.Is(err, pack.ErrUnsound) {
		t.Errorf("the same entries without their base give %v", err)
	}
}

func TestVerbatimCopyMaySetLargeBlobsApart(t *testing.T) {
	job := copyOf(pushVersions(t, 2*pack.MinLargeBlobBytes), 0)
	all := gittest.Rewrite(t, job)
	var parts []*pack.File
	for _, large := range []bool{true, false} {
		var out bytes.Buffer
		err := rewrite.Extract(t.Context(), &out, nil, all, func(o pack.Object) bool { return o.IsLargeBlob() == large })
		part, errOpen := pack.Open(out.Bytes())
		if err := cmp.Or(err, errOpen); err != nil {
			t.Fatal(err)
		}
		parts = append(parts, part)
	}
	if err := cmp.Or(job.Verify(t.Context(), parts...), rebuildCopy(t, job, parts...)); err != nil {
		t.Error(err)
	}
	if err := job.Verify(t.Context(), parts[1], parts[0]); !errors.Is(err, pack.ErrUnsound) {
		t.Errorf("a delta that precedes its base gives %v", err)
	}
}

func TestVerbatimCopySpreadsNoDamage(t *testing.T) {
	sound := copyOf(pushVersions(t, 600), 0)
	var input bytes.Buffer
	if err := sound.Write(t.Context(), &input, nil); err != nil {
		t.Fatal(err)
	}
	for at := range input.Len() {
		damaged := slices.Clone(input.Bytes())
		damaged[at] ^= 1 << (at % 8)
		f, err := pack.Open(damaged)
		var out bytes.Buffer
		if err == nil && copyOf([]*pack.File{f}, 0).Write(t.Context(), &out, nil) == nil && !bytes.Equal(out.Bytes(), input.Bytes()) {
			t.Errorf("damage to byte %d was copied", at)
		}
	}
}

func TestCompareRebuildsEachNewDelta(t *testing.T) {
	base := newObject(git.TypeBlob, noise(1, 600), nil)
	next := newObject(git.TypeBlob, append(slices.Clone(base.body), "more"...), nil)
	set := gittest.Push(t, gittest.Push(t, pack.NewSet(nil), sent(base)), sent(next))
	job := rewrite.Job{Source: set, Before: pack.NewSet(nil, set.Files()[0]), Budget: ample()}
	job.Forms, job.Count = rewrite.All(set.Files()[1:])
	for ending, want := range map[string]error{"more": nil, "less": pack.ErrUnsound} {
		var stream, out bytes.Buffer
		delta := pack.Delta(base.body, append(slices.Clone(base.body), ending...))
		o := pack.Object{ID: next.id, Type: git.TypeBlob, Size: int64(len(next.body))}
		w, err := pack.NewWriter(&out, 1, nil)
		err = errors.Join(err, pack.Deflate(&stream, delta), w.AddDelta(o, pack.Object{ID: base.id}, int64(len(delta)), stream.Bytes()), w.Close())
		f, errOpen := pack.Open(out.Bytes())
		if err := cmp.Or(err, errOpen); err != nil {
			t.Fatal(err)
		}
		if err := job.Compare(t.Context(), f); !errors.Is(err, want) {
			t.Errorf("a delta that adds %q gives %v; want %v", ending, err, want)
		}
	}
}

func TestVerbatimCopyIsVerifiedRowByRow(t *testing.T) {
	packOf := func(seeds ...byte) *pack.File {
		var out bytes.Buffer
		w, err := pack.NewWriter(&out, len(seeds), nil)
		for _, seed := range seeds { // An upper-case one has the id of the other, but not its bytes.
			err = errors.Join(err, w.Add(pack.Object{ID: hashtest.Sum(git.TypeBlob, bytes.ToLower([]byte{seed})), Type: git.TypeBlob}, []byte{seed}))
		}
		err = errors.Join(err, w.Close())
		f, errOpen := pack.Open(out.Bytes())
		if err := cmp.Or(err, errOpen); err != nil {
			t.Fatal(err)
		}
		return f
	}
	job := copyOf([]*pack.File{packOf('a', 'b'), packOf('b', 'c', 'a')}, 0)
	for output, want := range map[string]error{"abc": nil, "ab": pack.ErrUnsound, "bc": pack.ErrUnsound, "acb": pack.ErrUnsound, "abcd": pack.ErrUnsound, "aBc": pack.ErrUnsound} {
		if err := job.Verify(t.Context(), packOf([]byte(output)...)); !errors.Is(err, want) {
			t.Errorf("the copy %q gives %v, want %v", output, err, want)
		}
	}
}
