package maintain

import (
	"context"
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
				large := parent.uploadLFS("large")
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
					t.Errorf("%s is gone, but a fork sees %+v", large, second.state().Descent.Ancestors)
				}
			})
		})
	}
}

// An uploading bucket has unfinished uploads.
type uploading struct {
	bucket.Bucket
	list    func() string
	aborted []string
}

func (b *uploading) Uploads(context.Context, string) ([]bucket.Upload, error) {
	return []bucket.Upload{{Key: b.list()}}, nil
}

func (b *uploading) Abort(_ context.Context, u bucket.Upload) error {
	b.aborted = append(b.aborted, u.Key)
	return nil
}

// The restored log writes to a generation that the sweep takes for closed. On Ceph, an abort can destroy an upload that has ended.
func TestSweepAbortsNoUploadOfARestoredLog(t *testing.T) {
	for _, restore := range []bool{false, true} {
		inWorld(t, func(w *world) {
			s := w.start()
			s.litter()
			backup, key := w.bucket.Copy(), testRepo.NewKey(s.state().Generation, wal.KindPack)
			b := &uploading{Bucket: s.client, list: func() string {
				if restore {
					w.bucket.Become(backup)
				}
				return key
			}}
			s.config.Bucket = b
			_, err := s.GC(w.Context(), testRepo, Options{}, func(string) {})
			if (len(b.aborted) == 0) != restore || (err != nil) != restore {
				t.Errorf("with a restore: %t; gc aborts %q and says %v", restore, b.aborted, err)
			}
		})
	}
}
