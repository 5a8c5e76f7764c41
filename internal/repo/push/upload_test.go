package push_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/compose"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/push"
)

func TestEntryLeavesOnlyOnceItsPackIsDurable(t *testing.T) {
	for failure, want := range map[error][]string{errors.New("refused"): {"upload"}, nil: {"upload", "swap"}} {
		synctest.Test(t, func(t *testing.T) {
			store := buckettest.NewMemory()
			c := openCopyOf(t, store)
			if _, err := push.Do(t.Context(), c, tagging(t, "first")); err != nil {
				t.Fatal(err)
			}
			var (
				mu    sync.Mutex
				steps []string
			)
			step := func(name string) {
				mu.Lock()
				defer mu.Unlock()
				steps = append(steps, name)
			}
			store.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
				if call.Op == buckettest.Swap && call.Key == c.Repo().IndexKey() {
					step("swap")
				}
				if call.Op != buckettest.Put || !strings.HasSuffix(call.Key, string(wal.KindPack)) {
					return apply()
				}
				time.Sleep(time.Second)
				step("upload")
				if failure != nil {
					return failure
				}
				return apply()
			})
			content := make([]byte, 2*wal.MaxInlinePackBytes)
			rand.Read(content)
			objects := compose.Pack{Hash: hashtest.Hash}
			blob, _ := objects.Add(git.TypeBlob, content)
			_, err := push.Do(t.Context(), c, push.Request{Updates: []wal.Update{{Name: "refs/tags/x", New: blob}}, Pack: bytes.NewReader(objects.Bytes())})
			time.Sleep(time.Minute)
			step("end")
			if !slices.Equal(steps, append(want, "end")) || !errors.Is(err, failure) || errors.Is(err, replica.ErrUnknown) {
				t.Errorf("got %v and %v, want %v and %v", steps, err, want, failure)
			}
		})
	}
}
