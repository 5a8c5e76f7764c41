package land

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/compose"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/log/level"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/push"
)

const uploadedTo wal.Repo = "acme/app"

// A world is a server that lands, and another that does the rest. Its default branch has one commit, root.
type world struct {
	// trees has that of each commit that was made.
	trees sync.Map
	*testing.T
	store  *buckettest.Memory
	level  *level.Level
	lander *Lander
	target openDoor
	other  *propose.Proposer
	root   git.ID

	mu sync.Mutex
	// happen runs at the stepsLeft'th of the places where the lander writes a pack, takes a turn or checks a token.
	happen    func()
	stepsLeft int
	// packs is the keys of those that the lander has written.
	packs []string
}

type openDoor struct{ *propose.Proposer }

func (openDoor) Charge(_ context.Context, _ int64, send func() error) error { return send() }

func inWorld(t *testing.T, story func(*world)) { inWorldAt(t, wal.NewestFormat, story) }

func inWorldAt(t *testing.T, format wal.Format, story func(*world)) {
	if format < wal.Format9 {
		hashtest.NeedSHA1(t)
	}
	synctest.Test(t, func(t *testing.T) {
		w := &world{T: t, store: buckettest.NewMemory()}
		w.level = must(level.Open(t.Context(), w.store))
		w.raise(format)
		client := w.store.Client()
		client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			err := apply()
			if call.Op == buckettest.Put && wal.KindOf(call.Key) == wal.KindPack {
				w.step(call.Key)
			}
			time.Sleep(10 * time.Millisecond)
			return err
		})
		set, target := w.start(client)
		w.target = openDoor{target}
		_, w.other = w.start(w.store)
		w.lander = New(Config{
			Replicas: set, Now: time.Now, Log: slog.New(slog.DiscardHandler),
			Revoked: func(context.Context, *auth.Grant) error { w.step(); return nil },
			InFlight: func(ctx context.Context, change func(context.Context) error, _ ...*auth.Grant) error {
				return change(ctx)
			},
			TakeTurns: func(ctx context.Context, _, _ string) (context.Context, func()) { w.step(); return ctx, func() {} },
		})
		defer w.lander.Close()
		w.root = w.push(git.DefaultBranch, "root")
		story(w)
	})
}

func (w *world) start(store *buckettest.Memory) (*propose.Set, *propose.Proposer) {
	disk := must(cache.Open(w.TempDir(), 0))
	set := propose.New(replica.Config{Bucket: store, Cache: disk}, propose.Config{Level: w.level})
	r := set.Open(uploadedTo)
	w.Cleanup(func() {
		r.Close()
		set.Close()
		disk.Close()
	})
	return set, r
}

func (w *world) raise(to wal.Format) {
	if err := w.level.Raise(w.Context(), to); err != nil {
		w.Error(err)
	}
}

func (w *world) step(written ...string) {
	w.mu.Lock()
	w.packs = append(w.packs, written...)
	w.stepsLeft--
	due := w.stepsLeft == 0
	w.mu.Unlock()
	if due {
		w.happen()
	}
}

func (w *world) state() *wal.State {
	s := must(w.other.Confirm(w.Context()))
	defer s.Release()
	return s.State
}

func (w *world) log(e wal.Entry) {
	if verdict := must(w.other.Propose(w.Context(), w.state(), e)); verdict.Code != wal.Accepted {
		w.Errorf("an entry is refused: %v", verdict.Code)
	}
}

// commit returns a child of root that adds a file to those of the commit from, and its pack.
func (w *world) commit(from git.ID, path string, content []byte) (git.ID, *bytes.Reader) {
	s := must(w.other.Confirm(w.Context()))
	defer s.Release()
	var (
		made    = compose.Pack{Hash: hashtest.Hash}
		objects = s.Objects(w.Context())
		c       = git.Commit{Author: git.Ident("a <a> 1 +0000"), Committer: git.Ident("a <a> 1 +0000")}
	)
	if !from.IsZero() {
		c.Parents = []git.ID{w.root}
		c.Tree = must(newDraft(w.Context(), hashtest.Hash, objects, nil, nil).commit(from)).Tree
	}
	c.Tree = must(made.Tree(objects, c.Tree, []compose.Edit{{Path: path, Content: content}}))
	id := must(made.Add(git.TypeCommit, compose.CommitBody(c)))
	w.trees.Store(id, c.Tree)
	return id, bytes.NewReader(made.Bytes())
}

func (w *world) push(ref, path string) git.ID {
	id, data := w.commit(w.root, path, []byte(path))
	old, _, _ := w.state().Refs.Get(ref)
	must(push.Do(w.Context(), w.other, push.Request{Updates: []wal.Update{{Name: ref, Old: old.ID, New: id}}, Pack: data}))
	return id
}

// large returns a landing of a file that is too large to travel with it. With seed zero, its pack is tiny.
func (w *world) large(from git.ID, path string, seed byte, strategy Strategy) Request {
	content := make([]byte, maxSentBytes+1)
	if seed > 0 {
		rand.NewChaCha8([32]byte{seed}).Read(content[:2*wal.MaxInlinePackBytes+300<<10])
	}
	source, data := w.commit(from, path, content)
	return Request{Change: Change{Branch: git.DefaultBranch, Strategy: strategy, Source: source}, Pack: data, Grant: &auth.Grant{}}
}

// uploaded returns an object that only a landing's upload has. That of a squash lacks the source.
func (w *world) uploaded(r Request) git.ID {
	if r.Strategy != Squash {
		return r.Source
	}
	tree, _ := w.trees.Load(r.Source)
	return tree.(git.ID)
}

func (w *world) land(r Request) error {
	must(w.target.ConfirmHead(w.Context()))
	_, err := w.lander.Do(w.Context(), w.target, r)
	return err
}

// sweep deletes the lander's packs that the log neither links nor intends.
func (w *world) sweep() {
	s := w.state()
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, key := range w.packs {
		kept := s.Log.Intends(key)
		for _, p := range s.Packs {
			kept = kept || p.Link.Key == key
		}
		if !kept {
			must(0, w.store.Delete(w.Context(), key))
		}
	}
}

// check has a new server read the default branch's whole history, and count its files and the given objects that it serves.
func (w *world) check(ids ...git.ID) (files, served int) {
	_, cold := w.start(w.store)
	s := must(cold.Confirm(w.Context()))
	defer s.Release()
	ref, _, _ := s.Refs.Get(git.DefaultBranch)
	objects := s.Objects(w.Context())
	d := newDraft(w.Context(), hashtest.Hash, nil, nil, nil)
	d.all = objects
	if err := d.collect(ref.ID); err != nil {
		w.Fatalf("the branch is not whole: %v", err)
	}
	_, tree, _ := objects.Read(must(d.commit(ref.ID)).Tree)
	for it := git.IterTree(hashtest.Hash, tree); it.Next(); {
		files++
	}
	for _, id := range ids {
		if _, ok, _ := objects.Find(id); ok {
			served++
		}
	}
	return files, served
}

// atEveryStep tells a story once for each step of a landing. The story sets happen, and then lands.
func atEveryStep(t *testing.T, story func(w *world, strategy Strategy, seed byte)) {
	for seed, strategy := range []Strategy{Merge, Squash, FastForward} {
		for step, reached := 1, true; reached; step++ {
			t.Run(fmt.Sprint(strategy, step), func(t *testing.T) {
				reached = false
				inWorld(t, func(w *world) {
					w.stepsLeft = step
					story(w, strategy, byte(seed))
					reached = w.stepsLeft <= 0
				})
			})
		}
	}
}

func TestLargeLandingOutlastsTheLossOfItsUploadAtEveryStep(t *testing.T) {
	atEveryStep(t, func(w *world, strategy Strategy, seed byte) {
		w.happen = func() {
			w.log(wal.Entry{Condemn: &wal.Condemn{}})
			w.sweep()
		}
		if err := w.land(w.large(w.root, "large", seed, strategy)); err != nil {
			w.Fatal(err)
		}
		if files, _ := w.check(); files != 2 || len(w.packs) > 2 {
			w.Errorf("the branch has %d files, after %d uploads", files, len(w.packs))
		}
	})
}

// The source names a file that only another branch has. No merge reads it, so only the receiver can tell that the upload needs it.
func TestLargeLandingThatNeedsAFileWhichGoesAtAnyStepIsRefused(t *testing.T) {
	for _, way := range []string{"collected", "collected while the upload has an intent", "lost with an index that is put back"} {
		t.Run(way, func(t *testing.T) {
			atEveryStep(t, func(w *world, strategy Strategy, seed byte) {
				step, gone := w.stepsLeft, false
				index, _, _ := w.store.Get(w.Context(), uploadedTo.IndexKey(), bucket.Absent)
				garbage := w.push("refs/heads/garbage", "garbage")
				r := w.large(garbage, "large", seed, strategy)
				must(push.Do(w.Context(), w.other, push.Request{Updates: []wal.Update{{Name: "refs/heads/garbage", Old: garbage}}}))
				collect := func() {
					names := []string{w.state().Packs[1].Link.Name()}
					w.log(wal.Entry{Condemn: &wal.Condemn{Packs: names}})
					w.log(wal.Entry{Repack: &wal.Repack{Inputs: names}})
					gone = true
				}
				switch way {
				case "collected":
					w.happen = collect
				case "collected while the upload has an intent":
					w.stepsLeft = 1
					w.happen = func() {
						w.log(wal.Entry{Condemn: &wal.Condemn{}})
						w.happen = collect
						w.stepsLeft = step
					}
				default:
					w.happen = func() {
						must(bucket.Write(w.Context(), w.store, uploadedTo.IndexKey(), index))
						for i := range 3 {
							w.push(fmt.Sprint("refs/heads/", i), "other")
						}
						if strategy != Squash { // The lander may or may not have heard of it.
							must(w.target.Confirm(w.Context())).Release()
						}
						gone = true
					}
				}
				err := w.land(r)
				_, refused := errors.AsType[*push.Refusal](err)
				if _, served := w.check(w.uploaded(r)); refused != gone || (err == nil) == gone || (served == 0) != gone {
					w.Errorf("gone: %v, served: %d, and the landing was told: %v", gone, served, err)
				}
			})
		})
	}
}

func TestLargeLandingThatMeetsAConflictAtAnyStepLeavesNothing(t *testing.T) {
	atEveryStep(t, func(w *world, strategy Strategy, seed byte) {
		rival := false
		w.happen = func() {
			w.push(git.DefaultBranch, "large")
			rival = true
		}
		r := w.large(w.root, "large", seed, strategy)
		err := w.land(r)
		_, refused := errors.AsType[*Refusal](err)
		if _, served := w.check(w.uploaded(r)); refused != rival || (served == 0) != rival {
			w.Errorf("a rival: %v, served: %d, and the landing was told: %v", rival, served, err)
		}
	})
}

// Two landings race for each file. The winners share stacks, and none uploads twice.
func TestStacksLinkOnlyTheUploadsThatTheyAccept(t *testing.T) {
	const files = 6
	inWorld(t, func(w *world) {
		var (
			all     sync.WaitGroup
			sources []git.ID
			landed  atomic.Int64
			before  = w.state().Position
		)
		for i := range 2 * files {
			r := w.large(w.root, fmt.Sprint("file", i%files), byte(i), []Strategy{Merge, Rebase, Squash}[i%3])
			sources = append(sources, w.uploaded(r))
			all.Go(func() {
				err := w.land(r)
				if refused, ok := errors.AsType[*Refusal](err); err == nil {
					landed.Add(1)
				} else if !ok || refused.Verdict.Code != wal.Conflict {
					w.Error(err)
				}
			})
		}
		all.Wait()
		found, served := w.check(sources...)
		if stacks := w.state().Position - before; found != 1+files || served != files || landed.Load() != files || stacks >= files || len(w.packs) != 2*files {
			w.Errorf("%d landed in %d stacks, after %d uploads; the branch has %d files, and %d sources are served", landed.Load(), stacks, len(w.packs), found, served)
		}
	})
}

// The source is pushed to a branch meanwhile, and a file that it needs is condemned. So when it is checked again, nothing is left to upload.
func TestLargeLandingWhoseObjectsArePushedAtAnyStepLands(t *testing.T) {
	atEveryStep(t, func(w *world, strategy Strategy, seed byte) {
		garbage := w.push("refs/heads/garbage", "garbage")
		r, same := w.large(garbage, "large", seed, strategy), w.large(garbage, "large", seed, strategy)
		w.happen = func() {
			must(push.Do(w.Context(), w.other, push.Request{Updates: []wal.Update{{Name: "refs/heads/same", New: same.Source}}, Pack: same.Pack}))
			w.log(wal.Entry{Condemn: &wal.Condemn{Packs: []string{w.state().Packs[1].Link.Name()}}})
			w.sweep()
		}
		if err := w.land(r); err != nil {
			w.Fatal(err)
		}
		if files, _ := w.check(); files != 3 {
			w.Errorf("the branch has %d files", files)
		}
	})
}

// The source's second commit deletes the file of its first, which the branch may gain meanwhile.
func TestLargeSquashWhoseFirstCommitLandsAtAnyStepHasGitsResult(t *testing.T) {
	atEveryStep(t, func(w *world, strategy Strategy, seed byte) {
		first := w.push("refs/heads/first", "scaffold")
		large := make([]byte, maxSentBytes+1)
		rand.NewChaCha8([32]byte{seed}).Read(large)
		s := must(w.other.Confirm(w.Context()))
		made := compose.Pack{Hash: hashtest.Hash}
		c := must(newDraft(w.Context(), hashtest.Hash, s.Objects(w.Context()), nil, nil).commit(first)).Commit
		c.Parents = []git.ID{first}
		c.Tree = must(made.Tree(s.Objects(w.Context()), c.Tree, []compose.Edit{{Path: "large", Content: large}, {Path: "scaffold", Delete: true}}))
		s.Release()
		change := Change{Branch: git.DefaultBranch, Strategy: strategy, Source: must(made.Add(git.TypeCommit, compose.CommitBody(c)))}
		w.happen = func() { // It is refused if the landing came first.
			push.Do(w.Context(), w.other, push.Request{Updates: []wal.Update{{Name: git.DefaultBranch, Old: w.root, New: first}}})
		}
		if err := w.land(Request{Change: change, Pack: bytes.NewReader(made.Bytes()), Grant: &auth.Grant{}}); err != nil {
			w.Fatal(err)
		}
		if files, _ := w.check(); files != 2 {
			w.Errorf("the branch has %d files, want the root's and the large one", files)
		}
	})
}
