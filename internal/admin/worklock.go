package admin

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

// A wait for another process is reported after lockNotice, and given up after maxLockWait.
const (
	lockNotice  = 5 * time.Second
	maxLockWait = 10 * time.Minute
)

// lock makes a folder of our own, and waits until no other process uses it. It begins again if the folder has been removed by the process that it waited for.
func (d gitDir) lock(ctx context.Context, progress func(string)) (*os.File, error) {
	for ctx.Err() == nil {
		if err := os.MkdirAll(filepath.Dir(string(d)), 0o700); err != nil {
			return nil, err
		}
		if err := os.Mkdir(string(d), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
			return nil, err
		}
		dir, err := os.Open(string(d))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		if err := d.await(ctx, dir, progress); err != nil {
			return nil, err
		}
		if d.isAt(dir) {
			return dir, nil
		}
		dir.Close()
	}
	return nil, ctx.Err()
}

// await closes the folder if it fails. It blocks rather than polls, since a busy follower lets go only for an instant.
func (d gitDir) await(ctx context.Context, dir *os.File, progress func(string)) error {
	locked := make(chan error, 1)
	go func() { locked <- syscall.Flock(int(dir.Fd()), syscall.LOCK_EX) }()
	ctx, cancel := context.WithTimeoutCause(ctx, maxLockWait,
		fmt.Errorf("another process has used %s for %v; let it end, stop it, or give another --work-dir", d, maxLockWait))
	defer cancel()
	for notice := time.After(lockNotice); ; {
		select {
		case err := <-locked:
			if err != nil {
				dir.Close()
			}
			return err
		case <-notice:
			progress("Waiting for another process, which is using " + string(d))
		case <-ctx.Done():
			go func() {
				<-locked //nolint:errcheck // The wait has been given up.
				dir.Close()
			}()
			return context.Cause(ctx)
		}
	}
}

func (d gitDir) isAt(dir *os.File) bool {
	held, errHeld := dir.Stat()
	named, errNamed := os.Stat(string(d))
	return errHeld == nil && errNamed == nil && os.SameFile(held, named)
}

// removeStaleLocks is for a folder that we have locked. A Git that is killed leaves its own locks, and no later one takes them over.
func (d gitDir) removeStaleLocks() error {
	return filepath.WalkDir(string(d), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && filepath.Ext(path) == ".lock" {
			return os.Remove(path)
		}
		return err
	})
}
