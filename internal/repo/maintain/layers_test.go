package maintain

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/upload/history"
	"kedge.dev/kedge/internal/git/upload/packer"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/derive"
)

// A layered is a folder that is just large enough for its snapshot pack to have layers.
type layered struct {
	folder
	// versions counts the files that have been made.
	versions int
}

func (s *server) pushLayered() *layered {
	l := &layered{folder: folder{files: make([]object, derive.MinLayeredObjects)}}
	s.renew(l, 0, len(l.files))
	return l
}

// renew pushes new versions of some files, updates the snapshot pack, and returns its layers.
func (s *server) renew(l *layered, first, count int) []wal.Derived {
	var changed []int
	for i := first; i < first+count; i++ {
		l.versions++
		l.files[i], changed = blob(1000+l.versions, 100), append(changed, i)
	}
	s.pushFolder(&l.folder, changed...)
	s.runJob(func(ctx context.Context, j *job) error { return derive.SnapshotPack(ctx, j.Job, false) })
	return s.state().DerivedOf(wal.KindSnapshot)
}

func countsOf(layers []wal.Derived) (counts []uint32) {
	for _, d := range layers {
		counts = append(counts, derive.Count(d))
	}
	return counts
}

// cloneShallow writes a depth-1 pack, with the snapshot pack.
func (s *server) cloneShallow(w io.Writer, tip git.ID) {
	s.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
		ctx := s.Context()
		objects := snap.WithShortcut(ctx, snap.Objects(ctx))
		must(0, packer.Write(ctx, w, packer.Spec{
			Objects: objects, Graph: history.NewGraph(ctx, objects, nil), Span: history.Span{Wants: []git.ID{tip}, Cut: map[git.ID]bool{tip: true}},
			Snapshot: func() packer.Snapshot { return snap.SnapshotPack(ctx).Snapshot },
		}))
	})
}

// checkShallow fails unless a depth-1 pack has each object of the folder once.
func (s *server) checkShallow(l *layered) {
	s.Helper()
	var sent bytes.Buffer
	s.cloneShallow(&sent, l.tip)
	client := gittest.New(s)
	client.Pipe(sent.Bytes(), "index-pack", "--stdin")
	want := []string{l.tip.String(), l.tree.id().String()}
	for _, file := range l.files {
		want = append(want, file.id().String())
	}
	slices.Sort(want)
	got := strings.Fields(client.Git("cat-file", "--batch-all-objects", "--batch-check=%(objectname)"))
	if count := int(binary.BigEndian.Uint32(sent.Bytes()[8:])); count != len(want) || !slices.Equal(got, want) {
		s.Errorf("the pack has %d entries of %d objects; want the commit, its tree and %d files", count, len(got), len(l.files))
	}
}

func TestLayersAreWrittenInProportionToWhatChanged(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.start()
		l := s.pushLayered()
		for _, step := range []struct {
			first, count int
			want         []uint32
		}{
			{0, 100, []uint32{8193}},
			{100, 50, []uint32{8193, 151}},
			{0, 150, []uint32{8193, 151}}, // The versions in between are left out.
			{0, 400, []uint32{8193, 401}},
			{0, 300, []uint32{8193, 401}},
			{400, 200, []uint32{8193}},
		} {
			before := s.state().Derived[0].Link.Key
			layers := s.renew(l, step.first, step.count)
			if got := countsOf(layers); !slices.Equal(got, step.want) || (layers[0].Link.Key != before) != (step.first == 400) {
				t.Fatalf("after %+v the layers have %v objects; the first was %s and is %s", step, got, before, layers[0].Link.Key)
			}
			if step.count == 400 {
				w.start().checkShallow(l)
				must(s.Verify(w.Context(), s.repo, func(string) {}))
			}
		}
	})
}

func TestLevel8HasOneLayer(t *testing.T) {
	t.Parallel()
	inWorldAt(t, wal.Format8, func(w *world) {
		s := w.start()
		l := s.pushLayered()
		if got := countsOf(s.renew(l, 0, 200)); !slices.Equal(got, []uint32{8193}) {
			t.Errorf("the layers have %v objects", got)
		}
		s.checkShallow(l)
		must(s.Verify(w.Context(), s.repo, func(string) {}))
	})
}

func TestALayerThatIsLostOrDamagedCostsOnlyTime(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.start()
		l := s.pushLayered()
		layers := s.renew(l, 0, 200)
		for _, d := range layers {
			good := w.stored(d.Link.Key)
			for at := 0; at < len(good); at += bucket.BlockBytes {
				bad := bytes.Clone(good)
				bad[at] ^= 1
				w.overwrite(d.Link.Key, bad)
				w.start().checkShallow(l)
			}
			must(0, w.bucket.Delete(w.Context(), d.Link.Key))
			w.start().checkShallow(l)
			w.overwrite(d.Link.Key, good)
		}
		must(0, w.bucket.Delete(w.Context(), layers[0].Link.Key))
		w.startTending().checkShallow(l)
		time.Sleep(5 * time.Minute)
		if now := s.state().DerivedOf(wal.KindSnapshot); len(now) != 1 || now[0].Link.Key == layers[0].Link.Key {
			t.Errorf("after a clone has missed the first layer, they are %v; want one new one", wal.DerivedKeys(now))
		}
	})
}

func (w *world) stored(key string) []byte {
	data, _, err := w.bucket.Get(w.Context(), key, bucket.Absent)
	return must(data, err)
}

func (w *world) overwrite(key string, data []byte) {
	must(0, w.bucket.Delete(w.Context(), key))
	must(bucket.Write(w.Context(), w.bucket, key, data))
}

func TestAFailureOfStorageReplacesNoLayer(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		pusher := w.start()
		l := pusher.pushLayered()
		before := wal.DerivedKeys(pusher.state().Derived)
		l.files[0] = blob(1, 100)
		pusher.pushFolder(&l.folder, 0)
		s := w.start() // A push may bring the layer's blocks to its own server, which then needs no storage.
		s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			if wal.KindOf(call.Key) == wal.KindSnapshot && !isWrite(call) {
				return bucket.ErrUnavailable
			}
			return apply()
		})
		j := s.newJob(s.repo, 1, nil)
		defer j.Close()
		if err := derive.SnapshotPack(w.Context(), j.Job, false); err == nil || !slices.Equal(wal.DerivedKeys(s.state().Derived), before) {
			t.Errorf("got %v, and the files %v; want a failure, and %v", err, wal.DerivedKeys(s.state().Derived), before)
		}
	})
}

func TestPurgeAndCollectionDropOnlyTheLayersThatTheyMust(t *testing.T) {
	t.Parallel()
	for name, remove := range map[string]func(*server, object){
		"purge": func(s *server, secret object) { s.purgeWholly(leak{secret: secret}.request()) },
		"collection": func(s *server, _ object) {
			for range 2 { // The second sweeps what the first has dropped.
				s.outliveRetention()
				s.on(child).gc()
				s.gc()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inWorld(t, func(w *world) {
				s := w.start()
				l := s.pushLayered()
				clean := layered{folder: folder{files: slices.Clone(l.files), tree: l.tree, tip: l.tip}}
				layers, secret := s.renew(l, 0, 200), l.files[0]
				s.push("main", l.tip, change{id: clean.tip})
				forked := s.fork(child)
				if got := forked.state().DerivedOf(wal.KindSnapshot); len(got) != 2 {
					t.Fatalf("the fork has the layers %v; want both", countsOf(got))
				}
				remove(s, secret)
				if keys := w.keysWithPartOf(secret); len(keys) > 0 {
					t.Errorf("the secret is still in %v", keys)
				}
				for _, repo := range []wal.Repo{testRepo, child} {
					cold := w.start().on(repo)
					if got := wal.DerivedKeys(cold.state().DerivedOf(wal.KindSnapshot)); !slices.Equal(got, []string{layers[0].Link.Key}) {
						t.Errorf("%s has the layers %v; want only the first", repo, got)
					}
					cold.checkShallow(&clean)
					must(cold.Verify(w.Context(), repo, func(string) {}))
				}
			})
		})
	}
}

func TestSnapshotPackIsReadOnceThroughACacheThatCannotTakeIt(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		writer, l := w.start(), &layered{folder: folder{files: make([]object, 2048)}}
		for i := range l.files {
			l.files[i] = blob(i, 24<<10)
		}
		writer.pushFolder(&l.folder, rand.Perm(len(l.files))...)
		link := writer.renew(l, 0, 1)[0].Link
		cold, readBytes := w.startCold()
		cold.checkShallow(l)
		if read := readBytes(); read < link.Size*9/10 || read > link.Size*3/2 {
			t.Errorf("it read %d bytes of %d", read, link.Size)
		}
	})
}
