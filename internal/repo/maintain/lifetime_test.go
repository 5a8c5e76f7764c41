package maintain

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/access/accesstest"
	forks "kedge.dev/kedge/internal/repo/fork"
)

const testLifetime = 20 * time.Minute

func (s *server) forkWithLifetime(name wal.Repo) *server {
	parent, fork := accesstest.Admin(s.replicas, s.repo, ""), accesstest.Admin(s.replicas, name, "")
	defer parent.Close()
	defer fork.Close()
	must(s.Forks.Fork(s.Context(), parent, fork, forks.Options{LifetimeSeconds: int64(testLifetime / time.Second)}))
	return s.on(name)
}

func (w *world) checkLife(repo wal.Repo, want wal.Life) {
	w.Helper()
	if got := w.start().on(repo).state().Life; got != want {
		w.Fatalf("the life of %s is %v; want %v", repo, got, want)
	}
}

// The waits are by the world's fake clock.
func TestForkIsDeletedAfterItsLifetimeAndCanBeUndeleted(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		w.start().ExpireForks(func() bool { return true })
		main := s.pushMany(git.ID{}, 0, 1)
		fork := s.forkWithLifetime(child)
		fork.fork(grandchild)
		time.Sleep(testLifetime - time.Second)
		main = fork.pushMany(main, 1, 1)
		w.checkLife(child, wal.Alive)
		time.Sleep(2 * time.Minute)
		w.checkLife(child, wal.Deleted)
		w.checkLife(grandchild, wal.Alive)
		if notes, _ := w.usage(wal.ExpiryPrefix); notes > 0 {
			t.Errorf("%d notes are left", notes)
		}
		must(0, fork.undelete(fork.state().Log.Deleted, child))
		time.Sleep(2 * testLifetime)
		fork.gc()
		w.checkFork(child, main)
	})
}

func TestLifetimeOfAForkDoesNotEndItsSuccessor(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.ExpireForks(func() bool { return true })
		s.pushMany(git.ID{}, 0, 1)
		s.forkWithLifetime(child).deleteAndReuse()
		s.forkWithLifetime(grandchild).log(wal.Entry{Delete: &wal.Delete{}})
		time.Sleep(testLifetime / 2)
		s.forkWithLifetime(grandchild)
		time.Sleep(testLifetime - time.Second)
		w.checkLife(grandchild, wal.Alive)
		time.Sleep(3 * time.Minute)
		w.checkLife(grandchild, wal.Deleted)
		w.checkLife(child, wal.Alive)
		if notes, _ := w.usage(wal.ExpiryPrefix); notes > 0 {
			t.Errorf("%d notes are left", notes)
		}
	})
}

func TestForkWhoseNoteIsLostEndsInASweep(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.pushMany(git.ID{}, 0, 1)
		s.forkWithLifetime(child)
		for _, o := range must(bucket.ListAll(w.Context(), w.bucket, wal.ExpiryPrefix)) {
			must(0, w.bucket.Delete(w.Context(), o.Key))
		}
		w.outlive(testLifetime)
		s.sweepAll()
		w.checkLife(child, wal.Deleted)
	})
}

func TestForkWhoseServerDiesLivesNoLonger(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		maker := w.start()
		w.start().ExpireForks(func() bool { return true })
		maker.pushMany(git.ID{}, 0, 1)
		maker.forkWithLifetime(child)
		maker.killAt(0)
		time.Sleep(testLifetime - time.Second)
		w.checkLife(child, wal.Alive)
		time.Sleep(2 * time.Minute)
		w.checkLife(child, wal.Deleted)
	})
}

func TestForkEndsThoughTheStoreDropsItsNextNote(t *testing.T) {
	inWorld(t, func(w *world) {
		s, looker := w.start(), w.start()
		var isDropped atomic.Bool
		looker.client.Intercept(func(ctx context.Context, call buckettest.Call, apply func() error) error {
			err := apply()
			if strings.HasPrefix(call.Key, wal.ExpiryPrefix) && call.Op == buckettest.Put && !isDropped.Swap(true) {
				must(0, w.bucket.Delete(ctx, call.Key))
			}
			return err
		})
		looker.ExpireForks(func() bool { return true })
		s.pushMany(git.ID{}, 0, 1)
		s.forkWithLifetime(child)
		time.Sleep(testLifetime + 2*time.Minute)
		if !isDropped.Load() {
			t.Fatal("no note was dropped")
		}
		w.checkLife(child, wal.Deleted)
	})
}
