package folder

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/bucket"
)

func TestAnotherUsersFolderIsOnlyRead(t *testing.T) {
	const owner = 999
	ctx, dir := t.Context(), t.TempDir()
	if os.Geteuid() != 0 || os.Chown(dir, owner, owner) != nil {
		t.Skip("only root can give a folder away")
	}
	if err := os.WriteFile(filepath.Join(dir, "k"), []byte("old"), 0o600); err != nil {
		t.Fatal(err)
	}
	f, err := Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	_, errPut := bucket.Write(ctx, f, "data/acme/web/answers/mark", []byte("mark"))
	_, errSwap := f.Swap(ctx, "k", versionOf([]byte("old")), []byte("new"))
	for name, err := range map[string]error{"put": errPut, "swap": errSwap, "delete": f.Delete(ctx, "k"), "probe": bucket.Probe(ctx, f)} {
		if !strings.Contains(bucket.Mistake(err), "sudo -u '#999'") {
			t.Errorf("%s: got %v, want a refusal that says what to do", name, err)
		}
	}
	if data, _, err := f.Get(ctx, "k", bucket.Absent); string(data) != "old" || err != nil {
		t.Errorf("read %q, %v; want what was there", data, err)
	}
	if entries, err := os.ReadDir(dir); len(entries) != 1 {
		t.Errorf("the folder has %v, %v; want nothing new", entries, err)
	}
}
