package push_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/compose"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/push"
)

// passWindows has others log as many entries as make an id void, n times over.
func passWindows(t *testing.T, c *replica.Replica, n int) {
	for range 8 * n {
		var entries sync.WaitGroup
		for range wal.Window / 8 {
			entries.Go(func() {
				if _, err := c.Propose(t.Context(), wal.NewState(c.Repo()), wal.Entry{Revoke: &wal.Revoke{}}); err != nil {
					t.Error(err)
				}
			})
		}
		entries.Wait()
		synctest.Wait()
	}
}

func TestSlowRelayedPushIsNotVoidAndAppliesOnce(t *testing.T) {
	for _, slow := range []string{"queue", "check", "upload"} {
		t.Run(slow, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := buckettest.NewMemory()
				c := openCopyOf(t, store)
				if _, err := push.Do(t.Context(), c, tagging(t, "first")); err != nil {
					t.Fatal(err)
				}
				content := make([]byte, 2*wal.MaxInlinePackBytes)
				rand.Read(content)
				var objects compose.Pack
				blob, _ := objects.Add(git.TypeBlob, content)
				held := make(chan struct{})
				store.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
					if slow == "upload" && strings.HasSuffix(call.Key, string(wal.KindPack)) {
						<-held
					}
					return apply()
				})
				var (
					id        = wal.EntryID{Nonce: wal.NewNonce()}
					servers   sync.WaitGroup
					positions [2]wal.Position
					errs      [2]error
				)
				for i := range positions {
					wait := func(stage string) {
						if slow == stage {
							<-held
						}
					}
					servers.Go(func() {
						wait("queue")
						positions[i], errs[i] = push.Do(t.Context(), c, push.Request{
							ID: id, Repeated: i > 0, Updates: []wal.Update{{Name: "refs/tags/x", New: blob}},
							Pack: io.MultiReader(interlude(func() { wait("check") }), bytes.NewReader(objects.Bytes())),
						})
					})
				}
				synctest.Wait()
				// After two windows the log has forgotten the id. Only a server that had
				// the push all along knows that it was never applied.
				passWindows(t, c, map[string]int{"queue": 1, "check": 3, "upload": 3}[slow])
				close(held)
				servers.Wait()
				if err := errors.Join(errs[:]...); err != nil || positions[0] != positions[1] {
					t.Errorf("positions %v: %v", positions, err)
				}
			})
		})
	}
}
