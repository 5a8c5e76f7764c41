package revocation

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

func TestServerThatIsNotInUseIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := buckettest.NewMemory()
		revoke(t, start(t, b), token.ID, "")
		time.Sleep(time.Minute)
		b.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			t.Errorf("it calls %+v", call)
			return apply()
		})
		time.Sleep(time.Hour)
	})
}

func TestStoreWhoseClockIsAheadDropsNoRevocation(t *testing.T) {
	s := wal.NewState(logRepo)
	s.Timeline.Latest.Unix = time.Now().Add(10 * clockSlack).Unix()
	var ref refs.Ref
	ref.Name = entry{keyOf("", token.ID).String(), sortable(time.Now().Add(time.Hour).Unix())}.expiryName()
	s.Refs.Set(ref, 1)
	if updates, _, err := dropExpired(s, ""); len(updates) > 0 || err != nil {
		t.Errorf("the entry of a token that still works is dropped: %v", err)
	}
}

// The bucket is then, byte for byte, one in which the token was never revoked. That is outside the guarantees, whose advice must work.
func TestRevocationThatNoServerRemembersCanBeRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := buckettest.NewMemory()
		l := start(t, b)
		revoke(t, l, "earlier", "")
		backup := b.Copy()
		revoke(t, l, token.ID, "")
		revoke(t, start(t, backup), token.ID, "")
		if err := start(t, backup).Check(t.Context(), token); !errors.Is(err, errRevoked) {
			t.Errorf("a new server says %v", err)
		}
	})
}

func TestServerThatIsFarBehindOutlastsADamagedTable(t *testing.T) {
	var refusal error
	synctest.Test(t, func(t *testing.T) {
		b, dir := buckettest.NewMemory(), t.TempDir()
		other, own := start(t, b), b.Client()
		fill(t, other, 0, 5000)
		l := startIn(t, own, dir, littleMemoryBytes)
		countRefs(t, l)
		own.Intercept(func(context.Context, buckettest.Call, func() error) error { return errors.New("cut off") })
		old, err := bucket.ListAll(t.Context(), b, "")
		c := other.config.Replicas.Open(logRepo)
		defer c.Close()
		err = errors.Join(err, c.WithSnapshot(t.Context(), c.Confirm, nil, func(s *replica.Snapshot) error {
			_, _ = c.Propose(t.Context(), s.State, wal.Entry{Skip: &wal.Skip{By: 2 * wal.Window}}) // It forgets its own verdict.
			return nil
		}))
		time.Sleep(time.Hour / 2)
		fill(t, other, 5000, 10_000)
		for _, o := range old { // A sweep does this after the retention window.
			if strings.HasSuffix(o.Key, ".refs") {
				err = errors.Join(err, b.Delete(t.Context(), o.Key))
			}
		}
		tables, _ := filepath.Glob(filepath.Join(dir, "*", "*.refs,*"))
		if err != nil || len(tables) != 1 {
			t.Fatalf("the disk has %q, want one table: %v", tables, err)
		}
		if err := errors.Join(os.Truncate(tables[0], 0), start(t, b).Check(t.Context(), token)); err != nil {
			t.Fatal(err)
		}
		own.Intercept(nil)
		time.Sleep(2 * MaxAge)
		refusal = l.Check(t.Context(), token)
	})
	if refusal != nil {
		t.Errorf("with no rollback, a good token is refused: %v", refusal)
	}
}
