package scratch

import (
	"bytes"
	"errors"
	"io"
	"os"
	"testing"
	"testing/iotest"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git/scratch/scratchtest"
)

func TestSpoolSpills(t *testing.T) {
	dir := t.TempDir()
	space := NewSpace(dir, 8*HeapBytes)
	defer space.Close()
	spool := space.Spool()
	var want []byte
	for i, size := range []int{10, HeapBytes - 10, 1, 2 * HeapBytes, 7} {
		piece := bytes.Repeat([]byte{byte(i)}, size)
		if _, err := spool.Write(piece); err != nil {
			t.Fatal(err)
		}
		want = append(want, piece...)
		if spilled := len(space.spools) > 0; spilled != (len(want) > HeapBytes) {
			t.Errorf("at %d bytes, spilled = %v", len(want), spilled)
		}
	}
	if got, err := spool.Finish(); err != nil || !bytes.Equal(got, want) {
		t.Errorf("Finish returned %d bytes, %v; want %d", len(got), err, len(want))
	}
	if names, _ := os.ReadDir(dir); len(names) > 0 {
		t.Errorf("files have names: %v", names)
	}
}

func TestLimitCountsWhatIsInUse(t *testing.T) {
	space := NewSpace(t.TempDir(), 3*HeapBytes)
	defer space.Close()
	_, free, err := space.Map(2 * HeapBytes)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := Make[uint16](space, HeapBytes); !errors.Is(err, ErrLimit) {
		t.Errorf("over the limit: %v", err)
	}
	free()
	if got, err := Make[uint16](space, HeapBytes); err != nil || got[HeapBytes-1] != 0 {
		t.Errorf("after freeing: %v", err)
	}
}

// spilled returns a Spool that has a file, and its content.
func spilled(t *testing.T, space *Space) (*Spool, []byte) {
	content := bytes.Repeat([]byte("0123456"), HeapBytes/4+100)
	spool := space.Spool()
	if _, err := spool.Write(content); err != nil {
		t.Fatal(err)
	}
	return spool, content
}

func TestSpoolGivesBackItsBytesOrNone(t *testing.T) {
	dir := t.TempDir()
	space := NewSpace(dir, 8*HeapBytes)
	defer space.Close()
	spool, content := spilled(t, space)
	if err := iotest.TestReader(io.NewSectionReader(spool, spool.fileBytes()-100, 200), content[spool.fileBytes()-100:][:200]); err != nil {
		t.Fatal(err)
	}
	scratchtest.Flip(t, dir, HeapBytes)
	if got, err := io.ReadAll(spool.Reader()); !errors.Is(err, ErrDamaged) || !bytes.HasPrefix(content, got) {
		t.Errorf("a read gave %d bytes and %v", len(got), err)
	}
	if _, err := spool.Finish(); !errors.Is(err, ErrDamaged) {
		t.Errorf("Finish gave %v", err)
	}
	scratchtest.Flip(t, dir, HeapBytes)
	if err := spool.Check(); err != nil {
		t.Fatal(err)
	}
	spool.Bytes()[len(content)-1]++
	if !errors.Is(spool.Check(), ErrDamaged) {
		t.Error("damage to the last byte went unseen")
	}
	if err := spool.file.Truncate(10); err != nil {
		t.Fatal(err)
	}
	if _, err := io.ReadAll(spool.Reader()); !errors.Is(err, ErrDamaged) {
		t.Errorf("a file that was cut short gave %v", err)
	}
}

func TestProduceChecksTheJobsSpools(t *testing.T) {
	space := NewSpace(t.TempDir(), 8*HeapBytes)
	defer space.Close()
	_, err := space.Produce(func(_ io.Writer, work *Space) error {
		notes, _ := spilled(t, work)
		data, err := notes.Finish()
		data[0]++
		return errors.Join(err, errors.New("the input is at fault"))
	})
	if !errors.Is(err, ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

func TestProduceRepeatsAJobWhoseTablesWereOnTheDisk(t *testing.T) {
	errInput := errors.New("the input is at fault")
	for name, c := range map[string]struct {
		memoryLeft bool
		// first is what the first run makes of its table.
		first    func(table []byte) error
		wantRuns int
		want     error
	}{
		"in memory":     {true, func([]byte) error { return nil }, 1, nil},
		"sound":         {false, func([]byte) error { return nil }, 2, nil},
		"wrong output":  {false, func(table []byte) error { table[7]++; return nil }, 2, ErrDamaged},
		"wrong refusal": {false, func([]byte) error { return errInput }, 2, ErrDamaged},
	} {
		t.Run(name, func(t *testing.T) {
			if !c.memoryLeft {
				if !memory.TryAcquire(memoryBytes) {
					t.Fatal("some of the budget was never given back")
				}
				defer memory.Release(memoryBytes)
			}
			space, runs := NewSpace(t.TempDir(), 8*HeapBytes), 0
			defer space.Close()
			_, err := space.Produce(func(out io.Writer, work *Space) error {
				table, err := Make[byte](work, 2*HeapBytes)
				runs++
				if err == nil && runs == 1 {
					err = c.first(table)
				}
				if err == nil {
					_, err = out.Write(table)
				}
				return err
			})
			if !errors.Is(err, c.want) || errors.Is(err, errInput) || runs != c.wantRuns {
				t.Errorf("got %v after %d runs", err, runs)
			}
		})
	}
}

// A smallDisk is a Meter with room for 12 times HeapBytes.
type smallDisk struct {
	cost.Free
	usedBytes int64
}

func (d *smallDisk) AddDisk(bytes int64) error {
	if d.usedBytes+bytes > 12*HeapBytes {
		return cost.ErrDiskFull
	}
	d.usedBytes += bytes
	return nil
}

func TestRequestIsChargedForTablesAndGetsAllBack(t *testing.T) {
	if !memory.TryAcquire(memoryBytes) {
		t.Fatal("the memory for tables is in use")
	}
	defer memory.Release(memoryBytes)
	for tableBytes, want := range map[int]error{2 * HeapBytes: nil, 11 * HeapBytes: cost.ErrDiskFull, 13 * HeapBytes: cost.ErrDiskFull} {
		disk := new(smallDisk)
		space := NewSpaceFor(cost.With(t.Context(), disk), t.TempDir, 64*HeapBytes)
		_, err := space.Produce(func(out io.Writer, work *Space) error {
			if _, _, err := work.Map(tableBytes); err != nil {
				return err
			}
			_, err := out.Write(make([]byte, 2*HeapBytes+9))
			return err
		})
		space.Close()
		if !errors.Is(err, want) || disk.usedBytes != 0 {
			t.Errorf("a table of %d bytes left %d charged: %v", tableBytes, disk.usedBytes, err)
		}
	}
}

func TestSpoolThatFoundNoRoomIsNeverFinished(t *testing.T) {
	disk := new(smallDisk)
	space := NewSpaceFor(cost.With(t.Context(), disk), t.TempDir, 64*HeapBytes)
	defer space.Close()
	spool := space.Spool()
	_, errWrite := spool.Write(make([]byte, 32*HeapBytes))
	stored := spool.fileBytes()
	disk.usedBytes = 0 // Room has come free.
	if _, err := spool.Finish(); !errors.Is(errWrite, cost.ErrDiskFull) || !errors.Is(err, cost.ErrDiskFull) || stored != 12*HeapBytes {
		t.Errorf("it stored %d bytes; writing: %v; finishing: %v", stored, errWrite, err)
	}
}
