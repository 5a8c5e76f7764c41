package server

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
)

const parent, child, grandchild wal.Repo = "acme/app", "ann/app", "bob/app"

func ofFamily(c buckettest.Call) bool { return strings.Contains(c.Key, "/app") }

func writesToFamily(c buckettest.Call) bool {
	return ofFamily(c) && (c.Op == buckettest.Put || c.Op == buckettest.Swap || c.Op == buckettest.Delete)
}

// purgeAndPutBack leaves a fork for which its parent has stopped keeping files.
func (n *node) purgeAndPutBack(fork wal.Repo) {
	defer n.backUp(fork)()
	n.purge(fork)
	n.gc(parent)
}

// forkAndRollBack makes a fork, and then puts its first ancestor's index back.
func (s *site) forkAndRollBack(from, to wal.Repo) {
	defer s.backUpKeys(parent.IndexKey())()
	n := s.start()
	defer n.stop()
	n.fork(from, to)
}

// outgrowParent has the child replace files that it shared. Putting it back makes it need them again.
func (n *node) outgrowParent() (putBack func()) {
	putBack = n.backUp(child)
	n.commit(child, "undone")
	n.gc(child)
	return putBack
}

func TestCommitToAForkThatWasPutBackOutlivesItsParent(t *testing.T) {
	t.Parallel()
	for _, warm := range []bool{false, true} {
		atSite(t, func(s *site) {
			n, writer := s.start(), s.start()
			n.create(parent)
			n.gc(parent)
			n.fork(parent, child)
			if warm {
				writer.commit(child, "before")
			}
			n.purgeAndPutBack(child)
			writer.commit(child, "after")
			writer.stop()
			n.purge(parent)
			s.checkWhole(child, "after")
		})
	}
}

func TestCommitToAForkThatIsPutBackDuringItsParentsSweepIsKept(t *testing.T) {
	t.Parallel()
	atSite(t, func(s *site) {
		n := s.start()
		n.create(parent)
		n.gc(parent)
		s.forkAndRollBack(parent, child)
		putBack := n.outgrowParent()
		sweeper := s.start()
		sweeper.commit(parent, "more")
		reached := sweeper.at(0, func(c buckettest.Call) bool { return c.Op == buckettest.Delete }, func() {
			putBack()
			n.commit(child, "after")
		})
		sweeper.gc(parent)
		if !reached() {
			s.Fatal("nothing was swept")
		}
		s.checkWhole(child, "after")
	})
}

func TestForkThatIsPutBackWhileItsParentIsDamagedLosesNoCommit(t *testing.T) {
	t.Parallel()
	atSite(t, func(s *site) {
		n := s.start()
		n.create(parent)
		n.gc(parent)
		n.fork(parent, child)
		putBack := n.outgrowParent()
		n.gc(parent)
		n.stop()
		putBack()

		mend, writer := s.damage(parent.IndexKey()), s.start()
		_, err := writer.ask("POST "+apiOf(child)+"/commits", adding("after"))
		mend()
		if err != nil {
			writer.commit(child, "after")
		}
		writer.stop()
		s.start().purge(parent)
		s.checkWhole(child, "after")
	})
}

func TestForkWithADeletedNamesakeOutlastsARollbackOfItsParent(t *testing.T) {
	t.Parallel()
	atSite(t, func(s *site) {
		n := s.start()
		n.create(parent)
		n.gc(parent)
		n.fork(parent, child)
		n.delete(child)
		n.commit(parent, "second")
		n.gc(parent)
		s.forkAndRollBack(parent, child)
		s.checkWhole(child, "second")
		n.purge(parent)
		s.checkWhole(child, "second")
	})
}

func TestUndeleteWhoseServerDiesAtAnyWriteCanBeRepeated(t *testing.T) {
	t.Parallel()
	for _, name := range []wal.Repo{child, grandchild} {
		t.Run(string(name), func(t *testing.T) { undeleteAndDie(t, name) })
	}
}

func undeleteAndDie(t *testing.T, name wal.Repo) {
	t.Parallel()
	atEveryStep(t, func(s *site, step int) bool {
		n := s.start()
		n.create(parent)
		n.gc(parent)
		n.fork(parent, child)
		n.purgeAndPutBack(child)
		n.delete(child)

		var writes atomic.Int64
		victim := s.start()
		victim.store.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			if writesToFamily(call) && writes.Add(1) > int64(step) {
				return bucket.ErrUnavailable
			}
			return apply()
		})
		undelete := "POST " + apiOf(child) + "/undelete"
		_, cutOff := victim.ask(undelete, named(name))
		victim.stop()
		if _, err := n.ask(undelete, named(name)); err != nil && !strings.Contains(err.Error(), "exists") {
			s.Error(err)
		}
		n.purge(parent)
		s.start().gc(name) // Until then verify also checks the deleted fork, whose files have gone.
		s.checkWhole(name)
		return cutOff != nil
	})
}

// The first ancestor is rolled back after each fork, so its log has heard of none. The fork that it can find is purged meanwhile.
func TestForkOfAForkThatIsMadeAtAnyStepOfACollectionIsWhole(t *testing.T) {
	t.Parallel()
	atEveryStep(t, func(s *site, step int) bool {
		const last wal.Repo = "zed/app"
		n := s.start()
		n.create(parent)
		n.gc(parent)
		n.fork(parent, child)
		s.forkAndRollBack(child, grandchild)
		n.purge(child)
		n.commit(parent, "more")
		n.gc(parent)

		sweeper := s.start()
		looksBeyondItsIndex := func(c buckettest.Call) bool {
			isCommitters := c.Key == parent.IndexKey() || strings.HasPrefix(c.Key, wal.MarkerPrefix) // The collection need not wait for those.
			return ofFamily(c) && !isCommitters && (c.Op == buckettest.Get || c.Op == buckettest.List)
		}
		reached := sweeper.at(step, looksBeyondItsIndex, func() {
			s.forkAndRollBack(grandchild, last)
			n.purge(grandchild)
			n.gc(parent)
		})
		_, _ = sweeper.ask("POST "+apiOf(parent)+"/gc", "") // The pause may fail it.
		if !reached() {
			return false
		}
		s.checkWhole(last)
		return true
	})
}

func TestForkThatOutlastsARollbackOfTheBucketIsWholeAndSeesNothingLater(t *testing.T) {
	t.Parallel()
	for undone := int64(1); undone <= 4; undone++ {
		t.Run(fmt.Sprint(undone, " writes undone"), func(t *testing.T) {
			t.Parallel()
			atEveryStep(t, func(s *site, step int) bool {
				n := s.start()
				n.create(parent)
				rollBackParent := s.backUpKeys(parent.IndexKey())
				n.commit(parent, "second")
				var (
					writes atomic.Int64
					backup atomic.Pointer[buckettest.Memory]
				)
				n.store.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
					// The fork's record is written beside its last swap, and may come after it, as the marks of its log do. A rollback then undoes the fork itself.
					if writesToFamily(call) && wal.KindOf(call.Key) != wal.KindRecord && call.Key != child.BegunKey() && call.Key != child.NameKey() {
						since := writes.Add(1) - 1 - int64(step)
						if since >= 0 {
							backup.CompareAndSwap(nil, s.bucket.Copy())
						}
						if since == undone {
							s.bucket.Become(backup.Load())
						}
					}
					return apply()
				})
				_, err := n.ask("POST "+apiOf(parent)+"/forks", named(child))
				n.stop()
				reached := writes.Load() > int64(step)+undone
				if err != nil && reached {
					return true
				}
				if reached { // It may have lost its pin.
					n = s.start()
					n.gc(child)
					n.stop()
				}
				s.checkWhole(child, "second")

				rollBackParent()
				n = s.start()
				n.do("PUT "+lfsOf(parent, "private"), "private")
				if _, err := n.ask("GET "+lfsOf(child, "private"), ""); !strings.Contains(fmt.Sprint(err), "404") {
					s.Errorf("the fork answers %v for its parent's later object; want 404", err)
				}
				return reached
			})
		})
	}
}

func TestSuccessorOfAForkThatWasPutBackOutlivesThatForksParent(t *testing.T) {
	t.Parallel()
	atSite(t, func(s *site) {
		n := s.start()
		n.create(parent)
		n.gc(parent)
		n.fork(parent, child)
		n.purgeAndPutBack(child)
		n.delete(child)
		n.create(child)
		n.stop()
		s.start().purge(parent)
		s.start().do("GET "+apiOf(child)+"/bundle", "")
	})
}

// If its parent has replaced the files, the undelete copies them. The deleted one, which is kept beside it, loses its own.
func TestForkThatWasPutBackAndUndeletedTakesCommitsOnceItsParentIsPurged(t *testing.T) {
	t.Parallel()
	for _, replaced := range []bool{false, true} {
		atSite(t, func(s *site) {
			n := s.start()
			n.create(parent)
			n.gc(parent)
			n.fork(parent, child)
			if replaced {
				n.fork(parent, "acme/keeper")
				n.commit(parent, "more")
			}
			n.purgeAndPutBack(child)
			for _, pin := range must(bucket.ListAll(t.Context(), s.bucket, parent.PinPrefix())) {
				must(0, s.bucket.Delete(t.Context(), pin.Key))
			}
			n.delete(child)
			n.do("POST "+apiOf(child)+"/undelete", "")
			n.stop()
			s.start().purge(parent)
			n = s.start()
			_, _ = n.ask("POST "+apiOf(child)+"/verify", "") // It may report what the deleted one has lost.
			n.commit(child, "after")
			n.gc(child)
			s.checkWhole(child, "after")
		})
	}
}
