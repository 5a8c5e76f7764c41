package replica_test

import (
	"bytes"
	"context"
	"io"
	"iter"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/loss"
)

// oneCopy is a backup that gives the same bytes for every key.
type oneCopy []byte

func (c oneCopy) Copies(context.Context, string) iter.Seq2[io.Reader, error] {
	return func(yield func(io.Reader, error) bool) { yield(bytes.NewReader(c), nil) }
}

func (oneCopy) Keys(context.Context, string) ([]string, error) { return nil, nil }

func damagedAt(file []byte, offset int) []byte {
	file = bytes.Clone(file)
	file[offset]++
	return file
}

func (s *server) overwrite(key string, file []byte) {
	must(0, s.store.Delete(s.t.Context(), key))
	must(bucket.Write(s.t.Context(), s.store, key, file))
}

// Each of the two has a sound part that the other lacks.
func TestRepairTakesFromACopyOnlyThePartOfARecordsFileThatItHasChecked(t *testing.T) {
	const inRecord = 100
	inWorld(t, func(t *testing.T, writer, cold *server) {
		writer.push(newBlob(255, 10))
		blobs := someBlobs(3)
		key, file := writer.pushTogether(blobs...)
		writer.overwrite(key, damagedAt(file, inRecord))
		backup := oneCopy(damagedAt(file, len(file)-appendedBytes/2))
		done, err := cold.upkeep.Verifier.Repair(t.Context(), testRepo, backup, t.TempDir(), func(string) {})
		if stored, _, _ := cold.store.Get(t.Context(), key, bucket.Absent); err != nil || len(done.Lost) > 0 || !bytes.Equal(stored, file) {
			t.Errorf("the repair gave %+v, %v; want the file as it was written", done, err)
		}
	})
}

func TestVerifyFindsDamageInAnAppendixAndRepairMendsIt(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, cold *server) {
		writer.push(newBlob(255, 10))
		key, file := writer.pushTogether(someBlobs(3)...)
		writer.overwrite(key, damagedAt(file, len(file)-appendedBytes/2))
		if _, err := writer.upkeep.Verifier.Verify(t.Context(), testRepo, func(string) {}); !loss.Is(err) {
			t.Errorf("on the server that has the file in memory, verify gave %v, want a loss", err)
		}
		must(cold.upkeep.Verifier.Repair(t.Context(), testRepo, oneCopy(file), t.TempDir(), func(string) {}))
		must(cold.upkeep.Verifier.Verify(t.Context(), testRepo, func(string) {}))
	})
}
