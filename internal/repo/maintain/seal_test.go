package maintain

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/pktline"
	"kedge.dev/kedge/internal/git/prune"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/derive"
	"kedge.dev/kedge/internal/repo/jobs"
	"kedge.dev/kedge/internal/repo/push"
)

// testSegmentBytes is about two of the first commit of a sealedRepo.
const testSegmentBytes = 768 << 10

// A sealedRepo is one whose server makes small segments. Its first commit has been pushed.
type sealedRepo struct {
	*server
	main checkout
	// stock has nothing, and scratch is for what it is sent.
	stock   *gittest.Repo
	scratch string
}

func withSegments(t *testing.T, story func(*world, *sealedRepo)) {
	t.Helper()
	stock := gittest.New(t)
	inWorld(t, func(w *world) { story(w, w.newSealedRepo(stock)) })
}

func (w *world) newSealedRepo(stock *gittest.Repo) *sealedRepo {
	r := &sealedRepo{server: w.startSealing(), stock: stock, scratch: filepath.Join(w.TempDir(), "objects")}
	for folder := range r.main.folders {
		for file := range r.main.folders[folder] {
			r.main.set(folder, file, blob(folder*100+file, 400))
		}
	}
	r.main.commit()
	r.push("main", git.ID{}, r.main.send())
	return r
}

func (w *world) startSealing() *server {
	s := w.start()
	s.config.SegmentBytes = testSegmentBytes
	return s
}

func (s *server) seal() {
	s.Helper()
	s.fold()
	s.runJob(func(ctx context.Context, j *job) error { return j.seal(ctx) })
}

func (r *sealedRepo) grow(seed, commits int) {
	r.Helper()
	from := r.main.id
	r.main.grow(seed, commits)
	r.push("main", from, r.main.send())
}

// growSealed adds enough for a segment, and makes that.
func (r *sealedRepo) growSealed(seed, commits int) {
	r.Helper()
	r.grow(seed, commits)
	r.seal()
	r.wantSealedAt(r.main.id)
}

func (s *server) wantSealedAt(tip git.ID) {
	s.Helper()
	if got := wal.LastSealed(s.state().Segments()).Tip; got != tip {
		s.Fatalf("the segments end at %v, want %v", got, tip)
	}
}

// withLongHistory has full segments, short ones, large blobs and a few commits that are not sealed. It returns each value of main.
func (r *sealedRepo) withLongHistory() (values []checkout) {
	for round := range 6 {
		r.main.set(3, round, blob(5000+round, 300<<10))
		for file := range 20 {
			r.main.set(4, file, blob(6000+20*round+file, 10<<10))
		}
		r.growSealed(1+20*round, 20)
		values = append(values, r.main)
	}
	r.main.set(1, 1, values[0].folders[1][1]) // A segment has this already.
	r.grow(200, 2)
	segments := r.state().Segments()
	if len(segments) < 3 || !segments[0].Full || segments[len(segments)-1].Full {
		r.Fatalf("the segments are %+v, want at least three, from full to short", segments)
	}
	return append(values, r.main)
}

// reach returns the type of each object that some reach.
func (s *server) reach(ids ...git.ID) map[git.ID]git.Type {
	reached := map[git.ID]git.Type{}
	s.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
		var visit func(git.ID) error
		visit = func(id git.ID) error {
			if reached[id] != 0 {
				return nil
			}
			kind, body, err := snap.Objects(s.Context()).Read(id)
			reached[id] = kind
			return errors.Join(err, prune.Links(hashtest.Hash, kind, nil, body, visit))
		}
		for _, id := range ids {
			must(0, visit(id))
		}
	})
	return reached
}

// packIn returns the pack of an answer, and how many objects it says that it has.
func packIn(answer []byte) (data []byte, objects int) {
	_, rest, _ := bytes.Cut(answer, []byte("packfile\n"))
	for lines := pktline.NewReader(bytes.NewReader(rest)); ; {
		_, line, err := lines.Next()
		if errors.Is(err, io.EOF) {
			return data, int(binary.BigEndian.Uint32(data[8:]))
		}
		if len(must(line, err)) > 0 && line[0] == byte(pktline.BandData) {
			data = append(data, line[1:]...)
		}
	}
}

func wanting(ids ...git.ID) (lines []string) {
	for _, id := range ids {
		lines = append(lines, "want "+id.String())
	}
	return lines
}

// fetchCold asks a new server.
func (r *sealedRepo) fetchCold(lines ...string) []byte {
	s := r.start().on(r.repo)
	defer s.shutDown()
	return must(s.fetch(lines))
}

// checkClone has Git check a clone, which must have exactly what its commits reach. Git refuses an object that comes twice.
func (r *sealedRepo) checkClone(wants ...git.ID) {
	r.Helper()
	answer := r.fetchCold(wanting(wants...)...)
	r.stock.Env = nil
	if err := accept(r.stock, r.scratch, answer, wants[0]); err != nil {
		r.Fatal(err)
	}
	if _, sent := packIn(answer); sent != len(r.reach(wants...)) {
		r.Fatalf("the clone has %d objects, and its commits reach %d", sent, len(r.reach(wants...)))
	}
}

// objectsIn has Git list the objects of a pack that needs no other.
func objectsIn(t testing.TB, data []byte) map[git.ID]git.Type {
	client, found := gittest.New(t), map[git.ID]git.Type{}
	must(client.Try(data, "index-pack", "--stdin"))
	for line := range bytes.Lines(must(client.Try(nil, "cat-file", "--batch-all-objects", "--batch-check"))) {
		fields := bytes.Fields(line)
		found[must(git.ParseID(fields[0]))] = git.Type(slices.Index([]string{"", "commit", "tree", "blob", "tag"}, string(fields[1])))
	}
	return found
}

func TestCloneFromSegmentsHasExactlyWhatItsCommitsReach(t *testing.T) {
	withSegments(t, func(w *world, r *sealedRepo) {
		values := r.withLongHistory()
		for _, value := range values {
			r.checkClone(value.id)
		}
		side := values[1]
		side.set(5, 5, r.main.folders[3][5]) // Only a later segment has this.
		side.grow(300, 2)
		r.push("side", git.ID{}, side.send())
		r.checkClone(side.id)
		r.checkClone(r.main.id, side.id, values[2].id, r.main.trees[2].id(), r.main.folders[7][7].id())
		w.check(r.main.id, side.id)
	})
}

func TestFilteredCloneFromSegmentsHasExactlyWhatPasses(t *testing.T) {
	withSegments(t, func(_ *world, r *sealedRepo) {
		r.withLongHistory()
		named := r.main.folders[7][7].id()
		for filter, last := range map[string]git.Type{"blob:none": git.TypeTree, "tree:0": git.TypeCommit} {
			want := r.reach(r.main.id)
			maps.DeleteFunc(want, func(id git.ID, kind git.Type) bool { return kind > last && id != named })
			data, count := packIn(r.fetchCold(append(wanting(r.main.id, named), "filter "+filter)...))
			if got := objectsIn(t, data); count != len(want) || !maps.Equal(got, want) {
				t.Errorf("with %s the clone has %d entries and %d objects, want the %d that pass", filter, count, len(got), len(want))
			}
		}
	})
}

func TestFarFetchFromSegmentsHasWhatTheClientLacks(t *testing.T) {
	withSegments(t, func(_ *world, r *sealedRepo) {
		clients := []git.ID{r.main.id}
		for round := range 8 { // Most of these commits come to lie inside a segment, between its large blobs.
			r.main.set(3, round, blob(5000+round, 300<<10))
			r.main.set(3, 20+round, r.main.folders[3][round].edited("more"))
			r.grow(1+30*round, 5)
			side := r.main
			side.grow(2000+round, 2)
			clients = append(clients, r.main.id, r.push(fmt.Sprint("side", round), git.ID{}, side.send()))
			for file := range 20 {
				r.main.set(4, file, blob(6000+20*round+file, 10<<10))
			}
			r.main.set(3, 10+round, blob(5100+round, 300<<10))
			r.growSealed(6+30*round, 20)
		}
		clients = append(clients, r.state().Segments()[0].Tip)
		r.grow(400, 2)
		wanted := r.reach(r.main.id)
		for _, had := range clients {
			r.stock = gittest.New(t)
			data, _ := packIn(must(r.fetch(wanting(had))))
			must(r.stock.Try(data, "index-pack", "--stdin"))
			lacking, has := maps.Clone(wanted), r.reach(had)
			maps.DeleteFunc(lacking, func(id git.ID, _ git.Type) bool { return has[id] != 0 })
			lines := []string{"want " + r.main.id.String(), "have " + had.String()}
			answer := must(r.fetch(lines))
			must(0, accept(r.stock, r.scratch, answer, r.main.id))
			_, sent := packIn(answer)
			_, blobless := packIn(must(r.fetch(append(lines, "filter blob:none"))))
			all := len(lacking)
			maps.DeleteFunc(lacking, func(_ git.ID, kind git.Type) bool { return kind == git.TypeBlob })
			if sent != all || blobless != len(lacking) {
				t.Errorf("%d objects were sent, and %d with no blob; the client lacks %d and %d", sent, blobless, all, len(lacking))
			}
		}
	})
}

func TestFarFetchReadsNoSegmentThatTheClientHas(t *testing.T) {
	withSegments(t, func(w *world, r *sealedRepo) {
		r.withLongHistory()
		had, before := r.main.id, r.state()
		r.grow(300, 300)
		for file := range 40 {
			r.main.set(4, file, blob(7000+file, 20<<10))
		}
		r.growSealed(600, 1)
		s := w.start()
		s.with(func(_ *propose.Proposer, snap *replica.Snapshot) { must(snap.Files(w.Context(), snap.Packs)) })
		reads := s.countReads()
		must(s.fetch([]string{"want " + r.main.id.String(), "have " + had.String()}))
		for _, p := range before.Packs[:before.Segments()[0].End] {
			if n := reads()[p.Link.Key]; n > 1 {
				t.Errorf("%s was read %d times, want at most once for a lookup that its filter lets through", p.Link.Key, n)
			}
		}
	})
}

// countReads counts the calls that a server makes from now on, by key.
func (s *server) countReads() (reads func() map[string]int) {
	var mu sync.Mutex
	counts := map[string]int{}
	s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
		mu.Lock()
		counts[call.Key]++
		mu.Unlock()
		return apply()
	})
	return func() map[string]int {
		mu.Lock()
		defer mu.Unlock()
		return maps.Clone(counts)
	}
}

func TestCloneFromSegmentsKeepsNoLargeBlobAndABloblessOneReadsNone(t *testing.T) {
	withSegments(t, func(w *world, r *sealedRepo) {
		r.main.set(3, 3, blob(1, 3<<20))
		r.growSealed(1, 20)
		large := r.state().Packs[0]
		s := w.start()
		reads := s.countReads()
		must(s.fetch(append(wanting(r.main.id), "filter blob:none")))
		if n := reads()[large.Link.Key]; !large.LargeBlobs || n > 1 {
			t.Errorf("a blobless clone has read the pack of large blobs %d times, want only its tail", n)
		}
		must(s.fetch(wanting(r.main.id)))
		once := reads()[large.Link.Key]
		must(s.fetch(wanting(r.main.id)))
		if reads()[large.Link.Key] == once {
			t.Error("a clone has filled the cache with a large blob")
		}
	})
}

func TestSegmentsAreTheOnlyCopy(t *testing.T) {
	withSegments(t, func(w *world, r *sealedRepo) {
		tips := []git.ID{{}}
		for round := range 5 {
			tips[0] = r.push(fmt.Sprint("side", round), git.ID{}, chain(r.main.id, 10, 4<<10))
			r.main.set(3, round, blob(5000+round, 300<<10))
			r.grow(1+30*round, 30)
			tips = append(tips, tips[0])
			if round%2 == 0 {
				r.fold()
			}
		}
		r.seal()
		r.wantSealedAt(r.main.id)
		r.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
			if stored, want := jobs.CountObjects(must(snap.Files(w.Context(), snap.Packs))), len(r.reach(append(tips, r.main.id)...)); stored != want {
				t.Errorf("the packs have %d forms of %d objects", stored, want)
			}
		})
		w.check(append(tips, r.main.id)...)
	})
}

func TestSealMovesAPackOfLargeBlobsUnread(t *testing.T) {
	withSegments(t, func(w *world, r *sealedRepo) {
		r.main.set(3, 3, blob(1, 2<<20))
		r.grow(1, 20)
		r.foldApart()
		large, s := r.state().Packs[0], w.startSealing()
		reads := s.countReads()
		s.seal()
		s.wantSealedAt(r.main.id)
		if moved := s.state().Packs[0]; moved.Link.Key != large.Link.Key || reads()[large.Link.Key] > 1 {
			t.Errorf("the segment begins with %s, and %s was read %d times; want it moved, and only its tail read", moved.Link.Key, large.Link.Key, reads()[large.Link.Key])
		}
		r.checkClone(r.main.id)
	})
}

func TestFullSegmentHasItsBasesAndIsNeverWrittenAgain(t *testing.T) {
	withSegments(t, func(w *world, r *sealedRepo) {
		r.withLongHistory()
		var full []*wal.Pack
		r.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
			for _, s := range snap.State.Segments() {
				if files := must(snap.Files(w.Context(), snap.Packs[s.Start:s.End])); s.Full {
					alone := pack.NewSet(nil, files[:len(files)-1]...)
					must(0, alone.Verify(w.Context(), alone, files[len(files)-1], nil))
					full = snap.Packs[:s.End]
				}
			}
		})
		for round := range 40 {
			r.growSealed(1000+16*round, 16)
		}
		w.outliveRetention()
		r.gc()
		state := r.state()
		short := slices.DeleteFunc(state.Segments(), func(s wal.Sealed) bool { return s.Full })
		if !slices.Equal(wal.PackNames(state.Packs[:len(full)]), wal.PackNames(full)) || len(short) > 6 {
			t.Errorf("a full segment has been replaced, or %d short ones are left after 40", len(short))
		}
		r.checkClone(r.main.id)
	})
}

func TestNoSegmentIsMadeUnlessItIsDue(t *testing.T) {
	stock := gittest.New(t)
	for name, c := range map[string]struct {
		format wal.Format
		story  func(*sealedRepo)
	}{
		"a small repository": {wal.NewestFormat, func(r *sealedRepo) { r.config.SegmentBytes = wal.FullSegmentBytes; r.grow(1, 40) }},
		"level 8":            {wal.Format8, func(r *sealedRepo) { r.grow(1, 40) }},
		"a few commits":      {wal.NewestFormat, func(r *sealedRepo) { r.growSealed(1, 40); r.grow(41, 3) }},
	} {
		inWorldAt(t, c.format, func(w *world) {
			r := w.newSealedRepo(stock)
			c.story(r)
			r.fold()
			before, reads := r.state(), r.countReads()
			r.runJob(func(ctx context.Context, j *job) error { return j.seal(ctx) })
			if made := len(reads()); r.state().Position != before.Position || (before.SealedPacks() == 0 && made > 0) {
				t.Errorf("for %s it has logged an entry, or has used %d keys", name, made)
			}
		})
	}
}

func TestImportIsSealedBeforeItsBranchArrives(t *testing.T) {
	withSegments(t, func(w *world, r *sealedRepo) {
		imported := r.on("acme/imported")
		var c checkout
		for folder := range c.folders {
			for file := range c.folders[folder] {
				c.set(folder, file, blob(folder*100+file, 600))
			}
		}
		c.commit()
		target := imported.replicas.Open(imported.repo)
		defer target.Close()
		must(push.Do(w.Context(), target, push.Request{
			Actor: "tester", Updates: []wal.Update{{Name: wal.ImportRef, New: c.id}}, Pack: bytes.NewReader(packOf(c.send().objects)),
		}))
		imported.seal()
		imported.wantSealedAt(c.id)
	})
}

func TestForcePushLeavesSegmentsBehindToBeCollected(t *testing.T) {
	for name, rewrite := range map[string]func(r *sealedRepo, abandoned git.ID){
		"force-push": func(r *sealedRepo, abandoned git.ID) { r.push("main", abandoned, r.main.send()) },
		"another default branch": func(r *sealedRepo, abandoned git.ID) {
			r.push("next", git.ID{}, r.main.send())
			r.log(wal.Entry{Configure: &wal.Configure{Settings: wal.Settings{Revision: r.state().Settings.Revision, DefaultBranch: "refs/heads/next"}}})
			r.delete("main", abandoned)
		},
	} {
		t.Run(name, func(t *testing.T) {
			withSegments(t, func(w *world, r *sealedRepo) {
				values := r.withLongHistory()
				abandoned, first := r.main, r.state().Packs[0]
				r.main = values[2]
				r.main.grow(600, 20)
				rewrite(r, abandoned.id)
				r.checkClone(r.main.id)
				r.seal()
				r.wantSealedAt(r.main.id)
				r.checkClone(r.main.id)
				r.checkClone(abandoned.id)
				w.outliveRetention()
				r.gc()
				r.wantSealedAt(r.main.id)
				if keys := w.keysWithPartOf(abandoned.folders[3][4]); len(keys) > 0 || r.state().Packs[0].Link.Key != first.Link.Key {
					t.Errorf("what was abandoned is still in %v, or the first segment has been written again", keys)
				}
				r.checkClone(r.main.id)
				w.check(r.main.id)
			})
		})
	}
}

func TestPurgeTakesASecretOutOfTheSegmentsOfAForkToo(t *testing.T) {
	for _, secretBytes := range []int{100, 300 << 10} {
		withSegments(t, func(w *world, r *sealedRepo) {
			r.growSealed(1, 20)
			clean, secret := r.main, blob(77777, secretBytes)
			r.main.set(2, 2, secret)
			r.withLongHistory()
			leaked := r.main.id
			fork := r.fork(child)
			r.main = clean
			r.main.grow(600, 20)
			rewritten := r.main.send()
			r.push("main", leaked, rewritten)
			fork.push("main", leaked, rewritten)
			r.purgeWholly(PurgeRequest{Objects: []git.ID{secret.id()}, Repos: []string{"*"}})
			if keys := w.keysWithPartOf(secret); len(keys) > 0 {
				t.Errorf("the secret is still in %v", keys)
			}
			r.seal()
			r.wantSealedAt(r.main.id)
			r.checkClone(r.main.id)
			w.checkFork(child, r.main.id)
			w.check(r.main.id)
		})
	}
}

func TestSlowSealBringsNothingBack(t *testing.T) {
	stock := gittest.New(t)
	for name, remove := range map[string]func(*sealedRepo, object){
		"purge": func(r *sealedRepo, secret object) {
			must(r.tryPurge(r.Context(), PurgeRequest{Objects: []git.ID{secret.id()}, Repos: []string{"*"}}))
		},
		"collection": func(r *sealedRepo, _ object) {
			r.log(wal.Entry{Condemn: &wal.Condemn{Expire: r.state().Position}})
			r.gc()
		},
	} {
		t.Run(name, func(t *testing.T) {
			atEveryStep(t, func(w *world, n int) bool {
				r := w.newSealedRepo(stock)
				r.config.SegmentBytes = wal.FullSegmentBytes // It only collects.
				clean, secret := r.main, blob(77777, 100)
				r.main.set(2, 2, secret)
				r.grow(1, 20)
				r.fold()
				slow := w.startSealing()
				reached := slow.pauseAt(n, isWrite, func() {
					r.push("main", r.main.id, change{id: clean.id})
					remove(r, secret)
				})
				j := slow.newJob(testRepo, 1, nil)
				defer j.Close()
				_ = j.seal(w.Context()) // It may be overtaken.
				if !reached() {
					return false
				}
				if r.stores(secret.id()) {
					w.Errorf("the secret is back, after a pause at write %d", n)
				}
				w.check(clean.id)
				return true
			})
		})
	}
}

func TestSealIsKilledAtEveryWrite(t *testing.T) {
	stock := gittest.New(t)
	atEveryStep(t, func(w *world, n int) bool {
		r := w.newSealedRepo(stock)
		r.growSealed(1, 16)
		side := r.push("side", git.ID{}, chain(r.main.id, 10, 4<<10))
		r.main.set(3, 3, blob(1, 300<<10))
		r.grow(17, 16)
		r.fold()
		doomed := w.startSealing()
		j := doomed.newJob(testRepo, 1, nil)
		defer j.Close()
		killed := j.seal(doomed.killAt(n)) != nil
		w.check(r.main.id, side)
		r.seal()
		r.wantSealedAt(r.main.id)
		r.checkClone(r.main.id, side)
		return killed
	})
}

func TestCloneHasSealingFinishedThatWasCutOff(t *testing.T) {
	withSegments(t, func(w *world, r *sealedRepo) {
		r.growSealed(1, 16)
		r.grow(17, 300)
		r.fold()
		s := w.startTending()
		s.config.SegmentBytes = testSegmentBytes
		must(s.fetch(wanting(r.main.id)))
		time.Sleep(5 * time.Minute)
		r.wantSealedAt(r.main.id)
	})
}

func TestForkAndUndeleteKeepTheSegments(t *testing.T) {
	withSegments(t, func(w *world, r *sealedRepo) {
		r.withLongHistory()
		parent, original := *r, r.state()
		r.server = r.fork(child)
		r.growSealed(300, 20)
		if got := r.state().Packs[:original.SealedPacks()]; !slices.Equal(wal.PackNames(got), wal.PackNames(original.Packs[:original.SealedPacks()])) {
			t.Error("the fork has copied a segment of its parent")
		}
		deleted := parent.deleteAndReuse()
		must(0, parent.undelete(deleted, grandchild))
		w.outliveDeletion()
		parent.gc()
		r.checkClone(r.main.id)
		w.checkFork(child, r.main.id)
		parent.server = parent.on(grandchild)
		parent.wantSealedAt(wal.LastSealed(original.Segments()).Tip)
		parent.checkClone(parent.main.id)
	})
}

func TestForkDoesNotSealTheHistoryThatItBorrows(t *testing.T) {
	withSegments(t, func(_ *world, r *sealedRepo) {
		r.grow(1, 20)
		r.fold()
		r.server = r.fork(child)
		r.grow(21, 20)
		r.seal()
		r.wantSealedAt(git.ID{})
	})
}

func TestLostSegmentFailsACloneUntilItIsRepaired(t *testing.T) {
	for name, spoil := range map[string]func([]byte) []byte{
		"damaged":   func(d []byte) []byte { d[len(d)/2] ^= 1; return d },
		"cut short": func(d []byte) []byte { return d[:len(d)/2] },
	} {
		t.Run(name, func(t *testing.T) {
			withSegments(t, func(w *world, r *sealedRepo) {
				r.withLongHistory()
				state, from := r.state(), w.backUp()
				link := state.Packs[state.Segments()[0].End-1].Link
				must(bucket.Write(w.Context(), w.bucket, link.Key, spoil(bytes.Clone(must(bucket.Read(w.Context(), w.bucket, link))))))
				if _, err := w.start().fetch(wanting(r.main.id)); err == nil {
					t.Error("a clone has succeeded")
				}
				w.start().repair(from)
				r.checkClone(r.main.id)
				w.check(r.main.id)
			})
		})
	}
}

func TestCloneBeginsAgainIfItsSegmentsAreSweptBeforeItsFirstByte(t *testing.T) {
	withSegments(t, func(w *world, r *sealedRepo) {
		r.growSealed(1, 16)
		want, s := r.main.id, w.start()
		var swept atomic.Bool
		reached := s.pauseAt(0, func(c buckettest.Call) bool { return wal.KindOf(c.Key) == wal.KindPack }, func() {
			was := r.state().Packs[0].Link
			for file := range 40 {
				r.main.set(4, file, blob(6000+file, 10<<10))
			}
			r.growSealed(17, 16)
			swept.Store(r.state().Packs[0].Link.Key != was.Key)
			must(0, w.bucket.Delete(w.Context(), was.Key))
		})
		answer := must(s.fetch(wanting(want)))
		if err := accept(r.stock, r.scratch, answer, want); err != nil || !reached() || !swept.Load() {
			t.Errorf("the clone gave %v, or the segment was not replaced under it", err)
		}
	})
}

func TestVerifyFindsASegmentThatIsNotAsRecorded(t *testing.T) {
	for name, spoil := range map[string]func(s *wal.Sealing, earlier git.ID){
		"tip":   func(s *wal.Sealing, earlier git.ID) { s.Tip, s.Level = earlier, 1 },
		"level": func(s *wal.Sealing, _ git.ID) { s.Level++ },
		"count": func(s *wal.Sealing, _ git.ID) { s.Commits.Objects++ },
		"cut":   func(s *wal.Sealing, _ git.ID) { s.Trees.Offset++ },
	} {
		withSegments(t, func(w *world, r *sealedRepo) {
			earlier := r.main.id
			r.growSealed(1, 16)
			wrong := *r.state().Packs[0]
			wrong.Sealing = new(*wrong.Sealing)
			spoil(wrong.Sealing, earlier)
			r.log(wal.Entry{Repack: &wal.Repack{Inputs: []string{wrong.Link.Name()}, Outputs: []*wal.Pack{&wrong}}})
			if _, err := r.Verify(w.Context(), testRepo, func(string) {}); !errors.Is(err, jobs.ErrDamaged) {
				t.Errorf("with a wrong %s verify gave %v", name, err)
			}
		})
	}
}

func TestTrunkOfAnEarlierReleaseIsDropped(t *testing.T) {
	withSegments(t, func(w *world, r *sealedRepo) {
		r.runJob(func(ctx context.Context, j *job) error {
			return derive.Publish(ctx, j.Job, r.state(), nil, wal.Derived{Kind: wal.KindTrunk}, scratch.SpoolOf([]byte("a trunk")))
		})
		w.check(r.main.id)
		r.runJob(func(ctx context.Context, j *job) error { return derive.SnapshotPack(ctx, j.Job, true) })
		if left := r.state().DerivedOf(wal.KindTrunk); len(left) > 0 {
			t.Errorf("%v is left", left)
		}
	})
}

// merge makes the next commit a merge of another checkout, and takes one folder from that.
func (c *checkout) merge(other checkout, folder int) {
	first := c.id
	c.folders[folder], c.trees[folder] = other.folders[folder], other.trees[folder]
	c.commit()
	made := &c.unsent[len(c.unsent)-1]
	made.body = bytes.Replace(made.body, []byte("\nauthor"), fmt.Appendf(nil, "\nparent %v\nauthor", other.id), 1)
	if c.id = made.id(); first == other.id {
		panic("a merge of a commit with itself")
	}
}

func TestSegmentsStayExactInARandomHistory(t *testing.T) {
	long(t)
	for seed := range uint64(3) {
		withSegments(t, func(w *world, r *sealedRepo) {
			random := rand.New(rand.NewPCG(seed, 1))
			values, sides := []checkout{r.main}, []checkout{}
			for step := range 60 {
				from, fresh := r.main.id, 100*step+1
				switch choice := random.IntN(10); {
				case choice < 2:
					side := values[random.IntN(len(values))]
					side.set(3, step%48, blob(fresh, 1+random.IntN(400<<10)))
					side.grow(fresh, 1+random.IntN(5))
					r.push(fmt.Sprint("side", step), git.ID{}, side.send())
					sides = append(sides, side)
				case choice < 4 && len(sides) > 0:
					r.main.merge(sides[random.IntN(len(sides))], 3)
				case choice == 4:
					values = values[:1+random.IntN(len(values))]
					r.main = values[len(values)-1]
				case choice == 5:
					w.outliveRetention()
					r.gc()
				default:
					r.main.set(4, step%48, blob(fresh, 1+random.IntN(400<<10)))
					r.main.set(1, 1, values[random.IntN(len(values))].folders[1][1])
					r.main.grow(fresh, 1+random.IntN(30))
				}
				if r.main.id != from {
					r.push("main", from, r.main.send())
					values = append(values, r.main)
				}
				if random.IntN(2) == 0 {
					r.seal()
				}
				if step%10 == 9 {
					tips := []git.ID{r.main.id}
					for _, side := range sides {
						tips = append(tips, side.id)
					}
					r.checkClone(tips...)
					w.check(tips...)
				}
			}
			if r.state().SealedPacks() == 0 {
				t.Error("nothing was sealed")
			}
		})
	}
}
