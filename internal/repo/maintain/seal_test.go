package maintain

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/pktline"
	"kedge.dev/kedge/internal/git/prune"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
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

func TestSegmentsAreSearchedForDeltasOnceThePushesHaveStopped(t *testing.T) {
	withSegments(t, func(w *world, r *sealedRepo) {
		file := blob(9000, 20<<10)
		for round := range 4 {
			from := r.main.id
			for i := range 16 {
				file = object{kind: git.TypeBlob, body: file.edited(fmt.Sprint(round, i)).body} // It is sent whole.
				r.main.set(3, 3, file)
				r.main.commit()
			}
			r.push("main", from, r.main.send())
			r.runJob(func(ctx context.Context, j *job) error {
				j.fast = true
				return errors.Join(j.Step(ctx, jobs.TaskFold, merger{j}.fold), j.seal(ctx))
			})
		}
		copied, searches := len(r.fetchCold(wanting(r.main.id)...)), 0
		for outcome := merged; outcome == merged && searches < 100; searches++ {
			r.runJob(func(ctx context.Context, j *job) (err error) {
				outcome, err = merger{j}.mergeNext(ctx, true, func() {})
				return err
			})
		}
		r.wantSealedAt(r.main.id)
		if searched := len(r.fetchCold(wanting(r.main.id)...)); searched > copied/2 || searches > 1+len(r.state().Segments()) {
			t.Errorf("after %d searches a clone has %d bytes, and had %d; want one for each segment, and half the bytes", searches, searched, copied)
		}
		r.checkClone(r.main.id)
		w.check(r.main.id)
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
