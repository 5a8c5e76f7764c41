package commit

import (
	"context"
	"slices"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
)

func TestForkOfFormat8IsLoggedOnlyWithItsParentsRecord(t *testing.T) {
	for _, way := range []string{"forwarded", "adopted"} {
		for _, record := range []string{"there", "missing", "unreadable"} {
			t.Run(way+"/"+record, func(t *testing.T) {
				inWorld(t, 2, func(w *world) {
					a, b := w.servers[0], w.servers[1]
					key := wal.Repo("acme/parent").NewKey(0, wal.KindRecord)
					if record == "there" {
						must(bucket.Write(w.Context(), w.bucket, key, []byte("record")))
					}
					a.fault = func(_ context.Context, call buckettest.Call, apply func() error) error {
						if call.Key == key && record == "unreadable" {
							return errStore
						}
						return apply()
					}
					a.warmUp()
					fork := proposalOf(wal.Entry{Format: wal.Format8, Fork: &wal.Fork{Ancestors: make([]wal.Ancestor, 1)}, Needs: []string{key}})
					if way == "forwarded" {
						_, _ = b.forward(w.Context(), commitCall, route{testRepo, a.self}, parcel{proposals: []wal.Proposal{fork}}, Head{}, func(error) {})
					} else {
						stop := a.keepCarrying()
						marker := markerKey(testRepo, w.head().Index.Position) + wal.NewNonce().String() + "-" + wal.NewNonce().String()
						must(bucket.Write(w.Context(), w.bucket, marker, fork.Bytes))
						time.Sleep(3 * time.Second)
						stop()
					}
					entries, logged := w.entriesOf(w.head()), "nothing"
					if i := slices.IndexFunc(entries, func(e *wal.Entry) bool { return e.ID == fork.ID }); i >= 0 {
						logged = map[bool]string{true: "the fork", false: "a refusal"}[entries[i].Fork != nil]
					}
					if want := map[string]string{"there": "the fork", "missing": "a refusal", "unreadable": "nothing"}[record]; logged != want {
						w.Errorf("the log has %s, want %s", logged, want)
					}
				})
			})
		}
	}
}
