package maintain

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload"
	"kedge.dev/kedge/internal/log/age"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

// answer begins an answer. It returns the key of its last pack.
func (s *server) answer() (key string, end func()) {
	r := s.replicas.Open(s.repo)
	snap := must(r.Confirm(s.Context()))
	snap.KeepObjects()
	end = sync.OnceFunc(func() {
		snap.Release()
		r.Close()
		time.Sleep(time.Second)
	})
	s.Cleanup(end)
	return snap.Packs[len(snap.Packs)-1].Link.Key, end
}

func (w *world) hasKey(key string) bool {
	_, _, err := w.bucket.Get(w.Context(), key, bucket.Absent)
	return err == nil
}

// The collection makes a delta of the blob, so no later pack has the rest of its stream.
func TestHeldBlobOfAnySizeOutlastsDamageAfterASweep(t *testing.T) {
	inWorld(t, func(w *world) {
		primary := w.start()
		reader, damage := w.startFragile()
		file := blob(1, 10*pack.BlockBytes)
		first := primary.push("main", git.ID{}, adding(file))
		primary.push("main", first, adding(object{kind: git.TypeBlob, body: file.edited("more").body}, first))
		reader.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
			snap.KeepObjects()
			var sent bytes.Buffer
			objects, body := snap.Objects(w.Context()), make([]byte, len(file.body))
			entry := must(objects.Entry(must(objects.Get(file.id()))))
			err := objects.WriteEntry(io.MultiWriter(&sent, harmingWriter(sync.OnceFunc(func() {
				primary.gc()
				damage()
			}))), entry)
			if err == nil {
				_, err = pack.Inflate(body, sent.Bytes()[len(entry.Append(nil)):])
			}
			if err != nil || !bytes.Equal(body, file.body) {
				t.Errorf("%d bytes are not the file's entry: %v", sent.Len(), err)
			}
		})
	})
}

func TestCloneOfAForkEndsWholeIfItsParentSweepsAndItsDiskIsDamaged(t *testing.T) {
	inWorld(t, func(w *world) {
		parent := w.start()
		reader, damage := w.startFragile()
		c, _ := longIndex()
		parent.push("main", git.ID{}, c)
		fork := parent.fork(child)
		var shared string
		reader.on(child).with(func(_ *propose.Proposer, snap *replica.Snapshot) {
			snap.KeepObjects()
			shared = snap.Packs[0].Link.Key
			harm := sync.OnceFunc(func() {
				fork.runJob(func(ctx context.Context, j *job) error {
					return errors.Join(j.Step(ctx, jobs.TaskMerge, func(ctx context.Context, snap *replica.Snapshot) error {
						return merger{j}.merge(ctx, snap, &repack{inputs: snap.Packs})
					}), j.Checkpoint(ctx))
				})
				parent.push("topic", git.ID{}, adding(blob(1<<20, 100)))
				parent.runJob(func(ctx context.Context, j *job) error {
					return j.Step(ctx, jobs.TaskMerge, func(ctx context.Context, snap *replica.Snapshot) error {
						return merger{j}.merge(ctx, snap, &repack{inputs: snap.Packs})
					})
				})
				parent.gc()
				damage()
			})
			if err := upload.WritePack(w.Context(), harmingWriter(harm), must(snap.Objects(w.Context()).Complete()), nil, []git.ID{c.id}); err != nil {
				t.Error(err)
			}
		})
		time.Sleep(time.Second)
		w.checkNoMarks()
		parent.gc()
		if w.hasKey(shared) {
			t.Error("the pack is kept for more than the answer")
		}
	})
}

func TestAnswersThatOverlapKeepOnlyTheirOwnPacks(t *testing.T) {
	inWorld(t, func(w *world) {
		primary, reader := w.start(), w.start()
		var tip git.ID
		var keys []string
		endLast := func() {}
		for i := range 3 {
			tip = primary.push(fmt.Sprint("topic", i), git.ID{}, adding(blob(i, litterBytes)))
			key, end := reader.answer()
			time.Sleep(time.Second)
			endLast()
			keys, endLast = append(keys, key), end
			primary.gc()
			if slices.Contains(wal.SharedKeys(primary.state().Packs, nil, nil), key) {
				t.Fatal("the pack has not been replaced")
			}
			if kept := slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return !w.hasKey(key) }); !slices.Equal(kept, keys[i:]) {
				t.Errorf("of %q, the bucket has %q", keys, kept)
			}
		}
		w.check(tip)
	})
}

// The branch expired before the answer began, so the answer does not hold the window back.
func TestCollectionSaysThatAnExpiredObjectStaysInAReplacedPack(t *testing.T) {
	for name, letGo := range map[string]func(primary, reader *server, end func()) Report{
		"the answer ends": func(primary, _ *server, end func()) Report { end(); return primary.gc() },
		"clones may break": func(primary, _ *server, _ func()) Report {
			return must(primary.GC(primary.Context(), testRepo, Options{BreakClones: true}, nil))
		},
		"the server dies": func(primary, reader *server, _ func()) Report {
			reader.client.Intercept(func(context.Context, buckettest.Call, func() error) error { return errors.New("killed") })
			primary.outliveRetention()
			defer primary.checkNoMarks()
			return primary.gc()
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.retain = 2 * time.Minute
				primary, reader := w.start(), w.startWith(func(_ *server, c *replica.Config) { c.Retain = w.retain })
				primary.push("main", git.ID{}, adding(blob(1, 100)))
				secret := primary.push("topic", git.ID{}, adding(blob(2, litterBytes)))
				primary.delete("topic", secret)
				w.outliveRetention()
				time.Sleep(time.Minute)
				key, end := reader.answer()
				for range 2 { // The second finds no garbage.
					if held := primary.gc().HeldBack; primary.stores(secret) || !w.hasKey(key) || !slices.Equal(held, []string{heldByClone}) {
						t.Errorf("the secret is served: %t; its pack is there: %t; gc says %q", primary.stores(secret), w.hasKey(key), held)
					}
				}
				if held := letGo(primary, reader, end).HeldBack; w.hasKey(key) || len(held) > 0 {
					t.Errorf("afterwards its pack is there: %t; gc says %q", w.hasKey(key), held)
				}
			})
		})
	}
}

// A large first push logs an intent before the entry that makes the repository.
func TestCollectionOfANewRepositoryIsNotHeldBackByAClone(t *testing.T) {
	inWorld(t, func(w *world) {
		primary, reader := w.start(), w.start()
		primary.log(wal.Entry{Intend: &wal.Intend{Key: testRepo.NewKey(0, wal.KindPack)}})
		primary.push("main", git.ID{}, adding(blob(1, litterBytes)))
		if born := primary.state().Born; born == 1 {
			t.Fatal("the first entry has made the repository")
		}
		primary.push("topic", git.ID{}, adding(blob(2, litterBytes)))
		key, _ := reader.answer()
		held := primary.gc().HeldBack
		if slices.Contains(wal.SharedKeys(primary.state().Packs, nil, nil), key) || !w.hasKey(key) {
			t.Fatal("no replaced pack has been spared")
		}
		if len(held) > 0 {
			t.Errorf("nothing can have expired, but gc says %q", held)
		}
	})
}

// Each is waiting for marks when the next is collected, and no pool has that many places.
func TestSweepAllGoesOnWhileARepositoryWaitsForMarks(t *testing.T) {
	inWorld(t, func(w *world) {
		const repos = 4 * heavySlots
		s := w.start()
		for i := range repos {
			other := s.on(wal.Repo(fmt.Sprint("acme/app", i)))
			other.push("main", git.ID{}, adding(blob(1, 100)))
			other.delete("old", other.push("old", git.ID{}, adding(blob(2, litterBytes))))
		}
		w.outliveRetention()
		time.Sleep(time.Minute)
		began := time.Now()
		report := must(s.SweepAll(w.Context(), 100, func(string) {}))
		if waits := time.Since(began) / replica.MarkedWithin(w.retain); waits != 1 || report.DeletedBytes < repos*litterBytes {
			t.Errorf("after %d waits: %+v", waits, report)
		}
	})
}

// A onePeer reaches the handlers of one other, if it has one.
type onePeer struct {
	name     string
	other    *onePeer
	handlers sync.Map
}

type peerHandler = func(context.Context, cluster.Member, []byte) ([]byte, error)

func (p *onePeer) Self() cluster.Member                     { return cluster.Member{Name: p.name} }
func (p *onePeer) Handle(name string, h peerHandler)        { p.handlers.Store(name, h) }
func (*onePeer) WarmPeers(string) []cluster.Member          { return nil }
func (*onePeer) Isolated() bool                             { return false }
func (*onePeer) Suspect(cluster.Member)                     {}
func (*onePeer) SetWarm(string, bool)                       {}
func (*onePeer) Hint(string, uint64)                        {}
func (*onePeer) Ping(context.Context, cluster.Member) error { return nil }

func (*onePeer) HandleStream(string, func(context.Context, cluster.Member, []byte, io.Writer) error) {
}

func (*onePeer) Stream(context.Context, cluster.Member, string, []byte) (io.ReadCloser, error) {
	return nil, cluster.ErrUnreachable
}

func (p *onePeer) Rank(string) []cluster.Member {
	if p.other == nil {
		return []cluster.Member{p.Self()}
	}
	return []cluster.Member{p.Self(), {Name: "dead"}, p.other.Self()}
}

func (p *onePeer) Call(ctx context.Context, to cluster.Member, name string, body []byte) ([]byte, error) {
	if p.other != nil && to.Name == p.other.name {
		if h, ok := p.other.handlers.Load(name); ok {
			return h.(peerHandler)(ctx, p.Self(), body)
		}
	}
	return nil, cluster.ErrUnreachable
}

func TestPeerMarksTheAnswersOfAServerThatCannotWrite(t *testing.T) {
	for name, fail := range map[string]func(context.Context) error{
		"refused": func(context.Context) error { return errors.New("denied") },
		"silent":  func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.retain = 2 * time.Minute
				primary, helper := w.start(), &onePeer{name: "helper"}
				w.startWith(func(_ *server, c *replica.Config) { c.Peers = helper })
				reader := w.startWith(func(_ *server, c *replica.Config) {
					c.Retain, c.Peers = w.retain, &onePeer{name: "reader", other: helper}
				})
				var failed atomic.Bool
				reader.client.Intercept(func(ctx context.Context, call buckettest.Call, apply func() error) error {
					if isWrite(call) {
						failed.Store(true)
						return fail(ctx)
					}
					return apply()
				})
				tip := primary.push("topic", git.ID{}, adding(blob(2, 4*litterBytes), primary.push("main", git.ID{}, adding(blob(1, 100)))))
				reader.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
					snap.KeepObjects()
					primary.delete("topic", tip)
					primary.outliveAndCollect()
					if !primary.stores(tip) || !w.hasKey(snap.Packs[1].Link.Key) || !failed.Load() {
						t.Error("the branch or its pack was collected under its answer")
					}
					if err := w.sends(snap, tip); err != nil {
						t.Error(err)
					}
				})
				time.Sleep(5 * time.Second)
				w.checkNoMarks()
			})
		})
	}
}

func TestPeerDatesTheMarksOfAServerThatCannotReadTheTicks(t *testing.T) {
	inWorld(t, func(w *world) {
		w.retain = 2 * time.Minute
		primary, helper := w.start(), &onePeer{name: "helper"}
		w.startWith(func(_ *server, c *replica.Config) { c.Peers = helper })
		reader := w.startWith(func(s *server, c *replica.Config) {
			c.Retain, c.Peers, c.Clock = w.retain, &onePeer{name: "reader", other: helper}, age.NewClock(s.client, w.retain)
		})
		tip := primary.push("topic", git.ID{}, adding(blob(2, 4*litterBytes), primary.push("main", git.ID{}, adding(blob(1, 100)))))
		reader.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
			reader.client.Intercept(func(context.Context, buckettest.Call, func() error) error { return errors.New("denied") })
			snap.KeepObjects()
			primary.delete("topic", tip)
			primary.outliveAndCollect()
			if !primary.stores(tip) || !w.hasKey(snap.Packs[1].Link.Key) {
				t.Error("the branch or its pack was collected under its answer")
			}
		})
	})
}

func TestPeerWritesAndDeletesNothingButMarks(t *testing.T) {
	inWorld(t, func(w *world) {
		helper := &onePeer{name: "helper"}
		w.startWith(func(_ *server, c *replica.Config) { c.Peers = helper })
		caller := &onePeer{other: helper}
		for _, key := range []string{"", RetentionKey, testRepo.NewKey(0, wal.KindPack), testRepo.NewFileMark() + "/x"} {
			for _, call := range []string{"mark", "unmark"} {
				if _, err := caller.Call(w.Context(), helper.Self(), call, []byte(key)); err == nil || !strings.Contains(err.Error(), "not the key of a mark") {
					t.Errorf("%s %q: %v", call, key, err)
				}
			}
		}
	})
}

// The plan is made, and then the sweep waits for marks, outside its pool.
func TestSweepThatHasWaitedDeletesNothingThatCameIntoUse(t *testing.T) {
	undelete := func(s *server, as wal.Repo) { must(0, s.undelete(s.state().Log.Deleted, as)) }
	for name, meanwhile := range map[string]func(*server, littered) wal.Repo{
		"a fork": func(s *server, _ littered) wal.Repo { s.fork(child); s.deleteRepository(); return child },
		"an undelete": func(s *server, _ littered) wal.Repo {
			s.deleteRepository()
			undelete(s, testRepo)
			return testRepo
		},
		"an undelete under another name": func(s *server, _ littered) wal.Repo {
			s.deleteRepository()
			undelete(s, child)
			return child
		},
		"the garbage again": func(s *server, l littered) wal.Repo {
			s.push("again", git.ID{}, adding(l.garbageFile, l.main))
			return testRepo
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				s, other := w.start(), w.start()
				l := s.litter()
				s.uploadLFS("model")
				var user wal.Repo
				report := must(s.GC(w.Context(), testRepo, Options{}, func(line string) {
					if strings.HasPrefix(line, "Waiting") {
						user = meanwhile(other, l)
					}
				}))
				if report.DeletedBytes < litterBytes {
					t.Errorf("the sweep has left what was planned: %+v", report)
				}
				w.checkForkWithLFS(user, l.main, 1)
			})
		})
	}
}

// It has just been written to, so the rest of that sweep takes it for busy.
func TestNextSweepFinishesARepositoryThatWasWaitingForMarks(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.on("small/app").push("main", git.ID{}, adding(blob(1, 10)))
		l := s.litter()
		ctx, interrupt := context.WithCancel(w.Context())
		defer interrupt()
		if first, err := s.SweepAll(ctx, 10, func(string) { interrupt() }); err == nil || first.Collected != 0 {
			t.Fatalf("the first part did %+v: %v", first, err)
		}
		must(w.start().SweepAll(w.Context(), 10, func(string) {}))
		w.outliveRetention()
		must(w.start().SweepAll(w.Context(), 10, func(string) {}))
		w.checkFreed()
		w.check(l.main)
	})
}

// The first answer's list lands again, as an attempt that was given up can, once the second answer's is there.
func TestLateListOfFilesReplacesNoNewerOne(t *testing.T) {
	inWorld(t, func(w *world) {
		primary, reader := w.start(), w.start()
		late := make(chan func() error, 1)
		reader.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			if isWrite(call) && testRepo.IsFileMark(call.Key) && len(late) == 0 {
				late <- apply
			}
			return apply()
		})
		primary.push("main", git.ID{}, adding(blob(1, litterBytes)))
		reader.answer()
		time.Sleep(10 * time.Second)
		primary.push("topic", git.ID{}, adding(blob(2, litterBytes)))
		key, _ := reader.answer()
		time.Sleep(10 * time.Second)
		reader.client.Intercept(nil)
		_ = (<-late)()
		primary.gc()
		if replaced := !slices.Contains(wal.SharedKeys(primary.state().Packs, nil, nil), key); !replaced || !w.hasKey(key) {
			t.Errorf("the second answer's pack is replaced: %t, and kept: %t; want both", replaced, w.hasKey(key))
		}
	})
}

// The peer is asked for the first list, and gets to it only after the server has written the second.
func TestSlowPeerReplacesNoNewerListOfFiles(t *testing.T) {
	inWorld(t, func(w *world) {
		primary, helper, late := w.start(), &onePeer{name: "helper"}, make(chan []byte, 100)
		w.startWith(func(_ *server, c *replica.Config) { c.Peers = helper })
		slow := &onePeer{name: "slow"}
		slow.Handle("mark", func(_ context.Context, _ cluster.Member, body []byte) ([]byte, error) {
			late <- body
			return nil, cluster.ErrUnreachable
		})
		reader := w.startWith(func(_ *server, c *replica.Config) { c.Peers = &onePeer{name: "reader", other: slow} })
		reader.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			if isWrite(call) && testRepo.IsFileMark(call.Key) && len(late) == 0 {
				return errors.New("denied")
			}
			return apply()
		})
		primary.push("main", git.ID{}, adding(blob(1, litterBytes)))
		reader.answer()
		time.Sleep(10 * time.Second)
		primary.push("topic", git.ID{}, adding(blob(2, litterBytes)))
		key, _ := reader.answer()
		time.Sleep(10 * time.Second)
		must((&onePeer{other: helper}).Call(w.Context(), helper.Self(), "mark", <-late))
		primary.gc()
		if !w.hasKey(key) {
			t.Error("the second answer's pack has been swept")
		}
	})
}

func TestListOfFilesOutlastsAWriteThatStalls(t *testing.T) {
	inWorld(t, func(w *world) {
		primary, reader := w.start(), w.start()
		var stalled atomic.Bool
		reader.client.Intercept(func(ctx context.Context, call buckettest.Call, apply func() error) error {
			if isWrite(call) && testRepo.IsFileMark(call.Key) && !stalled.Swap(true) {
				<-ctx.Done()
				return ctx.Err()
			}
			return apply()
		})
		primary.push("main", git.ID{}, adding(blob(1, 100)))
		primary.push("topic", git.ID{}, adding(blob(2, litterBytes)))
		key, _ := reader.answer()
		primary.gc()
		if !w.hasKey(key) || !stalled.Load() {
			t.Error("the answer's pack has been swept")
		}
	})
}

// An earlier build does not number its lists, so their order as text says nothing.
func TestPeerWritesEveryListOfAnEarlierBuild(t *testing.T) {
	inWorld(t, func(w *world) {
		helper, key := &onePeer{name: "helper"}, testRepo.NewFileMark()
		w.startWith(func(_ *server, c *replica.Config) { c.Peers = helper })
		first, second := testRepo.NewKey(0, wal.KindPack), testRepo.NewKey(1, wal.KindPack)
		var written time.Time
		for _, list := range []string{second, first + "\n" + second, first + "\n" + second, ""} {
			time.Sleep(time.Minute)
			must((&onePeer{other: helper}).Call(w.Context(), helper.Self(), "mark", []byte(key+"\n"+list)))
			stored, info, err := w.bucket.Get(w.Context(), key, bucket.Absent)
			if err != nil || string(stored) != list || !info.Modified.After(written) {
				t.Errorf("asked for %q, the peer left %q of %v: %v", list, stored, info.Modified, err)
			}
			written = info.Modified
		}
	})
}
