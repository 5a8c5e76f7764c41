package cache

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"syscall"
)

const filesFolder = "kedge-files"

// fileName matches what newPath makes, with or without a label. Any other file is someone else's.
var fileName = regexp.MustCompile(`^[0-9a-f]{32}\.[A-Z2-7]{26,}(,|$)`)

// A name stands for a link's key and offset, and is safe in a path.
type name string

func nameOf(key string, offset int64) name {
	sum := sha256.Sum256(fmt.Appendf(nil, "%d %s", offset, key))
	return name(hex.EncodeToString(sum[:16]))
}

// A folder is the cache's place on the disk. The operator may keep other things
// in dir, so only its two subfolders are ever touched.
type folder struct {
	dir, filesDir, tempDir string
	// owner ends the name of each file. It stands for the bucket that the file came from.
	owner string

	mu     sync.Mutex
	lock   *os.File // dir itself, so that emptying it does not break the lock
	closed bool
}

// openFolder locks dir and returns the files that an earlier run left in it.
func openFolder(dir string) (*folder, []leftover, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, nil, err
	}
	f := &folder{dir: dir, filesDir: filepath.Join(dir, filesFolder), tempDir: filepath.Join(dir, "kedge-temp")}
	found, err := f.takeOver()
	if err != nil {
		return nil, nil, errors.Join(err, f.close())
	}
	return f, found, nil
}

func (f *folder) takeOver() (found []leftover, err error) {
	if err := f.claimLocked(); err != nil {
		return nil, err
	}
	if err := os.RemoveAll(f.tempDir); err != nil {
		return nil, err
	}
	if err := f.prepare(); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(f.filesDir)
	for _, entry := range entries {
		info, err := entry.Info()
		if fileName.MatchString(entry.Name()) && err == nil && info.Mode().IsRegular() {
			path := filepath.Join(f.filesDir, entry.Name())
			found = append(found, leftover{path: path, sizeBytes: info.Size(), usedBytes: min(info.Size(), info.Sys().(*syscall.Stat_t).Blocks*512)})
		}
	}
	return found, err
}

// newPath returns a path for n that was never used before.
func (f *folder) newPath(n name) string {
	return filepath.Join(f.filesDir, string(n)+"."+rand.Text())
}

// prepare puts back whatever a wipe has taken away.
func (f *folder) prepare() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.closed {
		return ErrClosed
	}
	if err := f.claimLocked(); err != nil {
		return err
	}
	if err := os.MkdirAll(f.filesDir, 0o700); err != nil {
		return err
	}
	return os.MkdirAll(f.tempDir, 0o700)
}

// claimLocked locks whichever folder is now at f.dir, unless it is locked already.
func (f *folder) claimLocked() error {
	if f.lock != nil {
		locked, _ := f.lock.Stat()
		if current, err := os.Stat(f.dir); err == nil && os.SameFile(locked, current) {
			return nil
		}
		_ = f.releaseLocked() // It guards a folder that is gone.
	}
	if err := os.MkdirAll(f.dir, 0o700); err != nil {
		return err
	}
	lock, err := os.Open(f.dir)
	if err != nil {
		return err
	}
	err = syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		err = errors.New("another process is using it; give each server a cache folder of its own")
	}
	if err != nil {
		return errors.Join(fmt.Errorf("lock %s: %w", f.dir, err), lock.Close())
	}
	f.lock = lock
	return nil
}

// releaseLocked does more than close, since a child process that is being started
// shares the descriptor for a moment.
func (f *folder) releaseLocked() error {
	lock := f.lock
	if lock == nil {
		return nil
	}
	f.lock = nil
	return errors.Join(syscall.Flock(int(lock.Fd()), syscall.LOCK_UN), lock.Close())
}

func (f *folder) close() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.closed = true
	return f.releaseLocked()
}
