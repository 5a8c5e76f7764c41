package maintain

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/age"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/derive"
)

// A leak is a repository whose main has been rewritten to be rid of a secret.
type leak struct {
	secret    object
	base, bad change
	main      git.ID
}

func (s *server) leakAndRewrite(secretBytes int) (l leak) {
	l.secret, l.base = blob(66, secretBytes), adding(blob(1, 100))
	l.bad = adding(l.secret, l.base.id)
	s.push("main", git.ID{}, l.base)
	s.push("main", l.base.id, l.bad)
	l.main = s.push("main", l.bad.id, adding(blob(2, 100), l.base.id))
	return l
}

func (l leak) request() PurgeRequest {
	return PurgeRequest{Objects: []git.ID{l.secret.id()}, Repos: []string{"*"}}
}

func (s *server) tryPurge(ctx context.Context, r PurgeRequest) (PurgeReport, error) {
	return s.Purge(ctx, s.repo, r, func(string) {})
}

func (s *server) purgeWholly(r PurgeRequest) PurgeReport {
	s.Helper()
	report, err := s.tryPurge(s.Context(), r)
	if err != nil || len(report.Unreached)+report.Hidden > 0 {
		s.Fatalf("the purge is not complete: %+v, %v", report, err)
	}
	return report
}

// keysWithPartOf finds an object's bytes, which do not compress.
func (w *world) keysWithPartOf(o object) (keys []string) {
	for _, info := range must(bucket.ListAll(w.Context(), w.bucket, "")) {
		if data, _, _ := w.bucket.Get(w.Context(), info.Key, bucket.Absent); bytes.Contains(data, o.body[20:60]) {
			keys = append(keys, info.Key)
		}
	}
	return keys
}

// checkPurged fails unless the repositories are sound, neither this server nor the bucket has the secret, and no push brings it back.
func (s *server) checkPurged(l leak, repos ...wal.Repo) {
	s.Helper()
	if keys := s.keysWithPartOf(l.secret); len(keys) > 0 {
		s.Fatalf("the secret is still in %v", keys)
	}
	s.checkBanned(l, repos...)
}

func (s *server) checkBanned(l leak, repos ...wal.Repo) {
	s.Helper()
	for _, repo := range repos {
		s.checkFork(repo, l.main)
		s.on(repo).with(func(_ *propose.Proposer, snap *replica.Snapshot) {
			for _, o := range l.bad.objects {
				if _, _, err := snap.Objects(s.Context()).Read(o.id()); err == nil {
					s.Fatalf("%s still gives out the %v", repo, o.kind)
				}
			}
		})
		if err := s.on(repo).tryPush("again", git.ID{}, l.bad.id, l.bad.objects...); !strings.Contains(fmt.Sprint(err), "has been purged") {
			s.Fatalf("a push of the secret to %s: %v", repo, err)
		}
	}
}

func TestPurgeRemovesASecretWhereverItIsStored(t *testing.T) {
	for _, secretBytes := range []int{100, litterBytes} {
		for _, repacked := range []bool{false, true} {
			inWorld(t, func(w *world) {
				s, warm := w.start(), w.start()
				l := s.leakAndRewrite(secretBytes)
				if repacked {
					s.gc()
				}
				s.fork(child).fork(grandchild).gc()
				warm.with(func(_ *propose.Proposer, snap *replica.Snapshot) { must(0, read(snap.Objects(w.Context()), l.bad.id)) })
				if len(w.keysWithPartOf(l.secret)) == 0 {
					w.Fatal("the test cannot find the secret")
				}
				if report := s.purgeWholly(l.request()); !slices.Equal(report.Purged, []wal.Repo{testRepo, child, grandchild}) || len(report.Absent) > 0 {
					w.Errorf("the report is %+v", report)
				}
				s.on(child).fork("cat/app")
				warm.checkPurged(l, testRepo, child, grandchild, "cat/app")
				if report := s.purgeWholly(l.request()); len(report.Absent) != 1 {
					w.Errorf("the second report is %+v", report)
				}
			})
		}
	}
}

func TestPurgeRewritesDeltasAndKeepsOtherHistory(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		l := s.leakAndRewrite(4000)
		redacted := object{kind: git.TypeBlob, body: l.secret.body[100:], base: &l.secret}
		l.main = s.push("main", l.main, adding(redacted, l.main))
		deleted := s.push("topic", git.ID{}, adding(blob(3, 100), l.base.id))
		s.delete("topic", deleted)
		descendant := s.push("stale", git.ID{}, adding(blob(4, 100), l.bad.id))
		s.delete("stale", descendant)
		s.purgeWholly(l.request())
		s.checkPurged(l, testRepo)
		s.gc()
		w.check(l.main, deleted)
		if s.stores(descendant) {
			w.Error("a commit that reaches the secret is still stored")
		}
	})
}

func TestPurgeIsRefusedWhileARefReachesTheObject(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		l := s.leakAndRewrite(100)
		s.fork(child).push("theirs", git.ID{}, adding(blob(3, 100), l.main, l.bad.id))
		s.push("ours", git.ID{}, change{id: l.bad.id})
		before := s.state().Position
		_, err := s.tryPurge(w.Context(), l.request())
		if want := "acme/app: reached from refs/heads/ours\nann/app: reached from refs/heads/theirs"; !errors.Is(err, ErrInUse) || !strings.HasSuffix(err.Error(), want) {
			w.Errorf("the purge ended with %v, want %q", err, want)
		}
		if s.state().Position != before {
			w.Error("a purge that was refused has logged something")
		}
	})
}

func TestPurgeGivesUpADeletedForkOnlyIfTold(t *testing.T) {
	for _, reused := range []bool{false, true} {
		inWorld(t, func(w *world) {
			s := w.start()
			s.push("early", git.ID{}, adding(blob(9, 100)))
			s.fork(grandchild).log(wal.Entry{Delete: &wal.Delete{}})
			l := s.leakAndRewrite(100)
			s.fork(child).log(wal.Entry{Delete: &wal.Delete{}})
			if reused {
				s.on(child).push("main", git.ID{}, l.base)
			}
			request := l.request()
			if _, err := s.tryPurge(w.Context(), request); !errors.Is(err, ErrInUse) || !strings.Contains(err.Error(), "ann/app: kept for undeleting") {
				w.Fatalf("the purge ended with %v", err)
			}
			request.ForgetDeleted = true
			s.purgeWholly(request)
			s.checkPurged(l, testRepo)
			if with, without := len(s.on(child).state().Log.Recoverable), len(s.on(grandchild).state().Log.Recoverable); with != 0 || without != 1 {
				w.Errorf("%d forks with the secret can be undeleted, and %d without; want 0 and 1", with, without)
			}
			if reused {
				w.checkFork(child, l.base.id)
			}
		})
	}
}

func TestPurgeFindsAForkWhoseParentIsLongGone(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		l := s.leakAndRewrite(100)
		last := s.fork(child).fork(grandchild)
		last.push("kept", git.ID{}, change{id: l.bad.id})
		last.gc()
		s.on(child).destroy()
		s.gc()
		last.delete("kept", l.bad.id)
		s.purgeWholly(l.request())
		s.checkPurged(l, testRepo, grandchild)
	})
}

func TestPurgeSaysWhatItHasNotReached(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		l := s.leakAndRewrite(100)
		s.fork(child)
		s.fork(grandchild)
		report := must(s.on(child).tryPurge(w.Context(), l.request()))
		if len(report.Unreached) != 1 || report.Unreached[0].Repo != testRepo {
			w.Errorf("a fork's report does not name its parent: %+v", report)
		}
		narrow := l.request()
		narrow.Repos = []string{"acme/*", string(child)}
		before := s.on(grandchild).state().Position
		report = must(s.tryPurge(w.Context(), narrow))
		if report.Hidden != 1 || len(report.Unreached) != 1 || strings.Contains(fmt.Sprint(report), string(grandchild)) {
			w.Errorf("with a fork outside the token, the report is %+v", report)
		}
		if s.on(grandchild).state().Position != before {
			w.Error("a fork outside the token was changed")
		}
		s.checkBanned(l, testRepo, child)
		w.checkFork(grandchild, l.main)

		must(bucket.Write(w.Context(), w.bucket, grandchild.IndexKey(), []byte("rot")))
		report = must(w.start().tryPurge(w.Context(), l.request()))
		if !slices.ContainsFunc(report.Unreached, func(u Unreached) bool { return u.Repo == grandchild }) {
			w.Errorf("the report does not name a damaged fork: %+v", report)
		}
	})
}

func TestPurgeOfARenamedRepositorySweepsItsOldName(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		l := s.leakAndRewrite(100)
		renamed := s.fork(child)
		s.destroy()
		renamed.purgeWholly(l.request())
		s.checkPurged(l, child)
	})
}

func TestBanOutlastsItsRepository(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		l := s.leakAndRewrite(100)
		request := l.request()
		for i := range wal.MaxBanned - 1 { // The tombstone no longer fits in its index.
			request.Objects = append(request.Objects, blob(1000+i, 8).id())
		}
		s.purgeWholly(request)
		if _, err := s.tryPurge(w.Context(), leak{secret: blob(7, 8)}.request()); !errors.Is(err, ErrTooManyBans) {
			w.Errorf("one ban too many: %v", err)
		}
		s.destroy()
		for range 2 {
			w.outliveRetention()
			must(s.SweepAll(w.Context(), DefaultSweepRate, func(string) {}))
		}
		if err := w.start().tryPush("main", git.ID{}, l.bad.id, slices.Concat(l.base.objects, l.bad.objects)...); !strings.Contains(fmt.Sprint(err), "has been purged") {
			w.Errorf("a push of the secret to the free name: %v", err)
		}
	})
}

func TestPurgeThatIsKilledCanBeRunAgain(t *testing.T) {
	long(t)
	atEveryStep(t, func(w *world, n int) bool {
		s, victim := w.start(), w.start()
		l := s.leakAndRewrite(100)
		s.fork(child)
		ctx := victim.killAt(n)
		_, _ = victim.tryPurge(ctx, l.request())
		w.checkFork(testRepo, l.main)
		w.checkFork(child, l.main)
		s.purgeWholly(l.request())
		s.checkPurged(l, testRepo, child)
		return ctx.Err() != nil
	})
}

func swapsIndex(c buckettest.Call) bool {
	return c.Op == buckettest.Swap && strings.HasPrefix(c.Key, wal.IndexPrefix)
}

func TestPushThatRacesAPurgeIsWholeOrRefused(t *testing.T) {
	long(t)
	atEveryStep(t, func(w *world, n int) bool {
		s, purger := w.start(), w.start()
		l := s.leakAndRewrite(4000)
		revival := adding(blob(5, 100), l.bad.id)
		errPush := errors.New("not tried")
		reached := purger.pauseAt(n, swapsIndex, func() {
			errPush = s.tryPush("revived", git.ID{}, revival.id, revival.objects...)
			delta := adding(object{kind: git.TypeBlob, body: l.secret.body[100:], base: &l.secret}, l.main)
			if s.tryPush("main", l.main, delta.id, delta.objects...) == nil {
				l.main = delta.id
			}
		})
		report, err := purger.tryPurge(w.Context(), l.request())
		if !reached() {
			return false
		}
		if errPush == nil {
			if !errors.Is(err, ErrInUse) {
				w.Fatalf("a ref reaches the secret, and the purge ended with %v", err)
			}
			s.gc()
			w.check(revival.id)
			s.delete("revived", revival.id)
			s.purgeWholly(l.request())
		} else if err != nil || len(report.Unreached) > 0 {
			w.Fatalf("the purge ended with %+v, %v", report, err)
		}
		s.checkPurged(l, testRepo)
		return true
	})
}

func TestForkThatIsMadeDuringAPurgeIsPurged(t *testing.T) {
	long(t)
	atEveryStep(t, func(w *world, n int) bool {
		s, purger := w.start(), w.start()
		l := s.leakAndRewrite(100)
		reached := purger.pauseAt(n, swapsIndex, func() { must(0, s.tryFork(w.Context(), child, s.state().Born)) })
		purger.purgeWholly(l.request())
		if !reached() {
			return false
		}
		s.checkPurged(l, testRepo, child)
		return true
	})
}

func TestForkThatIsPausedOverAPurgeHasItsBan(t *testing.T) {
	long(t)
	for _, collected := range []bool{false, true} {
		atEveryStep(t, func(w *world, n int) bool {
			s, forker := w.start(), w.start()
			l := s.leakAndRewrite(100)
			if collected { // The purge then replaces no pack, and the fork can still pin all that it has drafted.
				w.outliveRetention()
				s.gc()
			}
			// Every write from the n'th on waits, since those of a fork go side by side.
			var report PurgeReport
			var writes atomic.Int64
			purged := make(chan struct{})
			forker.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
				if !isWrite(call) || call.Key == age.Key {
					return apply()
				}
				if i := int(writes.Add(1)) - 1; i == n {
					report = must(s.tryPurge(w.Context(), l.request()))
					close(purged)
				} else if i > n {
					<-purged
				}
				return apply()
			})
			must(0, forker.tryFork(w.Context(), child, s.state().Born))
			forker.client.Intercept(nil)
			if int(writes.Load()) <= n {
				return false
			}
			<-purged
			s.checkBanned(l, testRepo, child)
			if len(report.Unreached) > 0 {
				time.Sleep(2 * time.Minute)
				s.purgeWholly(l.request())
			}
			s.checkPurged(l)
			return true
		})
	}
}

func TestPushThatIsPausedOverAPurgeIsRefused(t *testing.T) {
	for _, secretBytes := range []int{100, litterBytes} {
		inWorld(t, func(w *world) {
			s, pusher := w.start(), w.start()
			l := s.leakAndRewrite(secretBytes)
			w.outliveRetention()
			s.gc()
			reached := pusher.pauseAt(0, swapsIndex, func() { s.purgeWholly(l.request()) })
			err := pusher.tryPush("late", git.ID{}, l.bad.id, l.bad.objects...)
			if !reached() || !strings.Contains(fmt.Sprint(err), "has been purged") {
				w.Fatalf("the push ended with %v", err)
			}
			s.checkBanned(l, testRepo)
			s.gc() // The push has written its pack, which no log links.
			s.checkPurged(l)
		})
	}
}

func TestPurgeDropsDerivedFilesThatHaveTheSecret(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		l := s.leakAndRewrite(100)
		j := s.newJob(testRepo, 1, nil)
		defer j.Close()
		before := s.state()
		publish := func(kind wal.Kind, note []byte, content object) error {
			return derive.Publish(w.Context(), j.Job, before, nil, wal.Derived{Kind: kind, Note: note}, scratch.SpoolOf(content.body))
		}
		ofBad := append(l.bad.id.Bytes(), 0, 0, 0, 0)
		must(0, publish(wal.KindSnapshot, ofBad, l.secret))
		must(0, publish(wal.KindTrunk, ofBad, l.secret))
		must(0, publish(wal.KindPaths, append(l.main.Bytes(), 0, 0, 0, 0), blob(3, 100)))
		s.fork(child)
		s.purgeWholly(l.request())
		if publish(wal.KindSnapshot, ofBad, l.secret) == nil {
			w.Error("a file that was derived before the purge was published after it")
		}
		if keys, left := w.keysWithPartOf(l.secret), s.on(child).state().Derived; len(keys) > 0 || len(left) != 1 {
			w.Errorf("the secret is in %v, and the fork has the derived files %v; want only the one without it", keys, left)
		}
	})
}
