package wal

import (
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"kedge.dev/kedge/internal/bucket"
)

// grown returns the index with n more records of one entry each.
func grown(ix *Index, n int) *Index {
	ix = ix.Next()
	for range n {
		ix.Append(recordOf(0, 1, 1))
	}
	return ix
}

func TestRestoredLogIsToldFromTheOneThatItReplaced(t *testing.T) {
	backup := grown(new(Index), 3)
	abandoned := grown(backup, 2)
	for n := range 5 {
		restored := grown(backup, n)
		_, _, err := restored.RecordsAfter(t.Context(), abandoned.Fingerprint(), fakeBucket{}.fetch)
		if !errors.Is(err, ErrDiverged) || !restored.Contradicts(abandoned) || restored.Contradicts(backup) {
			t.Errorf("%d records after the restore: %v", n, err)
		}
	}
	checkpointed := backup.Next()
	checkpointed.Install(Checkpoint{Position: 3, Nonce: NewNonce()}, backup.Fingerprint())
	if !grown(backup, 1).Contradicts(checkpointed) || checkpointed.Contradicts(backup) {
		t.Error("a checkpoint that was undone must be noticed")
	}
}

func TestNothingOfAnAbandonedLogIsLinked(t *testing.T) {
	backup := grown(new(Index), 1)
	abandoned, restored := grown(backup, spillRecords), grown(backup, spillRecords)
	page := abandoned.Overflow()
	if restored.Next().Spill(page, bucket.NewLink("page", page.Encode()), 0) {
		t.Error("its page was linked")
	}
	if restored.Next().Install(Checkpoint{Position: abandoned.Position}, abandoned.Fingerprint()) {
		t.Error("its checkpoint was installed")
	}
}

func TestEntryIsStaleInALogThatItWasNotMadeFor(t *testing.T) {
	abandoned := newStory(t)
	abandoned.pushPacks(1)
	abandoned.EndRecord(recordOf(0, 1, 1))
	restored := story{t, abandoned.Clone()}
	early := abandoned.prepared(pushOf(set(main, none, valueA)))
	for _, s := range []story{abandoned, restored} {
		s.pushPacks(1)
		s.EndRecord(recordOf(0, 1, 1))
	}
	late := abandoned.prepared(pushOf(set(topic, none, valueA)))
	late.Seen = TimeMark{Position: 2, Unix: 1}
	restored.lands(late, Stale)
	restored.lands(early, Accepted)
	if restored.Timeline.Latest != (TimeMark{}) {
		t.Error("the time of the abandoned log was taken for the restored one's")
	}
}

func TestQueuesThatShareAnArrayDoNotDisturbEachOther(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		queues, models := []queue[int]{{}}, [][]int{nil}
		for n := range 200 {
			i := rapid.IntRange(0, len(queues)-1).Draw(t, "queue")
			switch rapid.IntRange(0, 9).Draw(t, "step") {
			case 0:
				queues, models = append(queues, queues[i]), append(models, slices.Clone(models[i]))
			case 1:
				old := func(item int) bool { return item < n-20 }
				queues[i].dropWhile(old)
				models[i] = slices.DeleteFunc(models[i], old)
			default:
				queues[i].push(n)
				models[i] = append(models[i], n)
			}
		}
		for i, q := range queues {
			if !slices.Equal(q.items, models[i]) {
				t.Fatalf("got %v; want %v", q.items, models[i])
			}
		}
	})
}
