package server

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/compose"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/repo/access/accesstest"
	"kedge.dev/kedge/internal/repo/push"
)

// An earlyFetch is a command whose server is busy, and hears of no change but by its own reads.
type earlyFetch struct {
	*command
	commits int
}

func newEarlyFetch(t *testing.T) *earlyFetch {
	w := newWorld(t)
	s := w.newScene(doorRow{effect: reads}, doorEvent{})
	c := &command{scene: s, conn: must(net.Dial("tcp", w.tested.address)), version: 2, path: s.expand("/{repo}.git")}
	t.Cleanup(func() { c.conn.Close() })
	c.answers = bufio.NewReader(c.conn)
	c.header = http.Header{"Authorization": {"Bearer " + s.token}, "User-Agent": {"git/2.39.5"}, "Git-Protocol": {"version=2"}}
	return &earlyFetch{command: c}
}

func (f *earlyFetch) beBusy() {
	for range 5 {
		f.commits++
		f.commit(f.other, fmt.Sprint("busy", f.commits))
		f.mustListAnyTip()
	}
}

func (f *earlyFetch) mustListAnyTip() {
	if answer := f.list(); !strings.Contains(answer, "refs/heads/main") {
		f.Fatalf("the listing lacks main: %q", answer)
	}
}

func (f *earlyFetch) since(id string) string {
	return f.fetch(id, "include-tag", "have "+f.first)
}

// drafted returns the answer to a fetch of the tip. Its pack is begun before an event, and its read reaches the store after that, and ends with readErr.
func (f *earlyFetch) drafted(event func(), readErr error) string {
	r := f.tested.replicas.Open(f.repo)
	defer r.Close()
	defer f.tested.bucket.Intercept(nil)
	for range 10 { // A repository is busy for only a second.
		f.beBusy()
		release, answered := make(chan struct{}), make(chan string, 1)
		var failure error
		f.tested.bucket.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			if call.Op == buckettest.Get && call.Key == f.repo.IndexKey() {
				<-release
				if failure != nil {
					return failure
				}
			}
			return apply()
		})
		go func() { answered <- f.since(f.tip) }()
		for begun := time.Now(); r.LongestAnswer() == 0 && len(answered) == 0 && time.Since(begun) < time.Second; {
			time.Sleep(time.Millisecond)
		}
		isDrafted := r.LongestAnswer() > 0 || len(answered) > 0
		if isDrafted {
			event()
			failure = readErr
		}
		close(release)
		if answer := <-answered; isDrafted {
			return answer
		}
	}
	f.Fatal("no pack is begun while the index is being read")
	return ""
}

func (f *earlyFetch) purgeTip() {
	f.do(f.other, "POST", f.expand(apiRepo+"/refs"), f.expand(`{"updates": [{"ref": "main", "old": "`+f.valueOf("main")+`", "new": "{first}", "force": true}]}`))
	f.do(f.other, "POST", f.expand(apiRepo+"/purge"), f.expand(`{"objects": ["{tip}"]}`))
}

// objectsIn returns the count in the header of an answer's pack.
func objectsIn(answer string) int {
	_, header, _ := strings.Cut(answer, "PACK\x00\x00\x00\x02")
	return int(header[3])
}

func TestPackIsMadeBesideItsRead(t *testing.T) {
	f := newEarlyFetch(t)
	if answer := f.drafted(func() { f.commit(f.other, "third") }, nil); !isPack(answer) {
		t.Errorf("got %.200q, want a pack", answer)
	}
}

func TestNothingOfAnEarlyPackOutlivesWhatItsReadFinds(t *testing.T) {
	cases := map[string]struct {
		event   func(*earlyFetch)
		readErr error
		public  bool
		want    string
	}{
		"deletion": {event: func(f *earlyFetch) { f.remove(f.other) }, want: access.ErrNotFound.Reason},
		"purge":    {event: (*earlyFetch).purgeTip, want: "not our ref"},
		"successor with other commits": {event: func(f *earlyFetch) {
			f.remove(f.other)
			f.change(f.other, wal.Entry{Create: &wal.Create{Hash: new(hashtest.Hash)}})
			f.commit(f.other, "other")
		}, want: "not our ref"},
		"private":    {event: func(f *earlyFetch) { f.configure(f.other, wal.Settings{}) }, public: true, want: "a token is needed"},
		"revocation": {event: func(f *earlyFetch) { f.revoke() }, want: "revoked"},
		"outage":     {event: func(*earlyFetch) {}, readErr: io.ErrUnexpectedEOF, want: "storage is unreachable"},
	}
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newEarlyFetch(t)
			if test.public {
				f.header.Del("Authorization")
			}
			if answer := f.drafted(func() { test.event(f) }, test.readErr); isPack(answer) || !strings.Contains(answer, test.want) {
				t.Errorf("got %.200q, want %q", answer, test.want)
			}
		})
	}
}

func TestEarlyPackLacksNoTagThatItsReadFinds(t *testing.T) {
	f := newEarlyFetch(t)
	plain := objectsIn(f.since(f.tip))
	answer := f.drafted(func() {
		objects := compose.Pack{Hash: hashtest.Hash}
		tag := must(objects.Add(git.TypeTag, []byte(f.expand("object {tip}\ntype commit\ntag v1\ntagger a <a@example.com> 1 +0000\n\nm\n"))))
		c := accesstest.Admin(f.other.replicas, f.repo, owner)
		defer c.Close()
		must(c.Push(f.Context(), push.Request{Updates: []wal.Update{{Name: "refs/tags/v1", New: tag}}, Pack: bytes.NewReader(objects.Bytes())}))
	}, nil)
	if got := objectsIn(answer); got != plain+1 {
		t.Errorf("got %d objects, want the tag beside the %d", got, plain)
	}
}

func TestStaleReplicaRefusesNoFetch(t *testing.T) {
	f := newEarlyFetch(t)
	f.beBusy()
	if answer := f.since(f.commit(f.other, "third")); !isPack(answer) {
		t.Errorf("got %.200q, want a commit that was acknowledged before the fetch", answer)
	}
}

// A purge closes a generation, and drops the old packs later in the new one. Each fetch finds its replica one swap behind.
func TestEarlyPackIsRefusedFromTheSwapThatDropsItsWant(t *testing.T) {
	f := newEarlyFetch(t)
	f.beBusy()
	r := f.tested.replicas.Open(f.repo)
	defer r.Close()
	var (
		mu    sync.Mutex
		ended bool
	)
	compare := func() (stored bool) {
		answer, s := f.since(f.tip), must(r.Confirm(t.Context()))
		defer s.Release()
		_, stored, err := s.Objects(t.Context()).Find(must(git.ParseID(f.tip)))
		if err != nil || stored != isPack(answer) {
			t.Errorf("at %d got %.60q, though stored is %v (%v)", s.Position, answer, stored, err)
		}
		return stored
	}
	f.other.bucket.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
		if call.Op == buckettest.Swap && call.Key == f.repo.IndexKey() {
			mu.Lock()
			defer mu.Unlock()
			if !ended {
				compare()
			}
		}
		return apply()
	})
	f.purgeTip()
	mu.Lock()
	defer mu.Unlock()
	if ended = true; compare() {
		t.Error("the purge has left the commit")
	}
}

func TestNoPackIsDraftedForACallerWhoHasLostAccess(t *testing.T) {
	f := newEarlyFetch(t)
	admit := func() (*access.Caller, error) {
		return f.tested.gate.Authorize(f.Context(), access.Request{OnlyReads: true}, f.repo, auth.Read)
	}
	f.mustListAnyTip()
	caller := must(admit())
	defer caller.Close()
	f.configure(f.other, wal.Settings{})
	f.beBusy()
	if _, err := admit(); err == nil {
		t.Error("a stranger is admitted to a private repository")
	}
	draft := func(context.Context, *replica.Snapshot, io.Writer) error {
		t.Error("a pack is drafted")
		return nil
	}
	if caller.ServeEarly(f.Context(), nil, draft, func() bool { return false }, func(access.Confirmed) error { return nil }) == nil {
		t.Error("the caller is answered")
	}
}
