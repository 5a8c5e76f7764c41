package maintain

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/catalog"
	"kedge.dev/kedge/internal/log/wal"
)

const lfsSecret = "the passwords of all our users"

// pointerBlob has Git LFS's own bytes if its lines end in "\n".
func pointerBlob(content, newline string) object {
	text := fmt.Sprintf("version https://git-lfs.github.com/spec/v1\noid sha256:%s\nsize %d\n", oidOf(content), len(content))
	return object{kind: git.TypeBlob, body: []byte(strings.ReplaceAll(text, "\n", newline))}
}

// leakLFS uploads lfsSecret, and returns the id of a pointer to it that no ref reaches any more.
func (s *server) leakLFS(upload func(*server, string) string) git.ID {
	upload(s, lfsSecret)
	pointer := pointerBlob(lfsSecret, "\n")
	s.delete("leak", s.push("leak", git.ID{}, adding(pointer)))
	return pointer.id()
}

func purgeOf(objects ...git.ID) PurgeRequest {
	return PurgeRequest{Objects: objects, Repos: []string{"*"}}
}

func (w *world) storesLFS(content string) bool {
	for _, o := range must(bucket.ListAll(w.Context(), w.bucket, "")) {
		if data, _, _ := w.bucket.Get(w.Context(), o.Key, bucket.Absent); string(data) == content {
			return true
		}
	}
	return false
}

// wantLFS checks that some repositories are sound, and whether they give an object out.
func (s *server) wantLFS(content string, want bool, repos ...wal.Repo) {
	s.Helper()
	for _, repo := range repos {
		key, found := must(catalog.Find(s.Context(), s.bucket, s.on(repo).state().Lineage(), []string{oidOf(content)}))[oidOf(content)]
		if found != want || (found && bucket.Look(s.Context(), s.bucket, key.String()) != nil) {
			s.Errorf("%s names %q: %t; want it to have that: %t", repo, content, found, want)
		}
		if _, err := s.Verify(s.Context(), repo, func(string) {}); err != nil {
			s.Error(err)
		}
	}
}

func TestPurgeTakesTheLFSObjectOfAPointer(t *testing.T) {
	for _, collected := range []bool{false, true} {
		withEachUpload(t, func(w *world, upload func(*server, string) string) {
			s := w.start()
			s.push("main", git.ID{}, adding(blob(1, 100)))
			upload(s, "kept")
			s.pointToLFS("kept")
			pointer := s.leakLFS(upload)
			if collected {
				s.gc()
				w.outliveRetention()
				s.gc()
			}
			if s.stores(pointer) == collected {
				w.Fatalf("the pointer is stored: %t", collected)
			}
			s.fork(child).fork(grandchild).uploadLFS(lfsSecret)
			if report := s.purgeWholly(purgeOf(pointer)); len(report.Absent) > 0 || w.storesLFS(lfsSecret) {
				w.Errorf("the object is still stored, or the report is wrong: %+v", report)
			}
			s.on(child).fork("cat/app").gc()
			s.wantLFS(lfsSecret, false, testRepo, child, grandchild, "cat/app")
			s.wantLFS("kept", true, testRepo, child, grandchild, "cat/app")
			state := s.on("cat/app").state()
			if code := s.on("cat/app").log(wal.Entry{AddLFS: &wal.AddLFS{Key: state.NewLFSKey(oidOf(lfsSecret)), Folder: state.LFSFolder()}}); code == wal.Accepted {
				w.Error("a later fork takes the object again")
			}
		})
	}
}

func TestPurgeTakesAnLFSObjectFromADeletedRepositoryAndAnOldName(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.push("main", git.ID{}, adding(blob(1, 100)))
		s.uploadLFS("kept")
		s.uploadLFS(lfsSecret)
		fork := s.fork(child)
		fork.uploadLFS(lfsSecret)
		fork.log(wal.Entry{Delete: &wal.Delete{}})
		s.log(wal.Entry{Delete: &wal.Delete{}})
		must(0, s.undelete(s.state().Log.Deleted, "acme/renamed"))
		s.on("acme/renamed").purgeWholly(purgeOf(pointerBlob(lfsSecret, "\n").id()))
		if w.storesLFS(lfsSecret) {
			w.Error("the object is still stored")
		}
		must(0, fork.undelete(fork.state().Log.Deleted, child))
		s.wantLFS(lfsSecret, false, "acme/renamed", child)
		s.wantLFS("kept", true, "acme/renamed", child)
	})
}

func TestPurgeSparesAnLFSObjectThatAnotherPointerNames(t *testing.T) {
	for _, retained := range []bool{false, true} {
		inWorld(t, func(w *world) {
			s := w.start()
			s.push("main", git.ID{}, adding(blob(1, 100)))
			pointer, other := s.leakLFS((*server).uploadLFS), pointerBlob(lfsSecret, "\r\n")
			fork := s.fork(child)
			tip := fork.push("other", git.ID{}, adding(other))
			if retained {
				fork.delete("other", tip)
			}
			if report := must(s.tryPurge(w.Context(), purgeOf(pointer))); !strings.Contains(fmt.Sprint(report.Unreached), other.id().String()) {
				w.Errorf("got %+v; want the other pointer named", report)
			}
			time.Sleep(time.Minute)
			s.wantLFS(lfsSecret, false, testRepo)
			s.wantLFS(lfsSecret, true, child)
			if !retained {
				fork.delete("other", tip)
			}
			s.purgeWholly(purgeOf(other.id()))
			if w.storesLFS(lfsSecret) {
				w.Error("the object is still stored after the advice was followed")
			}
		})
	}
}

func TestPurgeOfAForkSparesTheLFSObjectOfItsParentAndSiblings(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.push("main", git.ID{}, adding(blob(1, 100)))
		s.uploadLFS(lfsSecret)
		fork, sibling, request := s.fork(child), s.fork("cat/app"), purgeOf(pointerBlob(lfsSecret, "\n").id())
		for _, keeper := range []*server{s, sibling} {
			if report := must(fork.tryPurge(w.Context(), request)); !strings.Contains(fmt.Sprint(report.Unreached), string(keeper.repo)) {
				w.Errorf("got %+v; want %s named", report, keeper.repo)
			}
			s.wantLFS(lfsSecret, false, child)
			s.wantLFS(lfsSecret, true, keeper.repo, sibling.repo)
			if keeper == s {
				s.destroy()
			}
		}
		sibling.purgeWholly(request)
		if w.storesLFS(lfsSecret) {
			w.Error("the object is still stored, though no repository gives it out")
		}
	})
}

func TestPurgeOfAnUnusualPointerCanBeKilledAtEveryStep(t *testing.T) {
	long(t)
	for n, finished := 0, false; !finished; n++ {
		inWorld(t, func(w *world) {
			s, pointer := w.start(), pointerBlob(lfsSecret, "\r\n")
			s.uploadLFS(lfsSecret)
			s.delete("leak", s.push("leak", git.ID{}, adding(pointer)))
			s.push("main", git.ID{}, adding(blob(1, 100)))
			s.fork(child)
			killed := w.start()
			ctx := killed.killAt(n)
			_, _ = killed.tryPurge(ctx, purgeOf(pointer.id()))
			finished = ctx.Err() == nil
			s.purgeWholly(purgeOf(pointer.id()))
			if w.storesLFS(lfsSecret) {
				w.Fatalf("after a kill at write %d and another purge, the object is still stored", n)
			}
			s.wantLFS(lfsSecret, false, testRepo, child)
		})
	}
}

func TestPointerThatIsPushedDuringAPurgeKeepsItsLFSObject(t *testing.T) {
	long(t)
	for n, reached := 0, true; reached; n++ {
		inWorld(t, func(w *world) {
			s, other := w.start(), w.start()
			s.push("main", git.ID{}, adding(blob(1, 100)))
			pointer, wasServed := s.leakLFS((*server).uploadLFS), false
			paused := s.pauseAt(n, swapsIndexOf(testRepo), func() {
				wasServed = !other.state().LFS.HasPurged(oidOf(lfsSecret))
				other.push("other", git.ID{}, adding(pointerBlob(lfsSecret, "\r\n")))
			})
			must(s.tryPurge(w.Context(), purgeOf(pointer)))
			if reached = paused(); wasServed {
				time.Sleep(time.Minute)
				s.wantLFS(lfsSecret, true, testRepo)
			}
		})
	}
}

func TestPurgeTakesAnLFSObjectThatArrivesBeforeItsBan(t *testing.T) {
	inWorld(t, func(w *world) {
		s, other := w.start(), w.start()
		s.push("main", git.ID{}, adding(blob(1, 100)))
		var listed, uploaded atomic.Bool
		s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			err := apply()
			if call.Op == buckettest.List && strings.Contains(call.Key, "/lfs/") && !listed.Swap(true) {
				other.uploadLFS(lfsSecret)
				uploaded.Store(true)
			}
			return err
		})
		s.purgeWholly(purgeOf(pointerBlob(lfsSecret, "\n").id()))
		if !uploaded.Load() || w.storesLFS(lfsSecret) {
			w.Errorf("the object is still stored, or was not uploaded: %t", uploaded.Load())
		}
		s.wantLFS(lfsSecret, false, testRepo)
	})
}
