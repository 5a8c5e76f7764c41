package ingest_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/compose"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/ingest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/git/scratch/scratchtest"
)

// A push looks in its own pack for banned objects, and to tell whether it is forced. Here the disk gives
// another push's pack of the same shape in its place, in which every CRC is good.
func TestAnotherPackOnTheDiskHidesNoObjectOfAPush(t *testing.T) {
	large := make([]byte, 2*scratch.HeapBytes)
	rand.Read(large)
	receive := func(dir string, variant, count int) (*ingest.Result, git.ID) {
		objects := compose.Pack{Hash: hashtest.Hash}
		id, err := objects.Add(git.TypeBlob, large)
		tips := []git.ID{id}
		for i := 0; i < count && err == nil; i++ {
			id, err = objects.Add(git.TypeBlob, fmt.Appendf(nil, "%c%d", 'a'+variant, i))
			tips = append(tips, id)
		}
		if err != nil {
			t.Fatal(err)
		}
		result, err := ingest.Receive(t.Context(), bytes.NewReader(objects.Bytes()),
			ingest.Options{Hash: hashtest.Hash, Live: pack.NewSet(nil), Tips: tips, TempDir: func() string { return dir }})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(result.Close)
		return result, id
	}
	for _, count := range []int{1, 500} { // A small pack has only rows.
		dir := t.TempDir()
		own, id := receive(dir, 0, count)
		other, _ := receive(t.TempDir(), 1, count)
		sound := bytes.Clone(own.Bytes())
		if len(sound) != len(other.Bytes()) || !scratchtest.Replace(t, dir, 0, other.Bytes()) {
			t.Fatalf("packs of %d and %d bytes could not be swapped", len(sound), len(other.Bytes()))
		}
		if _, found, err := own.File.Find(id); !found && err == nil {
			t.Errorf("one of %d objects is said to be absent; want it, or an error", count)
		}
		scratchtest.Replace(t, dir, 0, sound)
		if _, found, err := own.File.Find(id); !found {
			t.Errorf("one of %d objects is not found once the damage has passed: %v", count, err)
		}
	}
}
