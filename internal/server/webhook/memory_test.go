package webhook

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/git/scratch"
)

func TestLargeDeliveriesShareTheirRoomAndSmallOnesPass(t *testing.T) {
	m := newMemory(t.TempDir)
	build := func(bytes int64) (func(), error) {
		_, release, err := m.build(t.Context(), "acme", func(ctx context.Context) ([]byte, error) {
			return make([]byte, bytes), cost.Of(ctx).Reserve("page", bytes)
		})
		return release, err
	}
	release, err := build(maxLargeBytes + 1)
	if err != nil {
		t.Fatalf("the first large delivery: %v", err)
	}
	for range maxBuilding + 1 {
		if _, err := build(smallBytes + 1); !errors.Is(err, errNoRoom) {
			t.Fatalf("got %v; want another large delivery to be put off", err)
		}
	}
	if _, err := build(smallBytes); err != nil {
		t.Errorf("a small delivery: %v", err)
	}
	release()
	if _, err := build(smallBytes + 1); err != nil {
		t.Errorf("once the first has been sent: %v", err)
	}
}

func TestSlowReceiversOfThreeOwnersLeaveRoomForAnothersLargeDelivery(t *testing.T) {
	for _, bytes := range []int64{smallBytes + 1, maxOwnerSpareBytes + 1} {
		m := newMemory(t.TempDir)
		body := make([]byte, bytes)
		build := func(owner string) (func(), error) {
			_, release, err := m.build(t.Context(), owner, func(context.Context) ([]byte, error) { return body, nil })
			return release, err
		}
		var releases []func()
		for _, owner := range []string{"a", "b", "c", "d"} {
			release, err := build(owner)
			if err != nil {
				t.Fatalf("the first delivery of %s, of %d bytes: %v", owner, bytes, err)
			}
			for ; err == nil; release, err = build(owner) {
				releases = append(releases, release)
			}
		}
		if kept := int64(len(releases)) * min(bytes, maxOwnerSpareBytes); kept > 2*maxLargeBytes {
			t.Errorf("%d bytes are kept, want at most %d", kept, 2*maxLargeBytes)
		}
		for _, release := range releases {
			release()
		}
		if len(m.byOwner) > 0 {
			t.Errorf("with nothing under way it remembers %v", m.byOwner)
		}
	}
}

// fillRoom has so many owners keep all that they can.
func fillRoom(m *memory, owners int, size int64) (releases []func()) {
	for owner := range owners {
		for {
			release, _, err := m.keep(fmt.Sprint("slow", owner), size)
			if err != nil {
				break
			}
			releases = append(releases, release)
		}
	}
	return releases
}

func TestSlowReceiversOfManyOwnersLeaveRoomForAnothersLargeDelivery(t *testing.T) {
	for _, size := range []int64{smallBytes + 1, maxOwnerSpareBytes} {
		dir := t.TempDir()
		m, disk := newMemory(func() string { return dir }), scratch.Watch(dir, func() {}, func() bool { return false })
		t.Cleanup(disk.Close)
		releases := fillRoom(m, 40, maxOwnerSpareBytes)
		if _, _, err := m.keep("probe", size); err != nil {
			t.Fatalf("a body of %d bytes: %v", size, err)
		}
		body, release, inMemory, err := buildOf(t, m, "x", size)
		if err != nil || inMemory() || disk.Bytes() < size-smallBytes {
			t.Fatalf("a body of %d bytes: %v, with %d on the disk; want it to wait there", size, err, disk.Bytes())
		}
		if data, err := io.ReadAll(body); err != nil || !bytes.Equal(data, bytes.Repeat([]byte("x"), int(size))) {
			t.Errorf("got %d bytes, %v; want the body", len(data), err)
		}
		for _, release := range append(releases, release) {
			release()
		}
		if disk.Bytes() > 0 || !m.disk.TryAcquire(maxDiskBytes-size) {
			t.Errorf("room has leaked, and the disk has %d bytes", disk.Bytes())
		}
	}
}

func TestSlowReceiversOfFiveOwnersLeaveRoomForAnothersHugeDelivery(t *testing.T) {
	m := newMemory(t.TempDir)
	fillRoom(m, 5, maxOwnerSpareBytes)
	_, _, err := m.keep("other", maxOwnerSpareBytes+1)
	knownbug.ShowsAs(t, "many-tenants-together", err, errNoRoom.Error())
}

func TestOwnersTakeTurnsAtTheRoomThatSlowReceiversFill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slowOwners = 20
		m, body := newMemory(t.TempDir), make([]byte, maxOwnerSpareBytes)
		m.disk.TryAcquire(maxDiskBytes) // Yet other owners have that.
		write := func(context.Context) ([]byte, error) { return body, nil }
		ctx, stop := context.WithCancel(t.Context())
		var senders sync.WaitGroup
		for i := range slowOwners {
			senders.Go(func() {
				for ctx.Err() == nil {
					_, release, err := m.build(ctx, fmt.Sprint(i), write)
					time.Sleep(postTimeout)
					if err == nil {
						release()
					}
				}
			})
		}
		time.Sleep(time.Second)
		begun := time.Now()
		_, release, err := m.build(ctx, "other", write)
		if err != nil || time.Since(begun) > slowOwners/4*postTimeout {
			t.Errorf("got %v after %v; want room once each of the others has had a turn", err, time.Since(begun))
		} else {
			release()
		}
		stop()
		senders.Wait()
		if len(m.byOwner) > 0 || !m.spare.TryAcquire(maxLargeBytes) {
			t.Errorf("room has leaked; owners have %v", m.byOwner)
		}
	})
}

// buildOf also returns a function that tells whether the bytes are still on the heap.
func buildOf(t *testing.T, m *memory, owner string, size int64) (body *io.SectionReader, release func(), inMemory func() bool, err error) {
	data := bytes.Repeat([]byte(owner), int(size))
	first := weak.Make(&data[0])
	body, release, err = m.build(t.Context(), owner, func(context.Context) ([]byte, error) { return data, nil })
	return body, release, func() bool {
		defer runtime.KeepAlive(body)
		runtime.GC()
		return first.Value() != nil
	}, err
}

func TestManyOwnersKeepBoundedBytesOfHugeBodies(t *testing.T) {
	for _, size := range []int64{maxLargeBytes, maxLargeBytes + 1} {
		dir := t.TempDir()
		m, disk := newMemory(func() string { return dir }), scratch.Watch(dir, func() {}, func() bool { return false })
		t.Cleanup(disk.Close)
		var releases []func()
		for i, owner := range []string{"a", "b", "c", "d"} {
			_, release, inMemory, err := buildOf(t, m, owner, size)
			if err != nil || inMemory() != (i == 0) {
				t.Fatalf("body %d: %v; want only the first in memory", i, err)
			}
			releases = append(releases, release)
		}
		if spooled := disk.Bytes(); spooled < 3*(size-scratch.HeapBytes) {
			t.Errorf("the disk has %d bytes, want three bodies", spooled)
		}
		if _, _, err := m.keep("f", maxOwnerSpareBytes); err != nil {
			t.Errorf("they leave no room for a smaller one: %v", err)
		}
		if _, _, err := m.keep("e", size); !errors.Is(err, errNoRoom) {
			t.Errorf("one more: got %v, want it to be put off", err)
		}
		releases[3]()
		var err error
		if _, releases[3], _, err = buildOf(t, m, "e", size); err != nil {
			t.Fatalf("once the last has been sent: %v", err)
		}
		for _, release := range releases {
			release()
		}
		if _, _, err := m.keep("e", size); err != nil || disk.Bytes() > 0 {
			t.Errorf("once they have been sent: %v, and %d bytes are left on the disk", err, disk.Bytes())
		}
	}
}

func TestOneOwnersSlowReceiverLeavesRoomForAnothersLargestDelivery(t *testing.T) {
	m := newMemory(t.TempDir)
	if _, _, err := m.keep("slow", smallBytes+1); err != nil {
		t.Fatal(err)
	}
	body, release, _, err := buildOf(t, m, "x", maxLargeBytes+1)
	if err != nil {
		t.Fatal(err)
	}
	defer release()
	if data, err := io.ReadAll(body); err != nil || !bytes.Equal(data, bytes.Repeat([]byte("x"), maxLargeBytes+1)) {
		t.Errorf("got %d bytes, %v; want the body", len(data), err)
	}
}
