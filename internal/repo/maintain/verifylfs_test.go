package maintain

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/catalog"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

const manyLFS = 32

func oidOf(content string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(content))) }

func (s *server) pointToLFS(content string) {
	text := fmt.Appendf(nil, "version https://git-lfs.github.com/spec/v1\noid sha256:%s\nsize %d\n", oidOf(content), len(content))
	s.push(content, git.ID{}, adding(object{kind: git.TypeBlob, body: text}))
}

// uploadLFS takes a new key even for an object that has one, as uploads that race do.
func (s *server) uploadLFS(content string) string {
	key := s.lfsKey(oidOf(content))
	must(bucket.Write(s.Context(), s.bucket, key, []byte(content)))
	return key
}

// uploadAsFormat4 leaves an object and its note, which the log does not name.
func (s *server) uploadAsFormat4(content string) string {
	s.log(wal.Entry{BeginUpload: &wal.BeginUpload{}})
	key := wal.LFSKey{Incarnation: s.state().Incarnation(), OID: oidOf(content), Stamp: s.state().Position, Format4: true}
	note := key
	note.Note = true
	must(bucket.Write(s.Context(), s.bucket, key.String(), []byte(content)))
	must(bucket.Write(s.Context(), s.bucket, note.String(), nil))
	s.log(wal.Entry{FinishUpload: &wal.FinishUpload{Stamp: key.Stamp}})
	return key.String()
}

// uploadIntoTable leaves an object that only a table names.
func (s *server) uploadIntoTable(content string) string {
	key := s.uploadLFS(content)
	s.log(must(catalog.Flush(s.Context(), s.bucket, wal.NewestFormat, s.state())))
	return key
}

// withEachUpload runs a test for each way in which an object can be named.
func withEachUpload(t *testing.T, test func(w *world, upload func(*server, string) string)) {
	for name, upload := range map[string]func(*server, string) string{
		"recent": (*server).uploadLFS, "in a table": (*server).uploadIntoTable, "format 4": (*server).uploadAsFormat4,
	} {
		t.Run(name, func(t *testing.T) { inWorld(t, func(w *world) { test(w, upload) }) })
	}
}

func TestVerifyFindsALostLFSObject(t *testing.T) {
	withEachUpload(t, func(w *world, upload func(*server, string) string) {
		s := w.start()
		point := s.pointToLFS
		verify := func(repo wal.Repo, lost string) {
			t.Helper()
			_, err := w.start().Verify(w.Context(), repo, func(string) {})
			if named := errors.Is(err, jobs.ErrDamaged) && strings.Contains(err.Error(), oidOf(lost)); named != (lost != "") || (err != nil && !named) {
				t.Errorf("with %q lost, verify of %s gave %v", lost, repo, err)
			}
		}
		point("model")
		verify(testRepo, "") // It was never uploaded, as when objects are kept on another server.
		key := upload(s, "model")
		upload(s, "other")
		fork := s.fork(child)
		upload(s, "later")
		verify(testRepo, "")
		verify(child, "")

		must(0, w.bucket.Delete(w.Context(), key))
		verify(testRepo, "model")
		verify(child, "model")
		upload(s, "model")
		verify(testRepo, "model") // The fork needs the key that was lost.
		verify(child, "model")
		upload(fork, "model")
		verify(testRepo, "")
		verify(child, "")
	})
}

// verifyAfterMending loses some objects, and uploads all but the first few of them again. One other was never uploaded.
func verifyAfterMending(t *testing.T, lost, stillLost int) (err error) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.pointToLFS("elsewhere")
		s.uploadLFS("kept")
		for i := range lost {
			content := fmt.Sprint("model", i)
			s.pointToLFS(content)
			must(0, w.bucket.Delete(w.Context(), s.uploadLFS(content)))
			if i >= stillLost {
				s.uploadLFS(content)
			}
		}
		_, err = s.Verify(w.Context(), testRepo, func(string) {})
	})
	return err
}

func TestVerifyPassesOnceALostLFSObjectIsUploadedAgain(t *testing.T) {
	for _, lost := range []int{1, 2, manyLFS, manyLFS + 1, 3 * manyLFS} {
		t.Run(fmt.Sprint(lost, " with one still lost"), func(t *testing.T) {
			if err := verifyAfterMending(t, lost, 1); !errors.Is(err, jobs.ErrDamaged) || !strings.Contains(err.Error(), oidOf("model0")) {
				t.Errorf("got %v", err)
			}
		})
		t.Run(fmt.Sprint(lost), func(t *testing.T) {
			if err := verifyAfterMending(t, lost, 0); err != nil {
				t.Error(err)
			}
		})
	}
}

// mendAmidOtherUploads loses many objects, and uploads all but the first again, each after a new one. One other was never uploaded.
func (s *server) mendAmidOtherUploads(upload func(*server, string) string) {
	s.pointToLFS("elsewhere")
	for i := range manyLFS + 8 {
		content := fmt.Sprint("model", i)
		s.pointToLFS(content)
		must(0, s.bucket.Delete(s.Context(), upload(s, content)))
		upload(s, fmt.Sprint("new", i))
		if i > 0 {
			upload(s, content)
		}
	}
}

// gcWaivingPointers is how an administrator says that the pointers with no object were never uploaded to format 4.
func (s *server) gcWaivingPointers() {
	s.log(wal.Entry{Configure: &wal.Configure{Settings: wal.Settings{Revision: s.state().Settings.Revision, ExternalLFS: true}}})
	s.gc()
	s.log(wal.Entry{Configure: &wal.Configure{Settings: wal.Settings{Revision: s.state().Settings.Revision}}})
}

func (s *server) loseLFS(keys ...string) { must(0, s.bucket.Delete(s.Context(), keys...)) }

func (s *server) wantLostLFS(content string) {
	s.Helper()
	_, err := s.Verify(s.Context(), s.repo, nil)
	named := errors.Is(err, jobs.ErrDamaged) && strings.Contains(err.Error(), "such as "+oidOf(content)+";")
	if named != (content != "") || (err != nil && !named) {
		s.Errorf("with only %q lost, verify of %s gave %v", content, s.repo, err)
	}
}

func TestVerifyPassesAfterManyLFSObjectsAreMendedAmidOtherUploads(t *testing.T) {
	withEachUpload(t, func(w *world, upload func(*server, string) string) {
		s := w.start()
		s.pointToLFS("old")
		old := upload(s, "old")
		s.mendAmidOtherUploads(upload)
		s.gcWaivingPointers()
		fork := s.fork(child)
		s.wantLostLFS("model0")
		s.uploadLFS("model0")
		if _, err := s.Verify(w.Context(), testRepo, nil); err == nil || !strings.Contains(err.Error(), "in what a fork needs of it") {
			w.Errorf("verify gives %v, want only the fork's loss, which comes after all of its own", err)
		}

		s.log(wal.Entry{Delete: &wal.Delete{}})
		w.outliveDeletion()
		s.gc()
		fork.wantLostLFS("model0")
		fork.uploadLFS("model0")
		fork.wantLostLFS("")
		fork.loseLFS(old)
		fork.wantLostLFS("old")
	})
}

func TestNotesAreSweptWithTheirRepository(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.pointToLFS("model")
		s.uploadAsFormat4("model")
		prefix := s.state().Incarnation().NotePrefix()
		s.log(wal.Entry{Delete: &wal.Delete{}})
		w.outliveDeletion()
		s.gc()
		if keys, _ := w.usage(prefix); keys > 0 {
			w.Errorf("%d notes are left", keys)
		}
	})
}

// addStrayLFS stores objects that the log has not named.
func (s *server) addStrayLFS(n int) {
	for i := range n {
		content := fmt.Sprint("stray", i)
		key := wal.LFSKey{Incarnation: s.state().Incarnation(), OID: oidOf(content), Stamp: s.state().Position}
		must(bucket.Write(s.Context(), s.bucket, key.String(), []byte(content)))
	}
}

func TestStrayLFSObjectsNeitherHideNorProlongALoss(t *testing.T) {
	for _, c := range []struct{ lost, strays int }{{1, 1}, {1, 15}, {2, 1}, {15, 15}, {1, manyLFS}} {
		inWorld(t, func(w *world) {
			s := w.start()
			s.pointToLFS("elsewhere")
			s.addStrayLFS(c.strays)
			s.wantLostLFS("")
			for i := range c.lost {
				content := fmt.Sprint("model", i)
				s.pointToLFS(content)
				s.loseLFS(s.uploadLFS(content))
				if i > 0 {
					s.uploadLFS(content)
				}
			}
			s.wantLostLFS("model0")
			s.uploadLFS("model0")
			s.wantLostLFS("")
		})
	}
}

func TestVerifyPassesOnceAForkHasAllThatItsAncestorsLost(t *testing.T) {
	inWorld(t, func(w *world) {
		s, lost := w.start(), map[string]string{}
		s.pointToLFS("elsewhere")
		for _, heir := range []wal.Repo{child, "acme/grandchild"} {
			for i := range manyLFS + 8 {
				content := fmt.Sprint(heir, i)
				lost[content] = s.uploadLFS(content)
			}
			s = s.fork(heir)
		}
		s.pointToLFS("last")
		must(0, w.bucket.Delete(w.Context(), s.uploadLFS("last")))
		for content, key := range lost {
			must(0, w.bucket.Delete(w.Context(), key))
			s.uploadLFS(content)
		}
		s.wantLostLFS("last")
		s.uploadLFS("last")
		s.wantLostLFS("")
	})
}

// Each verdict is a new server's, so the catalog has been through a checkpoint or a record.
func TestNamesOfLFSObjectsOutlastCheckpointsForksAndUndeleting(t *testing.T) {
	withEachUpload(t, func(w *world, upload func(*server, string) string) {
		const undeleted wal.Repo = "acme/undeleted"
		verify := func(repo wal.Repo, lost bool) {
			t.Helper()
			_, err := w.start().Verify(w.Context(), repo, func(string) {})
			named := errors.Is(err, jobs.ErrDamaged) && strings.Contains(err.Error(), oidOf("model")) && !strings.Contains(err.Error(), oidOf("elsewhere"))
			if named != lost || (err != nil && !named) {
				t.Errorf("verify of %s gave %v; is the object lost? %v", repo, err, lost)
			}
		}
		s := w.start()
		s.pointToLFS("elsewhere")
		s.pointToLFS("model")
		s.uploadLFS("before")
		key := upload(s, "model")
		s.gcWaivingPointers()
		s.uploadLFS("after")
		fork := s.fork(child)
		s.uploadLFS("after the fork")
		deleted := s.deleteAndReuse()
		s.pointToLFS("elsewhere")
		s.pointToLFS("model")
		s.uploadLFS("of the next repository")
		s.fold()
		must(0, s.undelete(deleted, undeleted))
		fork.gc()

		s.loseLFS(key)
		verify(testRepo, true)
		if _, err := w.start().Verify(w.Context(), testRepo, nil); !strings.Contains(fmt.Sprint(err), "in the repository that was deleted") {
			t.Errorf("the loss is the deleted repository's, and not the next one's; verify gave %v", err)
		}
		for _, heir := range []*server{fork, s.on(undeleted)} {
			verify(heir.repo, true)
			heir.uploadLFS("model")
			verify(heir.repo, false)
		}
	})
}

func TestLFSObjectsAndTheirNamesLastAsLongAsTheyAreKept(t *testing.T) {
	for name, then := range map[string]func(*server) *server{
		"deleted": func(s *server) *server { s.log(wal.Entry{Delete: &wal.Delete{}}); return s },
		"reused":  func(s *server) *server { s.deleteAndReuse(); return s },
		"undeleted": func(s *server) *server {
			s.log(wal.Entry{Delete: &wal.Delete{}})
			must(0, s.undelete(s.state().Log.Deleted, testRepo))
			return s
		},
		"fork of a purged parent": func(s *server) *server {
			fork := s.fork(child)
			s.log(wal.Entry{Delete: &wal.Delete{}})
			s.outliveDeletion()
			s.gc()
			return fork
		},
	} {
		t.Run(name, func(t *testing.T) {
			withEachUpload(t, func(w *world, upload func(*server, string) string) {
				s := w.start()
				s.log(wal.Entry{Condemn: &wal.Condemn{}}) // So the repository does not begin where its folder does.
				s.pointToLFS("model")
				upload(s, "model")
				ofLFS := func() []bucket.Info {
					return slices.DeleteFunc(must(bucket.ListAll(w.Context(), w.bucket, testRepo.DataPrefix())), func(o bucket.Info) bool {
						_, isLFS := testRepo.ParseLFSKey(o.Key)
						return !isLFS && wal.KindOf(o.Key) != wal.KindLFSTable
					})
				}
				before := ofLFS()
				heir := then(s)
				heir.gc()
				s.gc()
				for _, o := range before {
					if keys, _ := w.usage(o.Key); keys != 1 {
						w.Errorf("%s has been swept", o.Key)
					}
				}
				w.outliveDeletion()
				heir.log(wal.Entry{Delete: &wal.Delete{}})
				w.outliveDeletion()
				heir.gc()
				s.gc()
				if left := ofLFS(); len(left) > 0 {
					w.Errorf("%v has outlasted its repository", left)
				}
			})
		})
	}
}

func TestCollectionNamesTheLFSObjectsOfFormat4(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.pointToLFS("unfinished")
		s.pointToLFS("model")
		key := s.uploadAsFormat4("model")
		s.log(wal.Entry{BeginUpload: &wal.BeginUpload{}})
		unfinished := wal.LFSKey{Incarnation: s.state().Incarnation(), OID: oidOf("unfinished"), Stamp: s.state().Position, Format4: true}
		must(bucket.Write(w.Context(), w.bucket, unfinished.String(), []byte("unfinished")))
		s.gcWaivingPointers()
		if v := must(s.Verify(w.Context(), testRepo, nil)); v.LFSObjects != 1 {
			t.Errorf("it has %d objects; want only the one whose upload finished", v.LFSObjects)
		}
		s.loseLFS(key, strings.Replace(key, "/lfs/", "/uploaded/", 1))
		s.wantLostLFS("model")
	})
}

func TestVerifyFindsAnLFSObjectOfFormat4ThatIsLostWithItsNote(t *testing.T) {
	for _, byRepair := range []bool{false, true} {
		inWorld(t, func(w *world) {
			s := w.start()
			s.pointToLFS("model")
			s.pointToLFS("kept")
			s.uploadAsFormat4("kept")
			key := s.uploadAsFormat4("model")
			from := w.backUp()
			s.loseLFS(key, strings.Replace(key, "/lfs/", "/uploaded/", 1))
			s.wantLostLFS("model")
			s.gc()
			s.wantLostLFS("model")
			fork := s.fork(child)
			fork.gc()
			fork.wantLostLFS("model")
			if byRepair {
				s.repair(from)
				s.pointToLFS("never-uploaded")
				s.wantLostLFS("never-uploaded") // A count that matches again is no proof.
				s.gcWaivingPointers()
			} else {
				s.uploadLFS("model")
			}
			s.wantLostLFS("")
			s.gc()
			s.wantLostLFS("")
		})
	}
}

func TestForkThatLostItsHoldAndItsLFSTableStillTakesPushes(t *testing.T) {
	for _, swept := range []bool{false, true} {
		inWorld(t, func(w *world) {
			parent := w.start()
			main := parent.push("main", git.ID{}, adding(blob(1, 10)))
			parent.uploadIntoTable("model")
			parent.gc()
			fork := parent.fork(child)
			restore := fork.backUp()
			fork.destroy()
			if swept {
				parent.uploadIntoTable("later")
			}
			parent.gc()
			restore()
			main = w.start().on(child).push("main", main, adding(blob(2, 10), main))
			parent.destroy()
			w.checkForkWithLFS(child, main, 1)
		})
	}
}

func TestRepairPutsBackOrRebuildsAnLFSTable(t *testing.T) {
	for _, withCopy := range []bool{true, false} {
		inWorld(t, func(w *world) {
			s := w.start()
			main := s.push("main", git.ID{}, adding(blob(1, 10)))
			s.uploadAsFormat4("old")
			s.gc()
			s.uploadIntoTable("model")
			fork := s.fork(child)
			s.uploadLFS("later")
			from := backup{}
			if withCopy {
				from = w.backUp()
			}
			s.loseLFS(s.state().LFS.TableKeys()...)
			s.gc()
			if _, err := fork.Verify(w.Context(), child, nil); !errors.Is(err, jobs.ErrDamaged) || strings.Contains(err.Error(), string(testRepo)) {
				t.Errorf("verify gives %v; want damage, and no ancestor's name", err)
			}
			for _, one := range []*server{s, fork} {
				if done := one.repair(from); len(done.Lost) > 0 {
					t.Errorf("with a copy: %t; the repair gives %+v", withCopy, done)
				}
			}
			w.checkForkWithLFS(testRepo, main, 3)
			w.checkForkWithLFS(child, main, 2)
		})
	}
}

func TestParentIsSoundOnlyIfItsForkHasWhatItLent(t *testing.T) {
	var errParent, errFork error
	inWorld(t, func(w *world) {
		s := w.start()
		s.pointToLFS("model")
		key := s.uploadLFS("model")
		s.fork(child)
		must(0, w.bucket.Delete(w.Context(), key))
		s.uploadLFS("model")
		_, errParent = s.Verify(w.Context(), testRepo, func(string) {})
		_, errFork = s.Verify(w.Context(), child, func(string) {})
		must(s.Repair(w.Context(), testRepo, w.backUp(), w.TempDir(), func(string) {}))
		must(s.Verify(w.Context(), testRepo, nil))
		must(s.Verify(w.Context(), child, nil))
	})
	if !errors.Is(errParent, jobs.ErrDamaged) || !errors.Is(errFork, jobs.ErrDamaged) {
		t.Errorf("the parent gives %v, and the fork %v; want both damaged", errParent, errFork)
	}
}

func TestUploadToAFreeNameStaysHiddenInAForkThatCopiesIt(t *testing.T) {
	for _, forksAgain := range []bool{false, true} {
		inWorld(t, func(w *world) {
			parent, ann := w.start(), wal.UploaderOf("ann")
			key := parent.state().LFSKeyFor(ann, oidOf("private"))
			must(bucket.Write(w.Context(), parent.bucket, key.String(), []byte("private")))
			parent.log(wal.Entry{Actor: "ann", AddLFS: &wal.AddLFS{Key: key, Folder: parent.state().LFSFolder()}})
			main := parent.push("main", git.ID{}, adding(blob(1, 10)))
			parent.pointToLFS("private")
			parent.gc()
			fork := parent.fork(child)
			lost := append(must(bucket.ListAll(w.Context(), parent.bucket, testRepo.DataPrefix()+"pins/")), bucket.Info{Key: testRepo.IndexKey()})
			for _, o := range lost {
				fork.loseLFS(o.Key)
			}
			if fork = w.start().on(child); forksAgain {
				fork = fork.fork(grandchild)
			}
			main = fork.push("main", main, adding(blob(2, 10), main))
			w.checkForkWithLFS(fork.repo, main, 1)
			fork.with(func(_ *propose.Proposer, s *replica.Snapshot) {
				own := must(s.FindLFS(w.Context(), replica.LFSReader{By: ann}, []string{key.OID}))
				others := must(s.FindLFS(w.Context(), replica.LFSReader{By: wal.UploaderOf("bob")}, []string{key.OID}))
				if len(own) == 0 || own[key.OID].Repo == testRepo || len(others) > 0 {
					w.Errorf("Ann finds %v, and Bob %v; want a copy that is hers alone", own, others)
				}
			})
		})
	}
}
