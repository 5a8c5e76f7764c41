package admin_test

import (
	"testing"
	"time"

	"kedge.dev/kedge/internal/admin"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestLagCountsTheTimeForWhichARefWasRefused(t *testing.T) {
	_, w, work := oneCommit(t)
	old := newHost(t, work)
	work.Git("push", w.url("acme/web"), "main")
	work.Git("-C", old.dir, "config", "receive.hideRefs", "refs/heads")
	m, began := w.mirror(admin.MirrorOptions{URL: old.dir, Push: true}), time.Now()
	for range 5 {
		w.run("repo", "set", "acme/web", "public_read=true")
		w.run("repo", "set", "acme/web", "public_read=false") // That makes the next pass list both sides.
		onePass(t, m, "main")
	}
	work.Git("-C", old.dir, "config", "--unset", "receive.hideRefs")
	waited := time.Since(began).Seconds()
	if done, err := m.Pass(t.Context(), true); err != nil || done.Updated != 1 || done.LagSeconds < waited {
		t.Errorf("got %+v and %v; want a lag of at least %.1f s", done, err, waited)
	}
}

func TestLagOfManyCountsTheTimeBetweenRounds(t *testing.T) {
	m := newMove(t, testcluster.Config{})
	var here, other admin.Remote
	here.Server, here.Token = m.c.Servers[0].URL, m.c.Token
	other.Server, other.Token = m.old.c.Servers[0].URL, m.old.c.Token
	var lag float64
	options := admin.MirrorOptions{Other: &other, WorkDir: t.TempDir(), SliceBytes: 1 << 20, Progress: func(string) {}}
	all := here.Mirrors("", options, func(done admin.Mirrored, _ bool, _ error) { lag = done.LagSeconds })
	const interval = time.Second
	for range 2 {
		m.work.Commit(nil)
		m.work.Git("push", m.old.url("acme/web"), "main")
		time.Sleep(interval)
		_, err := all.Start(t.Context(), false)
		all.Wait()
		if err != nil || lag < interval.Seconds() {
			t.Errorf("got a lag of %.1f s and %v; want at least %v", lag, err, interval)
		}
	}
}
