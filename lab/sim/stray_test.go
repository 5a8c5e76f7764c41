package sim

import (
	"bytes"
	"context"
	"errors"
	"io"
	"regexp"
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
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/repo/push"
)

// From firstStraySeed on, a server's address comes to lead to an empty store during a first push, which does not wait for every
// check of the store. Meanwhile strangers are redirected, and clients list a repository that the server has not yet read.
const firstStraySeed = 1 << 14

func (w *world) strays() bool { return w.seed >= firstStraySeed && w.seed < 2*firstStraySeed }

var strayBugs = []bug{
	{
		"first-swap-is-not-checked", regexp.MustCompile(`acknowledged in another store`),
		[]edit{{"bucket/pinned.go", "opts...); old != Absent {", "opts...); true {"}},
	},
	{
		"presumed-beginning-is-not-checked", regexp.MustCompile(`after the store had changed`),
		[]edit{{"log/commit/beginning.go", "return bucket.CheckStore(ctx, s.config.Bucket)", "return nil"}},
	},
	{
		"presuming-read-answers-a-listing", regexp.MustCompile(`listed as empty`),
		[]edit{{"log/confirm/confirm.go", "read.presuming && len(r.sent) == 0 && ", "read.presuming && "}},
	},
}

func TestSchedulesWithAnotherStore(t *testing.T) {
	tally := runSchedules(t, firstStraySeed+*first, max(minLargeBlobSeeds, seedCount()/(4*largeBlobEvery)))
	for _, event := range []string{"first push: accepted", "first push: refused", "first push: unknown"} {
		if !t.Failed() && tally[event] == 0 {
			t.Errorf("no schedule has had a %q, so the simulation no longer tests that", event)
		}
	}
}

func TestFirstPushWaitsForTwoReadsAndTwoWritesOnceItIsListed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const read, write = 10 * time.Millisecond, 30 * time.Millisecond
		s := newStraying(t, t.TempDir(), func(call buckettest.Call) time.Duration {
			if call.Op == buckettest.Put || call.Op == buckettest.Swap {
				return write
			}
			return read
		})
		begun := time.Now()
		must(s.gate.PositionToSeal(t.Context(), newName))
		redirected := time.Now()
		must(0, s.pushFirst(newName))
		if redirect, post := redirected.Sub(begun), time.Since(redirected); redirect > read || post > 2*read+2*write {
			t.Errorf("the redirect takes %v and the POST %v, want %v and %v", redirect, post, read, 2*read+2*write)
		}
		defer s.close()
		for _, key := range []string{newName.NameKey(), newName.BegunKey()} {
			if _, _, err := s.ours.Get(t.Context(), key, bucket.Absent); err != nil {
				t.Errorf("%s: %v; want it written by the time that the server has stopped", key, err)
			}
		}
	})
}

const oldName, newName wal.Repo = "acme/old", "acme/new"

// A straying server has one address for its store. That leads to ours until strayed is set.
type straying struct {
	bucket.Bucket
	ours, other *buckettest.Memory
	strayed     atomic.Bool
	takes       func(buckettest.Call) time.Duration

	t     *testing.T
	gate  *access.Gate
	token string
	close func()
}

func newStraying(t *testing.T, dir string, takes func(buckettest.Call) time.Duration) *straying {
	s := &straying{t: t, ours: buckettest.NewMemory(), other: buckettest.NewMemory(), takes: takes}
	s.Bucket = s.ours
	must(bucket.Write(t.Context(), s.ours, "id", []byte("ours")))
	keys := must(auth.ParseKeys(auth.NewSecret()))
	s.token = must(keys.Mint(auth.Grant{Subject: "ann", Repos: []string{"*"}, Access: auth.Write, Expires: time.Now().Add(time.Hour)}))
	start := func() {
		pinned, disk := bucket.NewPinned(s), must(cache.Open(dir, 0))
		pinned.Pin("id", "ours")
		s.gate = &access.Gate{Keys: keys, Replicas: propose.New(replica.Config{Bucket: pinned, Cache: disk}, propose.Config{Serving: true})}
		s.close = func() {
			s.gate.Replicas.Close()
			disk.Close()
			time.Sleep(time.Second) // A ping may be on its way.
		}
	}
	start()
	must(0, s.pushFirst(oldName))
	s.close()
	start()
	return s
}

// reach returns the store that a call arrives at, half-way through its time. Answer takes the other half.
func (s *straying) reach(op buckettest.Op, key string) (_ bucket.Bucket, answer func()) {
	half := s.takes(buckettest.Call{Op: op, Key: key}) / 2
	time.Sleep(half)
	if s.strayed.Load() {
		return s.other, func() { time.Sleep(half) }
	}
	return s.ours, func() { time.Sleep(half) }
}

func (s *straying) Get(ctx context.Context, key string, known bucket.Version, opts ...bucket.Option) ([]byte, bucket.Info, error) {
	store, answer := s.reach(buckettest.Get, key)
	defer answer()
	return store.Get(ctx, key, known, opts...)
}

func (s *straying) List(ctx context.Context, prefix, after string, limit int) ([]bucket.Info, error) {
	store, answer := s.reach(buckettest.List, prefix)
	defer answer()
	return store.List(ctx, prefix, after, limit)
}

func (s *straying) Put(ctx context.Context, key string, body io.ReaderAt, size int64, opts ...bucket.Option) error {
	store, answer := s.reach(buckettest.Put, key)
	defer answer()
	return store.Put(ctx, key, body, size, opts...)
}

func (s *straying) Swap(ctx context.Context, key string, old bucket.Version, body []byte, opts ...bucket.Option) (bucket.Version, error) {
	store, answer := s.reach(buckettest.Swap, key)
	defer answer()
	return store.Swap(ctx, key, old, body, opts...)
}

// pushFirst is the POST of a push whose listing was at position zero.
func (s *straying) pushFirst(repo wal.Repo) error {
	c, err := s.gate.Authorize(s.t.Context(), access.Request{Token: s.token, Creates: true}, repo, auth.Write)
	if err != nil {
		return err
	}
	defer c.Close()
	blob := newObject(git.TypeBlob, []byte("first"), nil)
	_, err = c.Push(s.t.Context(), push.Request{
		Updates: []wal.Update{{Name: "refs/tags/first", New: blob.id}}, Pack: bytes.NewReader(packOf([]*object{blob})),
		Identity: wal.Request{Since: new(wal.Position)},
	})
	return err
}

// listsAsEmpty is the listing of a push.
func (s *straying) listsAsEmpty(repo wal.Repo) bool {
	c := must(s.gate.Authorize(s.t.Context(), access.Request{Token: s.token, OnlyReads: true}, repo, auth.Write))
	defer c.Close()
	snapshot, err := c.ReadToUpload(s.t.Context())
	if err != nil {
		return false
	}
	defer snapshot.Release()
	return snapshot.Life != wal.Alive
}

func (w *world) runStraying() {
	const rounds, span = 40, 60 * time.Millisecond
	for range rounds {
		s := newStraying(w.t, w.t.TempDir(), func(call buckettest.Call) time.Duration {
			return w.dice("store", call.Key).between(5*time.Millisecond, 20*time.Millisecond)
		})
		d := w.dice("round")
		var all sync.WaitGroup
		after := func(wait time.Duration, do func()) {
			all.Go(func() {
				time.Sleep(wait)
				do()
			})
		}
		after(d.between(0, 2*span), func() { s.strayed.Store(true) })
		after(d.between(0, span), func() { w.pushFirstAstray(s) })
		listed := d.between(span, 2*span)
		after(listed+pick(d, 0, d.between(0, 10*time.Millisecond)), func() { _, _ = s.gate.PositionToSeal(w.t.Context(), oldName) })
		after(listed, func() {
			if s.listsAsEmpty(oldName) {
				w.violation("%s is listed as empty", oldName)
			}
		})
		all.Wait()
		s.close()
	}
}

func (w *world) pushFirstAstray(s *straying) {
	hadStrayed := s.strayed.Load()
	err := s.pushFirst(newName)
	w.logf("the first push: %v", err)
	_, _, errOurs := s.ours.Get(w.t.Context(), newName.IndexKey(), bucket.Absent)
	switch written := must(bucket.ListAll(w.t.Context(), s.other, "")); {
	case err == nil && errOurs != nil:
		w.violation("a first push was acknowledged in another store")
	case err == nil:
		w.count("first push: accepted", 1)
	case hadStrayed && (len(written) > 0 || errors.Is(err, replica.ErrUnknown)):
		w.violation("a push that began after the store had changed wrote %v there, and ended with: %v", written, err)
	case errors.Is(err, replica.ErrUnknown):
		w.count("first push: unknown", 1)
	case errOurs == nil:
		w.violation("a first push was refused, and has applied: %v", err)
	default:
		w.count("first push: refused", 1)
	}
}
