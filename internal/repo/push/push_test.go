package push_test

import (
	"bytes"
	"errors"
	"io"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/compose"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/push"
)

func openCopy(t *testing.T) *propose.Proposer { return openCopyOf(t, buckettest.NewMemory()) }

func openCopyOf(t *testing.T, store *buckettest.Memory) *propose.Proposer {
	return openCopyWith(t, replica.Config{Bucket: store})
}

func openCopyWith(t *testing.T, config replica.Config) *propose.Proposer {
	disk, err := cache.Open(t.TempDir(), 0)
	if err != nil {
		t.Fatal(err)
	}
	config.Cache = disk
	replicas := propose.New(config, propose.Config{})
	c := replicas.Open("team/app")
	t.Cleanup(func() {
		c.Close()
		replicas.Close()
		disk.Close()
	})
	return c
}

// tagging returns a push that tags a new blob.
func tagging(t *testing.T, name string) push.Request {
	objects := compose.Pack{Hash: hashtest.Hash}
	id, err := objects.Add(git.TypeBlob, []byte(name))
	if err != nil {
		t.Fatal(err)
	}
	return push.Request{Updates: []wal.Update{{Name: "refs/tags/" + name, New: id}}, Pack: bytes.NewReader(objects.Bytes())}
}

// An interlude is an empty reader that does something when it is read.
type interlude func()

func (do interlude) Read([]byte) (int, error) {
	do()
	return 0, io.EOF
}

// The replica of a busy repository checks a push before it has been confirmed.
func TestPushIsRefusedIfItsRepositoryIsDeletedWhileItArrives(t *testing.T) {
	for name, earlierPushes := range map[string]int{"quiet": 1, "busy": 20} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := openCopy(t)
				for i := range earlierPushes {
					if _, err := push.Do(t.Context(), c, tagging(t, strconv.Itoa(i))); err != nil {
						t.Fatal(err)
					}
				}
				slow := tagging(t, "slow")
				slow.Pack = io.MultiReader(interlude(func() {
					time.Sleep(time.Minute)
					snapshot, err := c.Confirm(t.Context())
					if err == nil {
						defer snapshot.Release()
						_, err = c.Propose(t.Context(), snapshot.State, wal.Entry{Delete: &wal.Delete{}})
					}
					if err != nil {
						t.Error(err)
					}
				}), slow.Pack)
				if position, err := push.Do(t.Context(), c, slow); !errors.Is(err, push.ErrDeleted) {
					t.Errorf("got position %d and %v", position, err)
				}
			})
		})
	}
}
