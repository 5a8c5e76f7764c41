package replica_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/loss"
	"kedge.dev/kedge/internal/replica"
)

// The reader follows the log, but cannot move to the new checkpoint. So it names history that has been swept.
func TestNobodyWaitsForEverForACheckpointThatCannotBeRead(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		writer.push(newBlob(1, 100))
		writer.gc()
		reader.confirm().Release()
		reader.when(tableReads, func(context.Context, func() error) error { return bucket.ErrNotFound })
		writer.push(newBlob(2, 100))
		reader.confirm().Release()
		writer.when(func(call buckettest.Call) bool { return call.Op == buckettest.Swap }, func(_ context.Context, apply func() error) error {
			err := apply()
			reader.confirm().Release()
			return err
		})
		writer.gc()
		writer.store.Intercept(nil)

		readEvents := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			return reader.WithSnapshot(ctx, reader.Confirm, nil, func(s *replica.Snapshot) (failure error) {
				for _, err := range history.After(ctx, s.State, s.ReadFile, 0) {
					failure = errors.Join(failure, err)
				}
				return failure
			})
		}
		if err := readEvents(); !loss.Is(err) {
			t.Errorf("a read of the events: %v, want the loss", err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := reader.AwaitBase(ctx, must(reader.ConfirmHead(ctx)).Index.Checkpoint.Position); !loss.Is(err) {
			t.Errorf("the wait with which upkeep begins a checkpoint: %v, want the loss", err)
		}
		reader.store.Intercept(nil)
		if err := readEvents(); err != nil {
			t.Errorf("once the file is back: %v", err)
		}
	})
}

func TestWaitForACheckpointOutlastsItsReplacement(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		writer.push(newBlob(1, 100))
		writer.gc()
		reader.confirm().Release()
		letGo := reader.holdBack(tableReads)
		writer.when(func(call buckettest.Call) bool { return call.Op == buckettest.Swap }, func(_ context.Context, apply func() error) error {
			err := apply()
			reader.confirm().Release()
			return err
		})
		for seed := range byte(2) { // The second sweeps the table that the reader has asked for.
			writer.push(newBlob(2+seed, 100))
			writer.gc()
		}
		writer.store.Intercept(nil)
		checkpoint := must(reader.ConfirmHead(t.Context())).Index.Checkpoint.Position
		go func() {
			synctest.Wait()
			letGo()
		}()
		s, err := reader.AwaitBase(t.Context(), checkpoint)
		if err != nil {
			t.Fatal(err)
		}
		s.Release()
	})
}
