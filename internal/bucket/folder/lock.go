package folder

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path"
	"syscall"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/base/random"
)

const (
	lockDir = ".kedge/locks"
	seatDir = ".kedge/seats"
	// Keys share lockFiles locks.
	lockFiles = 256
	lockPause = time.Millisecond
	// lockPatience is how long a writer waits for a lock before it takes the holder for paused. It decides only speed.
	lockPatience = 100 * time.Millisecond
)

// errEvicted means that another writer has taken the seat away, and that nothing was changed.
var errEvicted = errors.New("another writer went first")

// locked calls change, which must change the key only by one rename into or out of its seat, an empty folder.
//
// A writer makes its seat, removes every other seat of the lock, and only then looks at the key. Of two writers, one's
// seat is there before the other removes the rest. So that one has renamed before the other looks, or its rename fails.
// The file lock only keeps writers from evicting each other all the time. So nobody need wait for a holder that is paused.
func (f *Folder) locked(ctx context.Context, key string, change func(seat string) error) error {
	number := crc32.ChecksumIEEE([]byte(key)) % lockFiles
	lock, err := f.create(fmt.Sprint(lockDir, "/", number), 0)
	if err != nil {
		return err
	}
	defer lock.Close()
	// A child process that is being started shares the lock, so closing the file may not end it.
	defer syscall.Flock(int(lock.Fd()), syscall.LOCK_UN) //nolint:errcheck // Closing follows.
	if err := f.awaitLock(ctx, int(lock.Fd())); err != nil {
		return err
	}
	if err := f.checkPlace(); err != nil {
		return err
	}
	seat := fmt.Sprint(seatDir, "/", number, "/", rand.Text())
	if err := f.root.MkdirAll(seat, 0o700); err != nil {
		return f.unlessEvicted(seat, err)
	}
	defer f.root.RemoveAll(seat) //nolint:errcheck // The next writer removes what is left.
	if err := f.evictAllBut(seat); err != nil {
		return err
	}
	return change(seat)
}

// awaitLock returns with the file lock, or once it is worth while to go on without it.
func (f *Folder) awaitLock(ctx context.Context, fd int) error {
	for due := time.Now().Add(lockPatience); ctx.Err() == nil; clock.Sleep(ctx, lockPause) {
		if err := syscall.Flock(fd, syscall.LOCK_EX|syscall.LOCK_NB); !errors.Is(err, syscall.EWOULDBLOCK) {
			return err
		}
		if time.Now().After(due) {
			return nil
		}
	}
	return context.Cause(ctx)
}

func (f *Folder) evictAllBut(seat string) error {
	dir, own := path.Split(seat)
	others, err := fs.ReadDir(f.root.FS(), path.Clean(dir))
	for i := 0; i < len(others) && err == nil; i++ {
		if others[i].Name() == own {
			continue
		}
		// Its writer may move a file in meanwhile, but only once.
		if err = f.root.RemoveAll(dir + others[i].Name()); errors.Is(err, syscall.ENOTEMPTY) {
			err = f.root.RemoveAll(dir + others[i].Name())
		}
	}
	return err
}

// unlessEvicted returns the failure of a step, or errEvicted if it failed because a seat, or the file in one, is gone.
func (f *Folder) unlessEvicted(own string, err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		if _, errOwn := f.root.Lstat(own); errors.Is(errOwn, fs.ErrNotExist) {
			return errEvicted
		}
	}
	return err
}

func untilNotEvicted(ctx context.Context, try func() error) error {
	for {
		if err := try(); !errors.Is(err, errEvicted) {
			return err
		}
		if !clock.Sleep(ctx, random.Below(lockPatience/4)) {
			return context.Cause(ctx)
		}
	}
}
