package admin_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"kedge.dev/kedge/internal/base/installed"
)

func TestMirrorOutlastsDamageToAnyFileOfItsCache(t *testing.T) {
	installed.Need(t, "git-lfs")
	_, w, work := oneCommit(t)
	work.Commit(map[string]string{"logo": lfsPointer("logo"), lfsFile(".git/lfs", "logo"): "logo"})
	w.run("import", "acme/web", work.Dir)
	pass := []string{"mirror", "acme/web", w.url("next/web"), "--push"}
	for _, pattern := range []string{"HEAD", "packed-refs", "objects/??/*", "objects/pack/*.pack", "objects/pack/*.idx"} {
		for _, zeros := range []int{0, 100} {
			w := w.afresh()
			w.run(pass...)
			files, _ := filepath.Glob(filepath.Join(w.flags[len(w.flags)-1], "mirror-*", pattern))
			if len(files) == 0 {
				t.Fatalf("the cache has no %s", pattern)
			}
			for _, file := range files {
				if err := os.Chmod(file, fs.ModePerm); err != nil {
					t.Fatal(err)
				}
				write(t, file, string(make([]byte, zeros)))
			}
			t.Log(pattern, zeros)
			w.run(pass...)
		}
	}
}
