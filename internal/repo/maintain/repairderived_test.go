package maintain

import (
	"bytes"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
)

func TestVerifyPassesAfterTheRepairOfADerivedFile(t *testing.T) {
	for _, damaged := range []bool{false, true} {
		for _, copied := range []bool{false, true} {
			inWorld(t, func(w *world) {
				s := w.start()
				main := s.litter().main
				from := w.backUp()
				must(0, s.tryDerive(s.state(), 0))
				if copied {
					from = w.backUp()
				}
				key := s.state().Derived[0].Link.Key
				must(0, w.bucket.Delete(w.Context(), key))
				if damaged {
					must(bucket.Write(w.Context(), w.bucket, key, bytes.Repeat([]byte{1}, len(hint))))
				}

				done := w.start().repair(from)
				_, err := w.start().Verify(w.Context(), testRepo, func(string) {})
				if err != nil || len(done.Lost) > 0 || slices.Contains(done.PutBack, key) != copied {
					w.Errorf("damaged %v, copied %v: the repair gave %+v, and verify %v; want it sound", damaged, copied, done, err)
				}
				w.check(main)
			})
		}
	}
}

func TestRepairPutsBackADerivedFileOfTheNamesEarlierRepository(t *testing.T) {
	for _, copied := range []bool{false, true} {
		inWorld(t, func(w *world) {
			s := w.start()
			main := s.litter().main
			from := w.backUp()
			must(0, s.tryDerive(s.state(), 0))
			if copied {
				from = w.backUp()
			}
			key := s.state().Derived[0].Link.Key
			s.log(wal.Entry{Delete: &wal.Delete{}})
			deleted := s.state().Log.Deleted
			s.push("main", git.ID{}, adding(blob(77, 100)))
			must(0, w.bucket.Delete(w.Context(), key))

			var named atomic.Bool
			must(w.start().Verify(w.Context(), testRepo, func(line string) {
				named.CompareAndSwap(false, strings.Contains(line, key) && strings.Contains(line, "missing"))
			}))
			done := w.start().repair(from)
			if !named.Load() || len(done.Lost) > 0 || slices.Contains(done.PutBack, key) != copied {
				w.Errorf("copied %v: the repair gave %+v; did verify name the file: %v", copied, done, named.Load())
			}
			must(0, s.undelete(deleted, renamed))
			must(0, s.on(renamed).repairWithNoCopy())
			w.checkFork(renamed, main)
		})
	}
}
