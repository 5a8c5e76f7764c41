package propose

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

const peerRepo wal.Repo = "acme/app"

func newSet(t *testing.T, store bucket.Bucket, peers replica.Peers) *Set {
	disk, err := cache.Open(t.TempDir(), 0)
	if err != nil {
		t.Fatal(err)
	}
	s := New(replica.Config{Bucket: store, Cache: disk, Peers: peers}, Config{})
	t.Cleanup(func() {
		s.Close()
		disk.Close()
	})
	return s
}

func TestEntryLeavesOnlyAfterItsGuard(t *testing.T) {
	refusal := errors.New("refused")
	for failing, want := range map[string][]string{"guard": {"guard"}, "nothing": {"guard", "swap"}} {
		synctest.Test(t, func(t *testing.T) {
			store := buckettest.NewMemory()
			base := logOne(t, store, wal.Entry{Create: new(wal.Create)})
			p := newSet(t, store, nil).Open(peerRepo)
			defer p.Close()
			position := func() wal.Position {
				head, err := p.ConfirmHead(t.Context())
				if err != nil {
					t.Fatal(err)
				}
				return head.Index.Position
			}
			before := position()
			var steps []string
			step := func(name string) error {
				time.Sleep(time.Second)
				if position() > before {
					steps = append(steps, "early swap")
				}
				steps = append(steps, name)
				if name == failing {
					return refusal
				}
				return nil
			}
			_, err := p.Submit(t.Context(), Submission{
				Base: base, Entry: wal.Entry{Since: base.Position, Delete: new(wal.Delete)},
				Guard: func(context.Context) error { return step("guard") },
			})
			time.Sleep(time.Minute)
			if position() > before {
				steps = append(steps, "swap")
			}
			if !slices.Equal(steps, want) || errors.Is(err, refusal) != (failing != "nothing") || errors.Is(err, replica.ErrUnknown) {
				t.Errorf("if %s fails: got %v and %v, want %v", failing, steps, err, want)
			}
		})
	}
}

func TestProposerLastsAsLongAsItsReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSet(t, buckettest.NewMemory(), nil)
		first := s.Open(peerRepo)
		first.Close()
		second := s.Open(peerRepo)
		second.Close()
		if first != second {
			t.Error("the proposer was forgotten between two requests")
		}
		s.Shrink()
		synctest.Wait()
		if len(s.byRepo) > 0 {
			t.Error("the proposer has outlasted its replica")
		}
	})
}
