package maintain

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"path"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/git/scratch/scratchtest"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/rescue"
)

// lose deletes the first linked file of a kind.
func (s *server) lose(kind wal.Kind) {
	keys := s.linkedKeys()
	key := keys[slices.IndexFunc(keys, func(key string) bool { return strings.HasSuffix(key, "."+string(kind)) })]
	must(0, s.bucket.Delete(s.Context(), key))
}

// settle logs entries until the index no longer has the bytes of those before them.
func (s *server) settle() {
	index := func() *wal.Index { return must(commit.ReadHead(s.Context(), s.bucket, s.repo, commit.Head{})).Index }
	for at := index().Position; index().Stored() < at; {
		s.log(wal.Entry{Revoke: &wal.Revoke{}})
		synctest.Wait()
	}
}

// loseLastRecord deletes the record of the latest push, which must have been small.
func (s *server) loseLastRecord() {
	s.settle()
	packs := s.state().Packs
	must(0, s.bucket.Delete(s.Context(), packs[len(packs)-1].Link.Key))
}

func (w *world) checkRescued(want map[string]git.ID) {
	w.Helper()
	saved, incomplete := w.rescued()
	if !incomplete {
		w.Error("the rescue reports no loss")
	}
	if !maps.Equal(saved, want) {
		w.Errorf("%d branches were rescued, with main at %v; want %d, with main at %v", len(saved), saved["main"], len(want), want["main"])
	}
}

func TestRescueAfterAGapIsNotMisledByRefusedPushes(t *testing.T) {
	inWorld(t, func(w *world) {
		s, value := w.start(), func(n int) change { return adding(blob(n, 100)) }
		refuse := func(branch string, from git.ID, c change) {
			if s.tryPush(branch, from, c.id, c.objects...) == nil {
				w.Fatal("a push with a wrong old value was accepted")
			}
		}
		first, quiet := s.push("main", git.ID{}, value(1)), s.push("quiet", git.ID{}, value(2))
		main := s.push("main", first, value(3))
		s.loseLastRecord()
		s.log(wal.Entry{Push: &wal.Push{Updates: []wal.Update{{Name: "refs/heads/quiet", Old: hashtest.ID(1)}}}})
		refuse("main", first, value(4))
		last := s.push("main", main, value(5))
		refuse("main", value(9).id, value(6))
		last = s.push("main", last, value(7))
		refuse("main", main, value(8))
		w.checkRescued(map[string]git.ID{"main": last, "quiet": quiet})
	})
}

func TestRescueFindsTheObjectsInTheRecordsOfALostPage(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		main := s.push("main", git.ID{}, adding(blob(0, 100)))
		for i := 1; i < 200; i++ {
			main = s.push("main", main, adding(blob(i, 100), main))
		}
		s.lose(wal.KindPage)
		w.checkRescued(map[string]git.ID{"main": main})
	})
}

func TestRescueWithoutTheManifest(t *testing.T) {
	long(t)
	inWorld(t, func(w *world) {
		s := w.start()
		tips := s.fill()
		checkpoint := func() {
			j := s.newJob(s.repo, 1, nil)
			defer j.Close()
			must(0, j.Checkpoint(w.Context()))
		}
		checkpoint()
		tips["branch8"] = s.push("branch8", tips["branch8"], adding(blob(1000, 100), tips["branch8"]))
		checkpoint()
		for i := range 100 {
			name := fmt.Sprint("later", i)
			tips[name] = s.push(name, git.ID{}, adding(blob(2000+i, 100), tips["branch150"]))
		}
		s.lose(wal.KindManifest)
		w.checkRescued(tips)
	})
}

// Without either, a replay may apply a push that the log refused as late or repeated.
func TestRescueReportsLostVerdictsAndReceipts(t *testing.T) {
	for _, kind := range []wal.Kind{wal.KindMemory, wal.KindReceipts} {
		inWorld(t, func(w *world) {
			s := w.start()
			main := s.push("main", git.ID{}, adding(blob(1, 100)))
			s.log(wal.Entry{Request: wal.Request{ID: wal.RequestID{1}, Key: new(wal.Key)}, Refuse: &wal.Refuse{Answer: []byte("no")}})
			s.gc()
			main = s.push("main", main, adding(blob(2, 100), main))
			s.lose(kind)
			w.checkRescued(map[string]git.ID{"main": main})
		})
	}
}

// The keys of LFS objects have the position at which their repository began.
func TestRescueFindsLFSObjectsWithoutTheFirstRecord(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.push("first", git.ID{}, adding(blob(1, 100)))
		s.loseLastRecord()
		s.pushWithLFS(2)
		space := scratch.NewSpace(w.TempDir(), math.MaxInt64)
		defer space.Close()
		content, err := must(rescue.Read(w.Context(), w.bucket, testRepo, space)).OpenLFS(w.Context(), fmt.Sprintf("%x", sha256.Sum256([]byte("large 2"))))
		if err != nil || string(must(io.ReadAll(content))) != "large 2" {
			w.Errorf("the object was not rescued: %v", err)
		}
	})
}

func TestRescueDoesNotBlameTheBucketForItsOwnDisk(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start().push("main", git.ID{}, adding(blob(1, 2*scratch.HeapBytes)))
		dir := w.TempDir()
		space := scratch.NewSpace(dir, math.MaxInt64)
		defer space.Close()
		remains := must(rescue.Read(w.Context(), w.bucket, testRepo, space))
		if !scratchtest.Replace(w, dir, scratch.HeapBytes, make([]byte, 64)) {
			w.Fatal("the pack is not on the disk")
		}
		if sorted, err := remains.Sort(w.Context(), remains.Position); !errors.Is(err, scratch.ErrDamaged) {
			w.Errorf("the refs are %+v: %v", sorted, err)
		}
	})
}

func TestRescueLosesOnlyWhatADamagedPackHeld(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		main := s.push("main", git.ID{}, adding(blob(0, 100)))
		s.push("side", git.ID{}, adding(blob(1, 100), main))
		link := s.state().Packs[1].Link
		other := s.push("other", git.ID{}, adding(blob(2, 100), main))
		s.settle()
		good, _, err := w.bucket.Get(w.Context(), link.Key, bucket.Absent)
		must(0, err)
		for at := link.Offset; at < link.Offset+link.Size; at += 7 {
			damaged := slices.Clone(good)
			damaged[at] ^= 4
			must(bucket.Write(w.Context(), w.bucket, link.Key, damaged))
			if saved, _ := w.rescued(); saved["main"] != main || saved["other"] != other {
				w.Fatalf("with byte %d of %d damaged, only %v is rescued", at-link.Offset, link.Size, saved)
			}
		}
	})
}

func TestRescueOfAForkFindsItsParentsObjectsWithoutItsFirstRecord(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		main := s.push("main", git.ID{}, adding(blob(0, 100)))
		s.settle()
		fork := s.fork("acme/fork")
		fork.settle()
		first := must(bucket.ListAll(w.Context(), w.bucket, fork.repo.DataPrefix()))
		work := fork.push("work", git.ID{}, adding(blob(1, 100), main))
		fork.settle()
		for _, object := range first {
			must(0, w.bucket.Delete(w.Context(), object.Key))
		}
		if saved, incomplete := w.rescuedOf(fork.repo); saved["work"] != work || !incomplete {
			w.Errorf("rescued %v, with a loss reported: %v; want the fork's own branch", saved, incomplete)
		}
	})
}

// rescued returns the branches that can be rescued, with those that were guessed, and whether any loss was reported.
func (w *world) rescued() (tips map[string]git.ID, incomplete bool) { return w.rescuedOf(testRepo) }

func (w *world) rescuedOf(repo wal.Repo) (tips map[string]git.ID, incomplete bool) {
	sorted, incomplete := w.sortRescued(repo)
	return tipsOfRescued(slices.Concat(sorted.Whole, sorted.Guessed)), incomplete
}

func (w *world) sortRescued(repo wal.Repo) (_ rescue.Sorted, incomplete bool) {
	space := scratch.NewSpace(w.TempDir(), math.MaxInt64)
	defer space.Close()
	remains := must(rescue.Read(w.Context(), w.bucket, repo, space))
	sorted := must(remains.Sort(w.Context(), remains.Position))
	must(0, remains.WritePack(w.Context(), io.Discard, slices.Concat(sorted.Whole, sorted.Guessed, sorted.Unowned)))
	return sorted, len(sorted.Broken)+len(remains.Gaps) > 0
}

func tipsOfRescued(refs []git.Ref) map[string]git.ID {
	tips := map[string]git.ID{}
	for _, ref := range refs {
		tips[path.Base(ref.Name)] = ref.ID
	}
	return tips
}

func TestRescueWithoutTheManifestFindsInheritedLFSObjects(t *testing.T) {
	for _, inherit := range []func(*server, wal.Repo) *server{(*server).fork, (*server).rename} {
		inWorld(t, func(w *world) {
			first := w.start().on(child)
			first.pointToLFS("model")
			first.uploadLFS("model")
			heir := inherit(first, testRepo)
			first.pointToLFS("later")
			first.uploadLFS("later")
			heir.rescueWithoutManifest()
			space := scratch.NewSpace(w.TempDir(), math.MaxInt64)
			defer space.Close()
			remains := must(rescue.Read(w.Context(), w.bucket, testRepo, space))
			if content, err := remains.OpenLFS(w.Context(), oidOf("model")); err != nil || string(must(io.ReadAll(content))) != "model" {
				w.Errorf("the object was not rescued: %v", err)
			}
			if _, err := remains.OpenLFS(w.Context(), oidOf("later")); !errors.Is(err, bucket.ErrNotFound) {
				w.Errorf("an object that it never inherited gives %v", err)
			}
		})
	}
}
