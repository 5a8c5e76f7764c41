package maintain

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/git/upload"
	"kedge.dev/kedge/internal/git/upload/history"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/derive"
	"kedge.dev/kedge/internal/repo/jobs"
)

// chain returns so many commits after parent, as one push. Each has three objects.
func chain(parent git.ID, commits, fileBytes int) (all change) {
	all.id = parent
	for i := range commits {
		file := blob(i, fileBytes).edited(fmt.Sprint(parent))
		file.base = nil
		c := adding(file, slices.DeleteFunc([]git.ID{all.id}, git.ID.IsZero)...)
		all = change{id: c.id, objects: append(all.objects, c.objects...)}
	}
	return all
}

// checkCovered fails unless layers cover every pack.
func (s *server) checkCovered() []wal.Derived {
	s.Helper()
	state, end := s.state(), 0
	layers := state.DerivedOf(wal.KindGraph)
	for _, d := range layers {
		if d.From == end {
			end = d.Packs
		}
	}
	if end != len(state.Packs) {
		s.Fatalf("layers cover %d of %d packs", end, len(state.Packs))
	}
	return layers
}

func TestTheGraphIsMadeUnaskedAndOnlyForWhatIsNew(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.startTending()
		main := s.push("main", git.ID{}, chain(git.ID{}, derive.MinGraphObjects, 1024))
		time.Sleep(time.Minute)
		imported := s.checkCovered()[0]

		for range 2 * dueEntries {
			main = s.push("main", main, chain(main, 2, 10))
		}
		time.Sleep(time.Minute)
		if layers := s.checkCovered(); layers[0].Link.Key != imported.Link.Key {
			t.Error("small pushes had the large layer made again")
		}
		w.check(main)
	})
}

func TestDerivingEndsThoughPacksKeepComing(t *testing.T) {
	inWorld(t, func(w *world) {
		s, other := w.start(), w.start()
		main := other.push("main", git.ID{}, chain(git.ID{}, derive.MinGraphObjects/3+1, 10))
		other.fold()
		const patience = 5
		layers := 0
		s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			if call.Op == buckettest.Put && wal.KindOf(call.Key) == wal.KindGraph && layers < patience {
				layers++
				main = other.push("main", main, chain(main, derive.MinLayerObjects/3+1, 10))
				other.fold()
			}
			return apply()
		})
		s.runJob(func(ctx context.Context, j *job) error { return j.derive(ctx, false) })
		if layers == 0 || layers == patience {
			t.Errorf("%d layers were made; want it to stop soon after those that were due at first", layers)
		}
	})
}

// cloneAndWait reads as a full clone does, and gives upkeep its time.
func (s *server) cloneAndWait(tip git.ID) {
	s.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
		must(0, upload.WritePack(s.Context(), io.Discard, snap.Objects(s.Context()), snap.GraphLayers(s.Context()), []git.ID{tip}))
	})
	time.Sleep(time.Minute)
}

func TestACloneHasAMissingGraphMade(t *testing.T) {
	inWorld(t, func(w *world) {
		main := w.start().push("main", git.ID{}, chain(git.ID{}, derive.MinGraphObjects, 1024))
		s := w.startTending()
		s.cloneAndWait(main)
		lost := s.checkCovered()[0].Link.Key
		must(0, w.bucket.Delete(w.Context(), lost))
		w.startTending().cloneAndWait(main)
		if s.checkCovered()[0].Link.Key == lost {
			t.Error("the log still names the layer that the bucket lacks")
		}
	})
}

func TestASmallRepositoryGetsNoGraph(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.startTending()
		s.push("main", git.ID{}, chain(git.ID{}, 500, 10))
		s.gc()
		if layers := s.state().DerivedOf(wal.KindGraph); len(layers) > 0 {
			t.Errorf("it has %v", layers)
		}
	})
}

func TestVerifyFindsALayerThatIsWrong(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.push("main", git.ID{}, chain(git.ID{}, 5, 10))
		j := s.newJob(s.repo, 1, nil)
		defer j.Close()
		must(0, derive.Publish(s.Context(), j.Job, s.state(), nil, wal.Derived{Kind: wal.KindGraph, Packs: 1}, scratch.SpoolOf(make([]byte, 4))))
		if _, err := s.Verify(w.Context(), testRepo, func(string) {}); !errors.Is(err, jobs.ErrDamaged) {
			t.Fatalf("verify gave %v, want it to report the layer", err)
		}
	})
}

func TestVerifyJudgesALayerByWhatItSays(t *testing.T) {
	for name, story := range map[string]struct {
		alter  func(c *history.Commit, changes []history.Change) (_ []history.Change, listed bool)
		deltas func(right []byte) []byte
		sound  bool
	}{
		"fewer changes are listed":  {sound: true, alter: func(*history.Commit, []history.Change) ([]history.Change, bool) { return nil, false }},
		"a delta is made otherwise": {sound: true, deltas: func(right []byte) []byte { return right }},
		"a change is missing":       {alter: func(_ *history.Commit, all []history.Change) ([]history.Change, bool) { return all[1:], true }},
		"a parent is missing": {alter: func(c *history.Commit, all []history.Change) ([]history.Change, bool) {
			c.Parents = nil
			return all, true
		}},
		"a delta is wrong": {deltas: func(right []byte) []byte { return append(right[:len(right)-1], '?') }},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				s, files := w.start(), []object{blob(1, 100), blob(1, 101)}
				first := adding(files[0])
				second := adding(files[1], first.id)
				s.push("main", git.ID{}, change{second.id, slices.Concat(first.objects, second.objects)})
				var data bytes.Buffer
				s.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
					graph := history.NewGraph(w.Context(), pack.NewSet(nil, must(snap.Files(w.Context(), snap.Packs))...), nil)
					places := must(graph.Places())
					at := func(o object) history.Place { return must(places.Find(o.id())) }
					layer, commits := history.NewLayerWriter(&data, places), []change{first, second}
					slices.SortFunc(commits, func(a, b change) int { return cmp.Compare(at(a.objects[0]), at(b.objects[0])) })
					for _, c := range commits {
						commit, listed := must(graph.Commit(c.id)), true
						changes := []history.Change{{At: at(c.objects[1]), Previous: history.Nowhere}, {At: at(c.objects[2]), Previous: history.Nowhere}}
						if story.alter != nil {
							changes, listed = story.alter(commit, changes)
						}
						must(0, layer.Add(at(c.objects[0]), commit, changes, listed))
					}
					if story.deltas != nil {
						var stream bytes.Buffer
						delta := story.deltas(pack.Delta(files[0].body, files[1].body))
						must(0, pack.Deflate(&stream, delta))
						must(0, layer.AddDeltas(at(files[1]), files[1].id(), []history.Delta{{Base: at(files[0]), Size: int64(len(delta)), Stream: stream.Bytes()}}))
					}
					must(0, layer.Close())
				})
				s.runJob(func(ctx context.Context, j *job) error {
					return derive.Publish(ctx, j.Job, s.state(), nil, wal.Derived{Kind: wal.KindGraph, Packs: 1}, scratch.SpoolOf(data.Bytes()))
				})
				if _, err := s.Verify(w.Context(), testRepo, func(string) {}); (err == nil) != story.sound || errors.Is(err, jobs.ErrDamaged) == story.sound {
					t.Errorf("verify gave %v", err)
				}
			})
		})
	}
}

func TestLayersThatAreMadeSideBySideAllLand(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		var main git.ID
		for range 2 {
			main = s.push("main", main, chain(main, derive.MinGraphObjects/3+1, 10))
			s.fold()
		}
		j := s.newJob(s.repo, 1, nil)
		defer j.Close()
		must(0, j.derive(w.Context(), false))
		if layers := s.checkCovered(); len(layers) != 2 {
			t.Errorf("there are %d layers, want one for each pack", len(layers))
		}
		w.check(main)
	})
}

func TestYoungPacksOfABusyRepositoryHaveOnlyTheDefaultBranchInTheGraph(t *testing.T) {
	defer func(was int) { derive.MinTrunkObjects = was }(derive.MinTrunkObjects)
	derive.MinTrunkObjects = derive.MinGraphObjects
	inWorld(t, func(w *world) {
		s := w.start()
		main := s.push("main", git.ID{}, chain(git.ID{}, 300, 10))
		topic := s.push("topic", git.ID{}, chain(main, derive.MinGraphObjects/3, 10))
		s.fold()
		stored := func() (count int) {
			s.runJob(func(ctx context.Context, j *job) error { return j.derive(ctx, false) })
			s.checkCovered()
			s.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
				layers := snap.GraphLayers(w.Context())()
				read := layers[0].Read
				layers[0].Read = func() (history.LayerFile, error) {
					file, err := read()
					file.Repair = func() bool { panic("a commit that the layer leaves out is taken for damage") }
					return file, err
				}
				graph := history.NewGraph(w.Context(), snap.Objects(w.Context()), func() []history.Layer { return layers })
				must(graph.Places())
				must(0, graph.Walk(history.Span{Wants: []git.ID{topic}}, func(step history.Step) error {
					if _, has := step.Stored(); has {
						count++
					}
					return nil
				}))
			})
			return count
		}
		if got := stored(); got != 300 {
			t.Errorf("the graph has %d commits, want the 300 of the default branch", got)
		}
		all := 300 + derive.MinGraphObjects/3
		_, header, _ := bytes.Cut(must(s.fetch([]string{"want " + topic.String()})), []byte("PACK"))
		if sent := int(header[6])<<8 | int(header[7]); sent != 3*all {
			t.Errorf("a clone of the other branch has %d objects, want %d", sent, 3*all)
		}
		w.check(main)
		s.log(wal.Entry{Condemn: &wal.Condemn{Expire: s.state().Position}})
		if got := stored(); got != all {
			t.Errorf("once the pack has outlived the window the graph has %d commits, want all %d", got, all)
		}
	})
}
