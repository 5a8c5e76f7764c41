package maintain

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
)

func TestLFSOfAForkOfAForkOutlivesARestore(t *testing.T) {
	for _, restore := range []bool{false, true} {
		t.Run(fmt.Sprint("restore ", restore), func(t *testing.T) {
			inWorld(t, func(w *world) {
				parent := w.start()
				main := parent.push("main", git.ID{}, adding(blob(1, 10)))
				backup, _, _ := w.bucket.Get(w.Context(), testRepo.IndexKey(), bucket.Absent)
				for range 20 {
					parent.log(wal.Entry{Revoke: &wal.Revoke{}})
				}
				large := wal.LFSKey{Incarnation: parent.state().Incarnation(), Stamp: parent.state().Position, OID: fmt.Sprintf("%x", sha256.Sum256([]byte("large")))}.String()
				must(bucket.Write(w.Context(), w.bucket, large, []byte("large")))
				main = parent.push("main", main, adding(blob(2, 10), main))
				fork := parent.fork(child)
				if restore {
					must(bucket.Write(w.Context(), w.bucket, testRepo.IndexKey(), backup))
				}
				parent.gc()
				second := fork.fork(grandchild)
				fork.destroy()
				parent.destroy()
				parent.gc()
				w.checkFork(grandchild, main)
				if keys, _ := w.usage(large); keys != 1 {
					t.Errorf("%s is gone, but a fork sees %+v", large, second.state().Ancestors)
				}
			})
		})
	}
}
