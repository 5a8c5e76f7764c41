package maintain

import (
	"bytes"
	"compress/zlib"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/prune"
	"kedge.dev/kedge/internal/log/age"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/level"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/push"
	"kedge.dev/kedge/internal/repo/verify"
)

const (
	testRepo   wal.Repo = "acme/app"
	testRetain          = time.Hour
)

// Most stories have a heap of a few megabytes, which Go would collect hundreds of times a second.
func TestMain(m *testing.M) {
	ballast := make([]byte, 128<<20) // It is never touched, so it takes no memory.
	m.Run()
	runtime.KeepAlive(ballast)
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A world is a bucket and the servers on it, none of which can reach another.
// Its clock is fake, so a retention window passes at once.
type world struct {
	*testing.T
	bucket *buckettest.Memory
	retain time.Duration
	// precise has the servers tick five times a second, for a story that is timed to the second.
	precise bool
	level   *level.Level
	// While hasty is above zero, no sweep waits for the marks of answers that have just begun.
	hasty atomic.Int64
}

// inWorld runs a story on a new bucket, and so at the newest format level.
func inWorld(t *testing.T, story func(*world)) {
	t.Helper()
	inWorldAt(t, wal.NewestFormat, story)
}

func inWorldAt(t *testing.T, format wal.Format, story func(*world)) {
	t.Helper()
	if format < wal.Format9 {
		hashtest.NeedSHA1(t)
	}
	synctest.Test(t, func(t *testing.T) {
		w := &world{T: t, bucket: buckettest.NewMemory(), retain: testRetain}
		w.Cleanup(func() { time.Sleep(time.Minute) }) // Lets the last timers fire, once all servers have stopped.
		w.level = must(level.Open(w.Context(), w.bucket))
		must(0, w.level.Raise(w.Context(), format))
		story(w)
	})
}

// long marks a test that takes a while under the race detector.
func long(t *testing.T) {
	t.Helper()
	if testing.Short() {
		t.Skip("long")
	}
	t.Parallel()
}

// newClock returns one that no server's faults reach.
func (w *world) newClock() *age.Clock {
	if w.precise {
		return age.NewClock(w.bucket, 0)
	}
	return age.NewClock(w.bucket, w.retain)
}

// outlive waits until the ticks have counted a time.
func (w *world) outlive(d time.Duration) { time.Sleep(d + w.newClock().Lag()) }

func (w *world) outliveRetention() { w.outlive(w.retain) }

type server struct {
	*world
	client   *buckettest.Memory
	replicas *propose.Set
	*Service
	repo wal.Repo
	// tends says that it is told of its commits.
	tends bool
	// shutDown is due at the end of the story. Until then the server keeps time, which is dear if days pass.
	shutDown func()
}

// start returns a server with an empty disk, which maintains only on request.
func (w *world) start() *server { return w.startWith(func(*server, *replica.Config) {}) }

// startTending returns a server that maintains by itself.
func (w *world) startTending() *server {
	return w.startWith(func(s *server, c *replica.Config) {
		s.tends = true
		c.OnUnprepared = func(repo wal.Repo) { s.OnUnprepared(repo) }
	})
}

func (w *world) startWith(adjust func(*server, *replica.Config)) *server {
	disk := must(cache.Open(w.TempDir(), 0))
	s := &server{world: w, client: w.bucket.Client(), repo: testRepo}
	config := replica.Config{Bucket: s.client, Cache: disk, Clock: w.newClock()}
	adjust(s, &config)
	s.replicas = propose.New(config, propose.Config{
		Level:     w.level,
		GuardFork: func(ctx context.Context, repo wal.Repo) error { return s.Forks.Guard(ctx, repo) },
		OnCommit: func(repo wal.Repo, head commit.Head, n commit.Added) {
			if s.tends {
				s.OnCommit(repo, head, n)
			}
		},
	})
	s.replicas.KeepTime()
	s.Service = New(Config{Bucket: s.client, Replicas: s.replicas, Retain: w.retain, Processors: 4})
	s.markedWithin = func(retain time.Duration) time.Duration {
		if w.hasty.Load() > 0 {
			return 0
		}
		return replica.MarkedWithin(retain)
	}
	s.shutDown = sync.OnceFunc(func() {
		s.Close()
		s.replicas.Close()
		_ = disk.Close()
	})
	w.Cleanup(s.shutDown)
	return s
}

func (s *server) Verify(ctx context.Context, repo wal.Repo, progress func(string)) (verify.Verification, error) {
	return s.Verifier.Verify(ctx, repo, progress)
}

func (s *server) Repair(ctx context.Context, repo wal.Repo, from verify.Source, dir string, progress func(string)) (verify.Repaired, error) {
	return s.Verifier.Repair(ctx, repo, from, dir, progress)
}

// on returns the same server, at work on another repository.
func (s *server) on(repo wal.Repo) *server {
	other := *s
	other.repo = repo
	return &other
}

func (s *server) with(fn func(*propose.Proposer, *replica.Snapshot)) {
	c := s.replicas.Open(s.repo)
	defer c.Close()
	snap := must(c.Confirm(s.Context()))
	defer snap.Release()
	fn(c, snap)
}

// state is for looking at facts: its refs may no longer be readable.
func (s *server) state() (state *wal.State) {
	s.with(func(_ *propose.Proposer, snap *replica.Snapshot) { state = snap.State })
	return state
}

// lfsKey names an LFS object in the log, and returns the key at which to store it.
func (s *server) lfsKey(oid string) string {
	state := s.state()
	key := state.NewLFSKey(oid)
	s.log(wal.Entry{AddLFS: &wal.AddLFS{Key: key, Folder: state.LFSFolder()}})
	return key.String()
}

func (s *server) log(e wal.Entry) (code wal.Code) {
	s.with(func(c *propose.Proposer, snap *replica.Snapshot) {
		code = must(c.Propose(s.Context(), snap.State, e)).Code
	})
	return code
}

func (s *server) tryPush(branch string, from, to git.ID, objects ...object) error {
	c := s.replicas.Open(s.repo)
	defer c.Close()
	request := push.Request{Actor: "tester", Rights: wal.MayChangeDefault, Updates: []wal.Update{{Name: "refs/heads/" + branch, Old: from, New: to}}}
	if len(objects) > 0 {
		request.Pack = bytes.NewReader(packOf(objects))
	}
	_, err := push.Do(s.Context(), c, request)
	return err
}

func (s *server) push(branch string, from git.ID, c change) git.ID {
	s.Helper()
	if err := s.tryPush(branch, from, c.id, c.objects...); err != nil {
		s.Fatalf("push %s: %v", branch, err)
	}
	return c.id
}

func (s *server) delete(branch string, from git.ID) { s.push(branch, from, change{}) }

func (s *server) gc() Report {
	s.Helper()
	report, err := s.GC(s.Context(), s.repo, Options{}, func(string) {})
	if err != nil {
		s.Fatal(err)
	}
	return report
}

// gc collects as the sweep of idle repositories does.
func gc(ctx context.Context, j *job) error {
	plan, err := planGC(ctx, j)
	if err != nil {
		return err
	}
	return errors.Join(plan.sweep(ctx), j.untidy)
}

func (s *server) stores(id git.ID) (found bool) {
	s.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
		_, found, _ = pack.NewSet(nil, must(snap.Files(s.Context(), snap.Packs))...).Find(id)
	})
	return found
}

// read walks all that an object reaches, as a clone does.
func read(set *pack.Set, tip git.ID) error {
	seen := map[git.ID]bool{}
	var visit func(git.ID) error
	visit = func(id git.ID) error {
		if seen[id] {
			return nil
		}
		seen[id] = true
		t, body, err := set.Read(id)
		if err != nil {
			return err
		}
		return prune.Links(hashtest.Hash, t, nil, body, visit)
	}
	return visit(tip)
}

// check fails unless the bucket alone holds a sound repository with these commits.
func (w *world) check(commits ...git.ID) {
	w.Helper()
	s := w.start()
	defer s.shutDown()
	if _, err := s.Verify(w.Context(), testRepo, func(string) {}); err != nil {
		w.Fatal(err)
	}
	s.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
		for _, id := range commits {
			if err := read(snap.Objects(w.Context()), id); err != nil {
				w.Fatalf("commit %v: %v", id, err)
			}
		}
	})
}

// usage leaves out the counter, which is no repository's.
func (w *world) usage(prefix string) (keys int, size int64) {
	for _, o := range must(w.bucket.List(context.WithoutCancel(w.Context()), prefix, "", 1<<30)) { // An interceptor may outlive its test.
		if o.Key != age.Key && o.Key != level.Key {
			keys, size = keys+1, size+o.Size
		}
	}
	return keys, size
}

func isWrite(c buckettest.Call) bool {
	return c.Op == buckettest.Put || c.Op == buckettest.Swap || c.Op == buckettest.Delete
}

func anyCall(buckettest.Call) bool { return true }

// pauseAt runs meanwhile when the server is about to make its n'th matching
// call, counting from 0. The result reports whether it got that far.
func (s *server) pauseAt(n int, match func(buckettest.Call) bool, meanwhile func()) (reached func() bool) {
	var calls atomic.Int64
	done := make(chan struct{})
	s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
		if call.Op == buckettest.Put && wal.KindOf(call.Key) == wal.KindRecord && match(call) {
			// A record is written beside its swap. If they were counted in either order, the steps could miss one.
			time.Sleep(time.Nanosecond)
		}
		if match(call) && calls.Add(1) == int64(n+1) {
			defer close(done)
			s.hasty.Add(1) // Or the server would give its call up, and never meet the result.
			defer s.hasty.Add(-1)
			meanwhile()
		}
		return apply()
	})
	return func() bool {
		s.client.Intercept(nil)
		if calls.Load() <= int64(n) {
			return false
		}
		<-done
		return true
	}
}

// killAt fails the server's n'th write and all after it, and then ends the context.
func (s *server) killAt(n int) context.Context {
	ctx, kill := context.WithCancel(s.Context())
	s.Cleanup(kill)
	var writes atomic.Int64
	s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
		if isWrite(call) && writes.Add(1) > int64(n) {
			kill()
			return errors.New("killed")
		}
		return apply()
	})
	return ctx
}

// atEveryStep tells a story for n = 0, 1, ... until it reports that there was no
// such step.
func atEveryStep(t *testing.T, story func(w *world, n int) bool) {
	t.Helper()
	n := 0
	for reached := true; reached; n++ {
		inWorld(t, func(w *world) { reached = story(w, n) })
		if t.Failed() {
			t.Fatalf("failed at step %d", n)
		}
	}
	if n < 3 {
		t.Fatalf("only %d steps were tried", n)
	}
}

// An object is sent as a delta if it has a base.
type object struct {
	kind git.Type
	body []byte
	base *object
}

func (o object) id() git.ID { return hashtest.Sum(o.kind, o.body) }

// blob returns bytes that do not compress.
func blob(seed, size int) object {
	body := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)}).Read(body)
	return object{kind: git.TypeBlob, body: body}
}

func (o object) edited(line string) object {
	return object{kind: o.kind, body: append(slices.Clone(o.body), line...), base: &o}
}

// A change is a commit and the objects that a push of it sends.
type change struct {
	id      git.ID
	objects []object
}

// naming returns a commit of one file, which it does not send.
func naming(file object, parents ...git.ID) change {
	tree := object{kind: git.TypeTree, body: git.TreeEntry{Mode: git.ModeFile, Name: []byte("file"), ID: file.id()}.Append(hashtest.Hash, nil)}
	body := fmt.Appendf(nil, "tree %v\n", tree.id())
	for _, parent := range parents {
		body = fmt.Appendf(body, "parent %v\n", parent)
	}
	body = append(body, "author A <a@example.com> 1 +0000\ncommitter A <a@example.com> 1 +0000\n\nwork\n"...)
	c := object{kind: git.TypeCommit, body: body}
	return change{id: c.id(), objects: []object{c, tree}}
}

// adding returns a commit of one file, which it sends.
func adding(file object, parents ...git.ID) change {
	c := naming(file, parents...)
	c.objects = append(c.objects, file)
	return c
}

func packOf(objects []object) []byte { return packAtLevel(objects, zlib.NoCompression) }

func packAtLevel(objects []object, level int) []byte {
	out := bytes.NewBuffer(pack.AppendPackHeader(nil, len(objects)))
	stream := must(zlib.NewWriterLevel(out, level)) // One for all: it takes a megabyte.
	for _, o := range objects {
		h, data := pack.Header{Kind: pack.Kind(o.kind)}, o.body
		if o.base != nil {
			h, data = pack.Header{Kind: pack.KindRefDelta, BaseID: o.base.id()}, pack.Delta(o.base.body, o.body)
		}
		h.Size = int64(len(data))
		out.Write(h.Append(nil))
		stream.Reset(out)
		must(stream.Write(data))
		must(0, stream.Close())
	}
	return hashtest.WithTrailer(out.Bytes())
}

// A littered repository has a live branch and an expired one. Both are large
// enough that replicas keep them on disk.
type littered struct {
	main, garbage git.ID
	garbageFile   object
}

const litterBytes = 300 << 10

func (s *server) litter() (l littered) {
	l.main = s.push("main", git.ID{}, adding(blob(1, litterBytes)))
	l.garbageFile = blob(2, litterBytes)
	l.garbage = s.push("old", git.ID{}, adding(l.garbageFile, l.main))
	l.main = s.push("main", l.main, adding(blob(3, 100), l.main))
	s.delete("old", l.garbage)
	s.outliveRetention()
	return l
}

// checkFreed fails unless the bucket holds little more than the live branch.
func (w *world) checkFreed() {
	w.Helper()
	if _, size := w.usage(wal.DataPrefix); size > litterBytes*3/2 {
		w.Fatalf("the bucket holds %d bytes: %v", size, must(w.bucket.List(w.Context(), wal.DataPrefix, "", 100)))
	}
}
