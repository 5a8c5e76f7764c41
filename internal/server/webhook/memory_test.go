package webhook

import (
	"context"
	"errors"
	"testing"

	"kedge.dev/kedge/internal/base/cost"
)

func TestLargeDeliveriesShareTheirRoomAndSmallOnesPass(t *testing.T) {
	m := newMemory()
	build := func(bytes int64) (func(), error) {
		_, release, err := m.build(t.Context(), func(ctx context.Context) ([]byte, error) {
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
