package push_test

import (
	"bytes"
	"context"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/push"
)

// An entry lands, an older index is put back, and a push begins. The answer to the entry's
// swap has come by then, or it is late and overtakes the push's read of the index.
func TestPushIsNotRefusedForWhatAnAbandonedLogHad(t *testing.T) {
	for name, abandoned := range map[string]wal.Entry{
		"a limit":    {Configure: &wal.Configure{Settings: wal.Settings{MaxPushBytes: 1}}},
		"a deletion": {Delete: &wal.Delete{}},
	} {
		for when, overtakes := range map[string]bool{" known before": false, " learnt meanwhile": true} {
			t.Run(name+when, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) { pushAfterAbandoning(t, abandoned, overtakes) })
			})
		}
	}
}

func pushAfterAbandoning(t *testing.T, abandoned wal.Entry, overtakes bool) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Error(err)
		}
	}
	ctx, store := t.Context(), buckettest.NewMemory()
	c, direct := openCopyOf(t, store), store.Client()
	for i := range 30 {
		_, err := push.Do(ctx, c, tagging(t, strconv.Itoa(i)))
		check(err)
	}
	synctest.Wait() // No other swap is under way from here on.
	before, err := c.Confirm(ctx)
	if err != nil {
		t.Fatal(err)
	}
	defer before.Release()
	key := c.Repo().IndexKey()
	// backup is the index that the entry's swap replaces, which is the last that the replica knows.
	var backup []byte

	landed, readSent, answered := make(chan struct{}), make(chan struct{}), make(chan struct{})
	send := sync.OnceFunc(func() { close(readSent) })
	var restored, linked atomic.Bool
	store.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
		replaced, _, _ := direct.Get(ctx, key, bucket.Absent)
		err := apply()
		switch {
		case call.Key != key:
		case call.Op == buckettest.Get && restored.Load():
			send()
			<-answered
		case call.Op == buckettest.Swap && !restored.Load():
			if head, _ := commit.ReadHead(ctx, direct, c.Repo(), commit.Head{}); head.Index.Position > before.Position && !linked.Swap(true) {
				backup = replaced
				close(landed)
				<-readSent
			}
		}
		return err
	})
	go func() {
		defer close(answered)
		_, err := c.Propose(ctx, before.State, abandoned)
		check(err)
	}()
	<-landed
	if !overtakes {
		send()
		<-answered
	}
	check(direct.Put(ctx, key, bytes.NewReader(backup), int64(len(backup))))
	restored.Store(true)

	late, listed := tagging(t, "late"), before.Position-1
	late.Identity.Since = &listed
	_, err = push.Do(ctx, c, late)
	check(err)
}
