package access

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
)

// gateAt returns a server that has no peers, and waits so long for each answer of the store.
func gateAt(t *testing.T, store *buckettest.Memory, latency time.Duration) *Gate {
	disk, err := cache.Open(t.TempDir(), 0)
	if err != nil {
		t.Fatal(err)
	}
	client := store.Client()
	client.Intercept(func(_ context.Context, _ buckettest.Call, apply func() error) error {
		defer time.Sleep(latency)
		return apply()
	})
	replicas := propose.New(replica.Config{Bucket: client, Cache: disk}, propose.Config{})
	t.Cleanup(func() {
		replicas.Close()
		disk.Close()
	})
	return &Gate{Replicas: replicas}
}

// A push whose URL has a position from before a deletion is refused. The client may be the one who made that deletion.
func TestRedirectAfterADeletionHasThatDeletion(t *testing.T) {
	const repo = "team/app"
	for _, latency := range []time.Duration{2 * time.Millisecond, 20 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			store := buckettest.NewMemory()
			deleter, redirector := gateAt(t, store, time.Millisecond), gateAt(t, store, latency)
			change := func(e wal.Entry) wal.Position {
				c := &Caller{Grant: &auth.Grant{Subject: "ann", Repos: []string{"*"}, Access: auth.Admin}, door: door{gate: deleter, replica: deleter.Replicas.Open(repo)}}
				defer c.Close()
				verdict, err := c.Change(t.Context(), func(*replica.Snapshot) (wal.Entry, error) { return e, nil })
				if err != nil || verdict.Code != wal.Accepted {
					t.Fatal(verdict, err)
				}
				return verdict.Position
			}
			change(wal.Entry{Create: &wal.Create{}})
			busy := redirector.Replicas.Open(repo)
			defer busy.Close()
			if _, err := busy.ConfirmHead(t.Context()); err != nil {
				t.Fatal(err)
			}
			deleted := change(wal.Entry{Delete: &wal.Delete{FreesName: true}})
			if at, err := redirector.PositionToSeal(t.Context(), repo); err != nil || at < deleted {
				t.Errorf("with reads of %v, the redirect has position %d and error %v; the deletion is at %d", latency, at, err, deleted)
			}
			time.Sleep(time.Minute)
		})
	}
}
