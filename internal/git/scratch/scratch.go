// Package scratch is working memory for jobs whose size a client chooses. Start with
// [Space].
//
// What is small lives on the heap. What is large lives in temporary files, which
// have no names, so a crash leaves nothing. The disk is not trusted:
//
//   - A [Spool] is written once, in order. It keeps a checksum of each block in
//     memory, and checks whatever it reads back.
//   - Tables and buffers, from [Make] and [Space.Map], are changed in place, so no
//     checksum can follow them. They stay in memory while a budget for the process
//     lasts. [Space.Produce] does a job twice if any of them went to the disk.
package scratch

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sync/semaphore"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/guard"
)

const (
	// HeapBytes is the size up to which a slice or a Spool stays on the heap.
	HeapBytes = 1 << 20
	// memoryBytes is the default budget for larger tables and buffers. It is enough for a
	// push of a million objects.
	memoryBytes = 256 << 20
)

var memory = semaphore.NewWeighted(memoryBytes)

// LimitMemory sets the budget for tables and buffers. A program calls it once, before any job.
func LimitMemory(bytes int64) { memory = semaphore.NewWeighted(bytes) }

var (
	// ErrLimit means that a Space would have grown past its limit.
	ErrLimit = errors.New("scratch space limit reached")
	// ErrDamaged means that the disk did not give back what it was given.
	ErrDamaged = errors.New("this server's disk damaged a temporary file")
	// ErrStalled means that the disk has long left a call unanswered.
	ErrStalled = errors.New("this server's disk has stalled")
)

// A Space owns the temporary files and memory of one job. It is safe for
// concurrent use.
type Space struct {
	dir        func() string
	limitBytes int64
	meter      cost.Meter
	// lender is nil unless the spools may borrow heap.
	lender        *semaphore.Weighted
	borrowedBytes atomic.Int64
	// folder is chosen with the first file. It is nil if nobody watches that directory.
	folder     *Folder
	findFolder sync.Once

	mu        sync.Mutex
	usedBytes int64
	// spools are those that have a file.
	spools  []*Spool
	regions map[*region]struct{}
	// spilled says that a region has been on the disk.
	spilled bool
}

// NewSpace returns a Space that keeps at most limitBytes at a time in dir, or
// in the system's temporary directory if dir is empty.
func NewSpace(dir string, limitBytes int64) *Space {
	return NewSpaceFor(context.Background(), func() string { return dir }, limitBytes)
}

// NewSpaceFor is NewSpace for a request, which is charged for the files. Most requests need none,
// so dir is called only when one is made. If it is nil, the folder is the system's.
func NewSpaceFor(ctx context.Context, dir func() string, limitBytes int64) *Space {
	return &Space{dir: dir, limitBytes: limitBytes, meter: cost.Of(ctx)}
}

// Close frees everything in the Space. No slice from it may be used afterwards.
func (s *Space) Close() {
	s.mu.Lock()
	spools, regions := s.spools, s.regions
	s.spools, s.regions = nil, nil
	s.mu.Unlock()
	for _, spool := range spools {
		spool.close()
	}
	for r := range regions {
		r.free()
	}
	if s.lender != nil {
		s.lender.Release(s.borrowedBytes.Swap(0))
	}
}

// Produce returns a finished Spool of s with what job wrote. The job does its work
// in a Space of its own, and must write the same bytes if it is run again. If the
// disk changed anything in that Space, the error is [ErrDamaged], whatever the job
// returned.
func (s *Space) Produce(job func(out io.Writer, work *Space) error) (*Spool, error) {
	out := s.Spool()
	spilled, err := s.run(job, out)
	if spilled && !errors.Is(err, ErrDamaged) && !lacksDisk(err) {
		first, second := err, newHash()
		_, err = s.run(job, second)
		switch {
		case lacksDisk(err):
		case first != nil && err == nil:
			err = fmt.Errorf("%w: a job failed only once: %s", ErrDamaged, first.Error())
		case first == nil && err != nil:
			err = fmt.Errorf("%w: a job could not be repeated: %s", ErrDamaged, err.Error())
		case err == nil:
			err = out.matches(second.Sum64())
		}
	}
	if err == nil {
		_, err = out.Finish()
	}
	if err != nil {
		out.Discard()
		return nil, err
	}
	return out, nil
}

func lacksDisk(err error) bool { return errors.Is(err, cost.ErrDiskFull) || errors.Is(err, ErrStalled) }

func (s *Space) run(job func(io.Writer, *Space) error, out io.Writer) (spilled bool, err error) {
	work := &Space{dir: s.dir, limitBytes: s.limitBytes, meter: s.meter}
	defer work.Close()
	err = Guard(func() error { return job(out, work) })
	if damage := work.Check(); damage != nil {
		return false, damage
	}
	return work.spilled, err
}

// Check is [Spool.Check] for all the spools of s. None may be being written.
func (s *Space) Check() error {
	for _, spool := range s.spools {
		if err := spool.Check(); err != nil {
			return err
		}
	}
	return nil
}

// Guard is [guard.Run] for work on mapped scratch files. If one cannot be read, the error is [ErrDamaged].
func Guard(work func() error) error {
	err := guard.Run(work)
	if errors.Is(err, guard.ErrBadPage) && !errors.Is(err, ErrDamaged) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

// Make returns n zero values that last until s is closed. T must hold no
// pointers. A nil Space always uses the heap.
func Make[T any](s *Space, n int) ([]T, error) {
	size := n * int(unsafe.Sizeof(*new(T)))
	if s == nil || size <= HeapBytes {
		return make([]T, n), nil
	}
	data, _, err := s.Map(size)
	if err != nil {
		return nil, err
	}
	return unsafe.Slice((*T)(unsafe.Pointer(&data[0])), n), nil
}

// A region is a writable mapping, of memory or of a file.
type region struct {
	space    *Space
	data     []byte
	inMemory bool
	// takenBytes is what its file has been charged to the account.
	takenBytes int64
}

// Map returns size zero bytes off the heap, and a function to free them early.
// Nothing checks them, so whatever depends on them must be made by [Space.Produce].
func (s *Space) Map(size int) (data []byte, free func(), err error) {
	length := max(size, 1)
	if err := s.charge(int64(length)); err != nil {
		return nil, nil, err
	}
	r := &region{space: s, inMemory: memory.TryAcquire(int64(length))}
	if r.inMemory {
		r.data, err = syscall.Mmap(-1, 0, length, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE)
	} else {
		r.data, err = r.mapZeros(length)
	}
	if err != nil {
		r.refund(int64(length))
		return nil, nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.regions == nil {
		s.regions = map[*region]struct{}{}
	}
	s.regions[r], s.spilled = struct{}{}, s.spilled || !r.inMemory
	return r.data[:size], r.free, nil
}

var zeros [1 << 16]byte

func (r *region) mapZeros(size int) ([]byte, error) {
	file, err := r.space.create()
	if err != nil {
		return nil, err
	}
	defer r.space.release(file) // The mapping alone keeps it.
	// Writing the zeros makes a full disk an error here. In a sparse file it
	// would be a fatal signal at some later store.
	for left := size; left > 0; left -= len(zeros) {
		if err := r.space.write(file, zeros[:min(left, len(zeros))], &r.takenBytes); err != nil {
			return nil, err
		}
	}
	return mmap(file, int64(size))
}

func (r *region) free() {
	if r.data == nil {
		return
	}
	_ = syscall.Munmap(r.data) // Only a range that is not mapped can fail.
	r.refund(int64(len(r.data)))
	r.data = nil
}

func (r *region) refund(size int64) {
	if r.inMemory {
		memory.Release(size)
	}
	r.space.giveBack(r.takenBytes)
	r.space.mu.Lock()
	defer r.space.mu.Unlock()
	r.space.usedBytes -= size
	delete(r.space.regions, r)
}

func (s *Space) charge(size int64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if size > s.limitBytes-s.usedBytes {
		return ErrLimit
	}
	s.usedBytes += size
	return nil
}

// write appends to a file, and adds to takenBytes what must be returned to the account.
func (s *Space) write(file *os.File, data []byte, takenBytes *int64) error {
	if err := s.meter.Work(0); err != nil {
		return err
	}
	if err := s.meter.AddDisk(int64(len(data))); err != nil {
		return err
	}
	*takenBytes += int64(len(data))
	// Neither a Spool nor a region touches its data again after a failure.
	s.folder.count(int64(len(data)))
	return s.folder.Do(func() error {
		if s.folder != nil {
			s.folder.makeRoom()
		}
		_, err := file.Write(data)
		return err
	}, nil)
}

func (s *Space) giveBack(takenBytes int64) {
	if takenBytes == 0 {
		return
	}
	s.folder.count(-takenBytes)
	_ = s.meter.AddDisk(-takenBytes) // Giving back cannot fail.
}

func (s *Space) create() (*os.File, error) {
	var dir string
	if s.dir != nil {
		dir = s.dir()
	}
	s.findFolder.Do(func() { s.folder = FolderOf(dir) })
	var file *os.File
	err := s.folder.Do(func() (err error) {
		file, err = createNameless(dir)
		return err
	}, func() { _ = file.Close() }) // A nil file only gives an error.
	if err != nil {
		return nil, err
	}
	return file, nil
}

// release closes a file, which waits for the disk to free its blocks.
func (s *Space) release(file *os.File) { s.folder.Clean(func() { _ = file.Close() }) }

func createNameless(dir string) (*os.File, error) {
	file, err := os.CreateTemp(dir, "scratch-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func mmap(file *os.File, size int64) ([]byte, error) {
	data, err := syscall.Mmap(int(file.Fd()), 0, int(size), syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map scratch file: %w", err)
	}
	return data, nil
}
