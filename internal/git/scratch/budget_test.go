package scratch

import (
	"errors"
	"io"
	"math"
	"testing"
)

// smallDisk returns a Budget for a disk that has freeBytes besides what the Budget has on it.
func smallDisk(freeBytes *int64) *Budget {
	b := NewBudget("", math.MaxInt64)
	b.freeBytes = func() int64 { return *freeBytes - b.UsedBytes() }
	return b
}

// fill spools until it is refused.
func fill(t *testing.T, a Account) *Spool {
	t.Helper()
	space := a.NewSpace(t.TempDir(), 64*HeapBytes)
	t.Cleanup(space.Close)
	spool := space.Spool()
	if _, err := spool.Write(make([]byte, 32*HeapBytes)); !errors.Is(err, ErrFull) {
		t.Fatalf("%s filled the disk: %v", a.Name, err)
	}
	return spool
}

func TestBudgetLeavesRoomForOthersAndForTheCache(t *testing.T) {
	free := int64(16 * HeapBytes)
	b := smallDisk(&free)
	expect := func(name string, heaps int64) *Spool {
		t.Helper()
		spool := fill(t, Account{b, name})
		if got := spool.fileBytes(); got != heaps*HeapBytes {
			t.Errorf("%s stored %d bytes, want %d MiB", name, got, heaps)
		}
		return spool
	}
	first := expect("greedy", 12)
	expect("greedy", 0)
	expect("second", 2)
	third := expect("third", 0)
	first.space.Close()
	if _, err := third.Finish(); !errors.Is(err, ErrFull) {
		t.Errorf("a spool that lost bytes was finished: %v", err)
	}
	free = 8 * HeapBytes // The cache has grown.
	expect("greedy", 5)
}

func TestBudgetCoversTablesAndGetsAllBack(t *testing.T) {
	if !memory.TryAcquire(memoryBytes) {
		t.Fatal("the memory for tables is in use")
	}
	defer memory.Release(memoryBytes)
	free := int64(16 * HeapBytes)
	b := smallDisk(&free)
	for tableBytes, want := range map[int]error{2 * HeapBytes: nil, 11 * HeapBytes: ErrFull, 13 * HeapBytes: ErrFull} {
		space := Account{b, "ann"}.NewSpace(t.TempDir(), 64*HeapBytes)
		_, err := space.Produce(func(out io.Writer, work *Space) error {
			if _, _, err := work.Map(tableBytes); err != nil {
				return err
			}
			_, err := out.Write(make([]byte, 2*HeapBytes+9))
			return err
		})
		space.Close()
		if !errors.Is(err, want) || b.UsedBytes() != 0 || len(b.usedBy) != 0 {
			t.Errorf("a table of %d bytes left %d charged: %v", tableBytes, b.UsedBytes(), err)
		}
	}
}

func TestBudgetKnowsTheSizeOfItsDisk(t *testing.T) {
	a := Account{NewBudget(t.TempDir(), math.MaxInt64), "ann"}
	if small, huge := a.Take(HeapBytes), a.Take(1<<55); small != nil || !errors.Is(huge, ErrFull) {
		t.Errorf("a megabyte: %v; 32 PiB: %v", small, huge)
	}
}
