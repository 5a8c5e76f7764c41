package commit

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
)

var toAndFroStories = flag.Uint64("to-and-fro", 40, "how many stories to trace; 500 take 12 s")

// A trace follows the files of a story until a swap first links one that is missing.
type trace struct {
	// revived has the keys that a restore has brought back, and misread those that a server has read since.
	revived, misread map[string]bool
	loss             error
}

func (t *trace) restore(w *world, backup *buckettest.Memory) {
	for _, o := range must(bucket.ListAll(w.Context(), backup, "")) {
		if bucket.Look(w.Context(), w.bucket, o.Key) != nil {
			t.revived[o.Key] = true
		}
	}
}

// call takes one that has succeeded.
func (t *trace) call(w *world, call buckettest.Call) {
	switch {
	case t.loss != nil:
	case call.Op == buckettest.Swap:
		t.loss = w.checkReadable()
	case call.Op == buckettest.Put:
		delete(t.revived, call.Key)
	case t.revived[call.Key]:
		t.misread[call.Key] = true
	}
}

func (t *trace) explainsLoss() bool {
	for key := range t.misread {
		if strings.Contains(t.loss.Error(), key) {
			return true
		}
	}
	return false
}

// One restore must remove a file, a second bring it back for its read-back, and a third remove it before the swap that links it.
// [TestLogOutlastsRestoresToAndFroBetweenTwoHistories] stages that. Any other loss would be a new bug.
func TestRestoresToAndFroLoseOnlyAFileThatCameBackForItsReadBack(t *testing.T) {
	t.Parallel()
	losses := 0
	for seed := range *toAndFroStories {
		inWorld(t, 3, func(w *world) {
			w.bucket.KeepTags(true)
			w.servers[0].warmUp()
			o := &operator{w: w, dice: rand.New(rand.NewPCG(seed, 0)), left: 100, first: map[bucket.Version]*buckettest.Memory{}, tagged: true}
			o.trace = &trace{revived: map[string]bool{}, misread: map[string]bool{}}
			o.play()
			o.mu.Lock()
			defer o.mu.Unlock()
			if o.trace.loss == nil {
				return
			}
			losses++
			if !o.trace.explainsLoss() {
				w.Errorf("seed %d: no restore brought back the file that was lost: %v", seed, o.trace.loss)
			}
		})
	}
	t.Logf("%d of %d stories lost a file", losses, *toAndFroStories)
}

// Every call for a file meets one history, and every call for the index another. Each answer is what a sound bucket would give.
func TestLogOutlastsRestoresToAndFroBetweenTwoHistories(t *testing.T) {
	var wrong error
	inWorld(t, 1, func(w *world) {
		s := w.servers[0]
		s.warmUp()
		time.Sleep(time.Minute)
		var mu sync.Mutex
		other, hasFiles := w.bucket.Copy(), false
		switchTo := func(files bool) {
			if files != hasFiles {
				present := w.bucket.Copy()
				w.become(other)
				other, hasFiles = present, files
			}
		}
		s.fault = func(_ context.Context, call buckettest.Call, apply func() error) error {
			mu.Lock()
			defer mu.Unlock()
			switchTo(call.Key != testRepo.IndexKey())
			return apply()
		}
		s.send(newApart())
		time.Sleep(time.Minute)
		mu.Lock()
		defer mu.Unlock()
		switchTo(false)
		wrong = w.checkReadable()
	})
	knownbug.ShowsIf(t, "rollbacks-to-and-fro", errors.Is(wrong, bucket.ErrNotFound), fmt.Sprint(wrong))
}
