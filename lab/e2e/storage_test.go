package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"kedge.dev/kedge/lab/e2e/testcluster"
)

// refusalTime is promised, so here alone a time is asserted.
const refusalTime = 15 * time.Second

func TestStorageOutage(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"cut", "hang", "error"} {
		t.Run(fault, func(t *testing.T) {
			c := start(t, config{})
			warm := c.Servers[0]
			ann := makeBusy(t, c)
			cold := startCold(t, c, warm)
			check := unchanged(t, ann, warm.Remote("acme/web"))
			ann.Commit(files{"a": "2"})

			outage := c.Fault(fault)
			var clients sync.WaitGroup
			for _, s := range []*server{warm, cold} {
				for _, args := range [][]string{
					{"push", s.Remote("acme/web"), "main"},
					{"push", s.Remote("acme/new"), "main"},
					{"ls-remote", s.Remote("acme/web")},
					{"ls-remote", s.Remote("acme/absent")},
					{"-c", "protocol.version=0", "ls-remote", s.Remote("acme/web")},
				} {
					clients.Go(func() { checkRefusedInTime(t, ann, "storage is unreachable", args...) })
				}
			}
			clients.Wait()
			if status, _ := warm.Do(http.MethodGet, "/healthz", "", nil); status != http.StatusOK || warm.Ready() {
				t.Error("the server should be alive, and not ready")
			}
			outage.End()
			testcluster.Eventually(t, "all are ready", func() bool { return warm.Ready() && cold.Ready() })
			check()
			ann.Git("push", warm.Remote("acme/web"), "main")
			checkSame(t, c, ann, cold.Remote("acme/web"))
		})
	}
}

func checkRefusedInTime(t *testing.T, r *repo, want string, args ...string) {
	waited := testcluster.Stopwatch()
	_, err := r.Try(nil, args...)
	checkSays(t, fmt.Sprint(err), want)
	if took := waited(); took > refusalTime {
		t.Errorf("it took %v to hear %v", took, err)
	}
}

// TestStorageFallsSilentDuringAPush begins the outage at each write of a push.
func TestStorageFallsSilentDuringAPush(t *testing.T) {
	t.Parallel()
	for _, at := range []struct{ write, want string }{
		{"ops=put,key=.pack", "storage is unreachable"},
		{"ops=put,key=.record", "may or may not have been applied"},
		{"ops=swap", "may or may not have been applied"},
	} {
		t.Run(at.write, func(t *testing.T) {
			c := start(t, config{})
			remote := c.Servers[0].Remote("acme/web")
			ann := seed(t, c, remote, files{"a": "1"})
			ann.Commit(files{"a": noise(512 << 10)})
			var client sync.WaitGroup
			first := c.Fault("hang," + at.write)
			client.Go(func() { checkRefusedInTime(t, ann, at.want, "push", remote, "main") })
			first.Await(1)
			rest := c.Fault("hang")
			client.Wait()
			first.End()
			rest.End()
			// This push needs every kind of write, even if the first has landed.
			ann.Git("checkout", "-b", "after")
			ann.Commit(files{"b": noise(512 << 10)})
			ann.Git("push", remote, "after")
			unknown := strings.Contains(at.want, "may or may not")
			if !unknown {
				checkRef(t, ann, remote, "refs/heads/main", "main~")
			}
			// A push of unknown outcome may yet land, even while it is being repeated.
			if _, err := ann.Try(nil, "push", remote, "main"); err != nil && unknown {
				checkSays(t, err.Error(), "does not have the expected value")
			} else if err != nil {
				t.Error(err)
			}
			checkSame(t, c, ann, remote)
		})
	}
}

func TestUnknownOutcomeOfASwapIsResolved(t *testing.T) {
	c := start(t, config{Servers: 2})
	ann := seed(t, c, c.Servers[0].Remote("acme/web"), files{"a": "1"})
	for _, fault := range []string{"lose-reply", "late,delay=300ms", "hold-reply", "conflict", "throttle", "cut"} {
		for _, s := range c.Servers {
			struck := c.Fault(fault + ",ops=swap,key=index/,count=1")
			ann.Commit(files{"a": fault + s.Name})
			ann.Git("push", s.Remote("acme/web"), "main")
			struck.Await(1)
			struck.End()
		}
	}
	checkSame(t, c, ann, c.Servers[1].Remote("acme/web"))
}

func TestPushThatLandedUnseenIsNotCalledRejected(t *testing.T) {
	c := start(t, config{})
	remote := c.Servers[0].Remote("acme/web")
	ann := seed(t, c, remote, files{"a": "1"})
	ann.Commit(files{"a": "2"})
	// The swap lands once reads fail. A committer believes it only when the record's write has been answered too.
	swap, record := c.Fault("hold,ops=swap,key=index/acme/"), c.Fault("hold-reply,ops=put,key=.record")
	said := make(chan error, 1)
	go func() {
		_, err := ann.Try(nil, "push", remote, "main")
		said <- err
	}()
	swap.Await(1)
	reads := c.Fault("cut,ops=get")
	swap.End()
	text := fmt.Sprint(<-said)
	checkSays(t, text, "may or may not have been applied")
	if strings.Contains(text, "rejected") {
		t.Error(text)
	}
	reads.End()
	record.End()
	checkRef(t, ann, remote, "refs/heads/main", "main")
}
