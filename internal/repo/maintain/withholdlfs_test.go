package maintain

import (
	"fmt"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
)

// dropLFS has a mirror drop the only branch that points to the object "logo", and lets the window pass.
func (s *server) dropLFS() (main git.ID, dropped change) {
	main = s.push("main", git.ID{}, adding(blob(1, 10)))
	key := s.state().NewLFSKey(oidOf("logo"))
	must(bucket.Write(s.Context(), s.bucket, key.String(), []byte("logo")))
	s.log(wal.Entry{AddLFS: &wal.AddLFS{Key: key, Folder: s.state().LFSFolder()}})
	dropped = adding(object{kind: git.TypeBlob, body: fmt.Appendf(nil, "version https://git-lfs.github.com/spec/v1\noid sha256:%s\nsize 4\n", key.OID)})
	s.push("art", git.ID{}, dropped)
	s.dropByMirror("refs/heads/art", dropped.id)
	return main, dropped
}

// dropByMirror also lets the window pass.
func (s *server) dropByMirror(name string, old git.ID) {
	mirror := &wal.Mirror{Of: "https://old.example.com/app.git", State: wal.MirrorActive}
	s.log(wal.Entry{Configure: &wal.Configure{Settings: wal.Settings{Mirror: mirror, Revision: s.state().Settings.Revision}}})
	s.log(wal.Entry{Push: &wal.Push{
		Updates: []wal.Update{{Name: name, Old: old}}, Options: []string{mirror.Option()}, Rights: wal.MayChangeDefault,
	}})
	s.log(wal.Entry{Configure: &wal.Configure{Settings: wal.Settings{Revision: s.state().Settings.Revision}}})
	s.outliveRetention()
}

func (s *server) showsLogo() (shown bool) {
	s.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
		shown = len(must(snap.FindLFS(s.Context(), replica.LFSReader{}, []string{oidOf("logo")}))) > 0
	})
	return shown
}

func TestPushWhileAnLFSObjectIsBeingWithheldKeepsIt(t *testing.T) {
	for _, pushes := range []bool{false, true} {
		inWorld(t, func(w *world) {
			s := w.start()
			_, dropped := s.dropLFS()
			reached := s.pauseAt(0, writesLFSTable, func() {
				if pushes {
					w.start().push("back", git.ID{}, dropped)
				}
			})
			s.gc()
			if !reached() || s.showsLogo() != pushes {
				t.Errorf("a table was written: %t, and the object is shown: %t; want that only with the push (%t)", reached(), s.showsLogo(), pushes)
			}
		})
	}
}

func writesLFSTable(call buckettest.Call) bool {
	return isWrite(call) && strings.HasSuffix(call.Key, string(wal.KindLFSTable))
}

// What holds between the two tables is what a crash would leave.
func TestPushedLFSObjectIsShownAtEveryStageOfWithholding(t *testing.T) {
	for _, pushes := range []bool{false, true} {
		inWorld(t, func(w *world) {
			s := w.start()
			_, dropped := s.dropLFS()
			var fork *server
			s.pauseAt(0, writesLFSTable, func() {
				other := w.start()
				if pushes {
					other.push("back", git.ID{}, dropped)
				}
				s.pauseAt(0, writesLFSTable, func() {
					if fork = other.fork(child); other.showsLogo() != pushes || fork.showsLogo() != pushes {
						t.Errorf("between the stages it is shown: %t, and in a fork: %t; want %t", other.showsLogo(), fork.showsLogo(), pushes)
					}
				})
			})
			s.gc()
			if fork == nil {
				w.Fatal("no second table was written")
			}
			fork.gc()
			fork.pointToLFS("logo")
			if fork.showsLogo() != pushes {
				t.Errorf("after the fork's collection and a pointer alone, it is shown: %t; want %t", !pushes, pushes)
			}
		})
	}
}

func TestPlantedPointerShowsNoLFSObjectThatIsBeingWithheld(t *testing.T) {
	var planted, shown bool
	inWorld(t, func(w *world) {
		s := w.start()
		s.dropLFS()
		s.pauseAt(0, writesLFSTable, func() {
			s.pauseAt(0, writesLFSTable, func() {
				other := w.start()
				if other.showsLogo() {
					t.Error("the object is shown between the stages, with no pointer")
				}
				other.pointToLFS("logo")
				planted, shown = true, other.showsLogo()
			})
		})
		s.gc()
	})
	if !planted {
		t.Fatal("no second table was written")
	}
	knownbug.ShowsIf(t, "planted-pointer-shows-a-withheld-lfs-object", shown, "a reader gets the object")
}

func TestUploadOfAWithheldObjectOutlastsACollectionBeforeItsPush(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.dropLFS()
		s.gc()
		s.uploadLFS("logo")
		for range 2 {
			s.gc()
			if !s.showsLogo() {
				t.Fatal("the new upload is withheld")
			}
			s.outliveRetention()
		}
	})
}

func TestWithheldPackOutlastsTheNameThatItWasUndeletedFrom(t *testing.T) {
	for _, losesPin := range []bool{false, true} {
		inWorld(t, func(w *world) {
			s := w.start()
			main, _ := s.dropLFS()
			s.gc()
			s.deleteRepository()
			must(0, s.undelete(s.state().Log.Deleted, child))
			if losesPin {
				s.loseLFS(append(w.keysUnder(testRepo.DataPrefix()+"pins/"), testRepo.IndexKey())...)
				w.start().on(child).push("main", main, adding(blob(2, 10), main))
			} else {
				w.outliveDeletion()
				s.gc()
				s.closeAndSweep()
			}
			back := w.start().on(child)
			must(back.Verify(w.Context(), child, nil))
			if p := back.state().Withheld; p == nil || (wal.OwnerOf(p.Link.Key) == child) != losesPin || back.showsLogo() {
				t.Errorf("the withheld pack is %+v, and its object is shown: %t; want a copy only if the pin was lost (%t)", p, back.showsLogo(), losesPin)
			}
		})
	}
}
