package admin

import (
	"io"
	"path"
	"slices"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/folder"
)

func TestCopyOfAFolderStoreIsASourceWhateverTheNames(t *testing.T) {
	dir := t.TempDir()
	store, err := folder.Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	for _, key := range []string{"data/acme/web/lfs/a", "data/Acme/Web/lfs/a", "data/acme/.github/lfs/a", "data/acme/other/lfs/A"} {
		if _, err := bucket.Write(t.Context(), store, key, []byte(key)); err != nil {
			t.Fatal(err)
		}
		var copies []string
		for r, err := range FolderSource(dir).Copies(t.Context(), key) {
			if err != nil {
				t.Fatal(err)
			}
			data, _ := io.ReadAll(r)
			copies = append(copies, string(data))
		}
		if !slices.Contains(copies, key) {
			t.Errorf("the copies of %s are %q, want its content", key, copies)
		}
		if keys, err := FolderSource(dir).Keys(t.Context(), path.Dir(key)+"/"); !slices.Contains(keys, key) {
			t.Errorf("the keys are %q, %v; want %s", keys, err, key)
		}
	}
}
