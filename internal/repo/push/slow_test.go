package push_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/compose"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/repo/push"
)

// passWindows has others log as many entries as make an id void, n times over.
func passWindows(t *testing.T, c *propose.Proposer, n int) {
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

func TestSlowPushIsNotVoid(t *testing.T) {
	for _, slow := range []string{"check", "upload"} {
		t.Run(slow, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := buckettest.NewMemory()
				c := openCopyOf(t, store)
				if _, err := push.Do(t.Context(), c, tagging(t, "first")); err != nil {
					t.Fatal(err)
				}
				content := make([]byte, 2*wal.MaxInlinePackBytes)
				rand.Read(content)
				objects := compose.Pack{Hash: hashtest.Hash}
				blob, _ := objects.Add(git.TypeBlob, content)
				held := make(chan struct{})
				store.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
					if slow == "upload" && strings.HasSuffix(call.Key, string(wal.KindPack)) {
						<-held
					}
					return apply()
				})
				arriving := interlude(func() {
					if slow == "check" {
						<-held
					}
				})
				var client sync.WaitGroup
				client.Go(func() {
					_, err := push.Do(t.Context(), c, push.Request{
						Updates: []wal.Update{{Name: "refs/tags/x", New: blob}},
						Pack:    io.MultiReader(arriving, bytes.NewReader(objects.Bytes())),
					})
					if err != nil {
						t.Errorf("want the push applied, got %v", err)
					}
				})
				synctest.Wait()
				passWindows(t, c, 3) // After two, the log has forgotten the ids of that time.
				close(held)
				client.Wait()
			})
		})
	}
}
