package replica_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/maintain"
)

// restoreOf returns a restore that leaves so many refs.
func (s *server) restoreOf(b blob, count int) wal.Entry {
	table := func(count int) bucket.Link {
		var data bytes.Buffer
		must(0, refs.WriteTable(&data, func(yield func(git.Ref, error) bool) {
			for i := range count {
				yield(git.Ref{Name: fmt.Sprintf("refs/x/%06d", i), ID: b.id()}, nil)
			}
		}))
		key := s.Repo().NewKey(must(s.ConfirmHead(s.t.Context())).Index.Generation, wal.KindTable)
		must(bucket.Write(s.t.Context(), s.store, key, data.Bytes()))
		return bucket.NewLink(key, data.Bytes())
	}
	return wal.Entry{Restore: &wal.Restore{Hash: hashtest.Hash, Refs: table(count), Ancestors: table(0)}}
}

func TestLargeRestoresWaitForEachOthersCheckpoints(t *testing.T) {
	const memoryBytes, repos, changes = 8 << 20, 6, 5000 // There is room for one.
	synctest.Test(t, func(t *testing.T) {
		store, b := buckettest.NewMemory(), newBlob(1, 10)
		writer, writers := startWithMemory(t, store, 0)
		reader, readers := startWithMemory(t, store, memoryBytes)
		restored := func(repo wal.Repo, count int) wal.Repo {
			writer.Proposer = writers.Open(repo)
			defer writer.Close()
			writer.push(b)
			writer.log(writer.restoreOf(b, count))
			return repo
		}
		var read atomic.Int64
		var reading sync.WaitGroup
		follow := func(repo wal.Repo) {
			reading.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				snap, err := readers.Open(repo).Confirm(ctx) // It is never closed, like a stream's.
				if err != nil {
					t.Errorf("read %s: %v", repo, err)
					return
				}
				snap.Release()
				read.Add(1)
			})
			synctest.Wait()
		}
		for i := range repos {
			follow(restored(wal.Repo(fmt.Sprint("evil/app", i)), changes))
		}
		follow(restored("evil/small", 10))
		time.Sleep(3 * time.Second)
		if n := read.Load(); n != 2 {
			t.Errorf("%d replicas have applied their restores, want one large and the small one", n)
		}
		reader.Proposer = readers.Open("evil/small")
		if _, err := reader.propose(reader.restoreOf(b, 1)); !errors.Is(err, cost.ErrBusy) {
			t.Errorf("one more restore of that owner's gave %v", err)
		}
		reader.Proposer = readers.Open(testRepo)
		reader.push(b)
		reader.log(reader.restoreOf(b, 1))

		defer maintain.New(maintain.Config{Bucket: reader.store, Replicas: readers, Retain: retain}).Close()
		reading.Wait()
	})
}

func TestRestoreThatALargerServerTookStaysWithinMemory(t *testing.T) {
	const memoryBytes, changes = 8 << 20, 40_000
	synctest.Test(t, func(t *testing.T) {
		store, b := buckettest.NewMemory(), newBlob(1, 10)
		writer, writers := startWithMemory(t, store, 4*memoryBytes)
		_, readers := startWithMemory(t, store, memoryBytes)
		writer.Proposer = writers.Open("team/app")
		defer writer.Close()
		reader := readers.Open("team/app")
		defer reader.Close()
		writer.push(b)
		must(reader.Confirm(t.Context())).Release()
		writer.log(writer.restoreOf(b, changes))
		if snap, err := reader.Confirm(t.Context()); !errors.Is(err, cost.ErrBusy) {
			defer snap.Release()
			t.Fatalf("a read on the smaller server gave %v; want a refusal, since the changes do not fit its memory", err)
		}

		if bytes := writers.RestoringBytes(); bytes <= memoryBytes {
			t.Errorf("the larger server says that the restore takes %d bytes", bytes)
		}

		defer maintain.New(maintain.Config{Bucket: writer.store, Replicas: writers, Retain: retain}).Close()
		time.Sleep(2 * time.Minute)
		if bytes := writers.RestoringBytes(); bytes != 0 {
			t.Errorf("after its checkpoint the restore is said to take %d bytes", bytes)
		}
		snap := must(reader.Confirm(t.Context()))
		defer snap.Release()
		if kept := snap.Refs.Changes(); kept > 0 || snap.RefStats.Count != changes {
			t.Errorf("it has %d refs, and %d changes in memory; want %d, all from the checkpoint", snap.RefStats.Count, kept, changes)
		}
	})
}
