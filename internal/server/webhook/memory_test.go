package webhook

import (
	"context"
	"errors"
	"testing"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/knownbug"
)

func TestLargeDeliveriesShareTheirRoomAndSmallOnesPass(t *testing.T) {
	m := newMemory()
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
		m := newMemory()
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

func TestManyOwnersKeepBoundedBytesOfHugeBodies(t *testing.T) {
	for size, want := range map[int64]int{maxLargeBytes: 2, maxLargeBytes + 1: 1} {
		m := newMemory()
		var releases []func()
		for _, owner := range []string{"a", "b", "c", "d", "e"} {
			if release, err := m.keep(owner, size); err == nil {
				releases = append(releases, release)
			}
		}
		if len(releases) != want {
			t.Fatalf("%d bodies of %d bytes are kept, want %d", len(releases), size, want)
		}
		if _, err := m.keep("f", maxOwnerSpareBytes); err != nil {
			t.Errorf("they leave no room for a smaller one: %v", err)
		}
		releases[want-1]()
		if _, err := m.keep("e", size); err != nil {
			t.Errorf("once the last has been sent: %v", err)
		}
	}
}

func TestOneOwnersSlowReceiverLeavesRoomForAnothersLargestDelivery(t *testing.T) {
	m := newMemory()
	if _, err := m.keep("slow", smallBytes+1); err != nil {
		t.Fatal(err)
	}
	_, wrong := m.keep("other", maxLargeBytes+1)
	knownbug.ShowsAs(t, "slow-hooks-take-the-room", wrong, errNoRoom.Error())
}
