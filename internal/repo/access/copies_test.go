package access

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/compose"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/land"
	"kedge.dev/kedge/internal/repo/push"
)

func openReplica(t *testing.T) *propose.Proposer { return openReplicaOn(t, buckettest.NewMemory(), 0) }

func openReplicaOn(t *testing.T, store *buckettest.Memory, memoryBytes int64) *propose.Proposer {
	disk, err := cache.Open(t.TempDir(), 0)
	if err != nil {
		t.Fatal(err)
	}
	replicas := propose.New(replica.Config{Bucket: store, Cache: disk, MemoryBytes: memoryBytes}, propose.Config{})
	r := replicas.Open("team/app")
	t.Cleanup(func() {
		r.Close()
		replicas.Close()
		disk.Close()
	})
	return r
}

func forgetLabels(t *testing.T, r *propose.Proposer) {
	for range 2 * 8 {
		var entries sync.WaitGroup
		for range wal.Window / 8 {
			entries.Go(func() {
				if _, err := r.Propose(t.Context(), wal.NewState(r.Repo()), wal.Entry{Revoke: &wal.Revoke{}}); err != nil {
					t.Error(err)
				}
			})
		}
		entries.Wait()
	}
}

func TestCopyIsNotRefusedAfterItsLabelIsForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := openReplica(t)

		// send pushes a tag, from a listing of the empty log.
		send := func(actor, content string, label string) error {
			objects := compose.Pack{Hash: hashtest.Hash}
			id, err := objects.Add(git.TypeBlob, []byte(content))
			if err != nil {
				t.Fatal(err)
			}
			request := push.Request{
				Actor: actor, Updates: []wal.Update{{Name: "refs/tags/v1", New: id}}, Pack: bytes.NewReader(objects.Bytes()),
			}
			request.Identity = wal.LabelledRequest(actor, label, 0, request.Updates[0])
			_, err = push.Do(t.Context(), r, request)
			c := &Caller{Grant: &auth.Grant{Subject: actor}, door: door{gate: new(Gate), replica: r}}
			return c.copies().unlessCopied(t.Context(), c.copies().sendingOfPush(request), err)
		}
		check := func(who string, err error, unknown bool) {
			t.Helper()
			if _, refused := errors.AsType[*push.Refusal](err); refused == unknown || errors.Is(err, replica.ErrUnknown) != unknown {
				t.Errorf("%s got %v; want an unknown outcome: %v", who, err, unknown)
			}
		}
		label := rand.Text()
		if err := send("ann", "1", label); err != nil {
			t.Fatal(err)
		}
		check("the copy", send("ann", "1", label), true)
		check("a rival with the same change", send("ann", "1", rand.Text()), false)

		forgetLabels(t, r)
		check("the late copy", send("ann", "1", label), true)
		check("a late rival with another change", send("ann", "2", rand.Text()), false)
		check("a late rival with another name", send("bob", "1", rand.Text()), false)
	})
}

// heldUp calls itself when it is first read, and has no bytes.
type heldUp func()

func (h heldUp) Read([]byte) (int, error) {
	h()
	return 0, io.EOF
}

// Two pushes share a label. One is refused when the other has left for the log, and its copy comes once the cause has passed.
func TestCopyOfARefusedPushIsStoppedThoughItsLabelWasAlsoAccepted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, label := openReplica(t), rand.Text()
		objects := compose.Pack{Hash: hashtest.Hash}
		id, err := objects.Add(git.TypeBlob, []byte("1"))
		if err != nil {
			t.Fatal(err)
		}
		send := func(u wal.Update, listed *wal.Position, label string) (wal.Position, error) {
			request := push.Request{
				Updates: []wal.Update{u}, Pack: bytes.NewReader(objects.Bytes()),
			}
			if listed != nil {
				request.Identity = wal.LabelledRequest("", label, *listed, u)
			}
			position, err := push.Do(t.Context(), r, request)
			c := &Caller{Grant: new(auth.Grant), door: door{gate: new(Gate), replica: r}}
			return position, c.copies().unlessCopied(t.Context(), c.copies().sendingOfPush(request), err)
		}
		must := func(position wal.Position, err error) wal.Position {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
			return position
		}
		listed := must(send(wal.Update{Name: "refs/tags/topic", New: id}, nil, ""))
		sendCopy := func() error {
			_, err := send(wal.Update{Name: "refs/tags/topic/one", New: id}, &listed, label)
			return err
		}
		s, err := r.Confirm(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		defer s.Release()
		if _, refused := errors.AsType[*push.Refusal](sendCopy()); !refused {
			t.Error("the first copy was not refused")
		}
		other := wal.Entry{Push: &wal.Push{Updates: []wal.Update{{Name: "refs/tags/other", New: id}}}}
		other.Request = wal.LabelledRequest("", label, listed, other.Push.Updates[0])
		if verdict, err := r.Propose(t.Context(), s.State, other); err != nil || verdict.Code != wal.Accepted {
			t.Fatal(verdict.Code, err)
		}
		must(send(wal.Update{Name: "refs/tags/topic", Old: id}, nil, ""))
		if sendCopy() == nil {
			t.Error("the second copy was applied")
		}
	})
}

func TestCopyOfALandingIsNotRefusedAfterItsLabelIsForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const branch = "refs/heads/main"
		r, label, source := openReplica(t), rand.Text(), hashtest.ID(2)
		log := func(e wal.Entry) wal.Position {
			s, err := r.Confirm(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			defer s.Release()
			verdict, err := r.Propose(t.Context(), s.State, e)
			if err != nil || verdict.Code != wal.Accepted {
				t.Fatal(verdict.Code, err)
			}
			return verdict.Position
		}
		listed := log(wal.Entry{Push: &wal.Push{Updates: []wal.Update{{Name: branch, New: hashtest.ID(1)}}}})
		landing := wal.Landing{Since: listed, Landed: wal.Landed{Actor: "ann", Source: source, New: source}}
		landing.ID, landing.Request = wal.RequestID{1}, wal.LabelledRequest("ann", label, listed, wal.Update{New: source})
		log(wal.Entry{Push: &wal.Push{
			Updates: []wal.Update{{Name: branch, Old: hashtest.ID(1), New: source}}, Stack: &wal.Stack{Landings: []wal.Landing{landing}},
		}})
		for range 4 {
			time.Sleep(wal.LandingLifetime)
			log(wal.Entry{Revoke: &wal.Revoke{}})
		}
		forgetLabels(t, r)
		c := &Caller{Grant: &auth.Grant{Subject: "ann"}, door: door{gate: new(Gate), replica: r}}
		for id, copied := range map[git.ID]bool{source: true, hashtest.ID(3): false} {
			request := land.Request{Change: land.Change{Branch: branch, Source: id}, Identity: wal.LabelledRequest("ann", label, listed, wal.Update{New: id})}
			if err := c.copies().unlessCopied(t.Context(), c.copies().sendingOfLanding(request), &land.Refusal{}); errors.Is(err, ErrCopy) != copied {
				t.Errorf("the landing of %v got %v", id, err)
			}
		}
	})
}
