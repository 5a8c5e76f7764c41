// Package folder is a [bucket.Bucket] in a folder of one machine, with a file for each key.
//
// A write goes to a temporary file, which is synced and then renamed. A rename shows before it is
// durable, and its writer may die in between. So whoever reads a file first syncs the folders above
// it, as its writer does, and no answer rests on what a loss of power could undo.
//
// Several processes may share the folder: each key is changed under a lock (lock.go). Reads take none.
// Only the folder's owner may write.
package folder

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"syscall"
	"time"

	"kedge.dev/kedge/internal/bucket"
)

const (
	// No key's path starts with a dot.
	tempDir = ".kedge/temp"
	// A temporary file that has not been written to for abandonedAfter has lost its writer.
	abandonedAfter = time.Hour
	// A version is a hash. But a listing does not read files of over maxHashedBytes, and gives them one that no swap matches.
	maxHashedBytes = 1 << 20
)

// tempName matches the names of temporary files. Any other file is someone else's.
var tempName = regexp.MustCompile(`^[A-Z2-7]{26,}$`)

// A Folder is safe for concurrent use.
type Folder struct {
	root *os.Root
	// dir is the absolute path that led to opened.
	dir    string
	opened fs.FileInfo
}

var _ bucket.Bucket = (*Folder)(nil)

// Open makes the folder if it does not exist. Its parent must, in case that is a disk that is not mounted.
func Open(dir string) (*Folder, error) {
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return nil, err
	}
	abs, errAbs := filepath.Abs(dir)
	opened, err := root.Stat(".")
	if err := cmp.Or(errAbs, err); err != nil {
		return nil, errors.Join(err, root.Close())
	}
	f := &Folder{root: root, dir: abs, opened: opened}
	if parent, err := os.Open(filepath.Dir(filepath.Clean(dir))); err == nil {
		_ = syncAndClose(parent) // It may be another file system's, which is not ours to sync.
	}
	if f.checkOwner() == nil {
		f.RemoveUnfinished(time.Now().Add(-abandonedAfter))
	}
	return f, nil
}

// Close releases the folder.
func (f *Folder) Close() { _ = f.root.Close() }

// Address says where the bucket is.
func (f *Folder) Address() string { return "file://" + f.root.Name() }

// checkPlace fails if the path now leads elsewhere. An open folder follows a rename, and what was then
// written to it would be lost to every process that starts later.
func (f *Folder) checkPlace() error {
	if now, err := os.Stat(f.dir); err != nil || !os.SameFile(now, f.opened) {
		return fmt.Errorf("%s is no longer the folder that was opened; put that back, or restart", f.dir)
	}
	return nil
}

// open returns a key's file and its description, but for the version. It may not be durable yet.
func (f *Folder) open(key string) (*os.File, bucket.Info, error) {
	file, err := f.root.Open(pathOf(key))
	if isAbsent(err) {
		return nil, bucket.Info{}, bucket.ErrNotFound
	} else if err != nil {
		return nil, bucket.Info{}, err
	}
	stat, err := file.Stat()
	if err != nil || stat.IsDir() {
		return nil, bucket.Info{}, cmp.Or(err, file.Close(), bucket.ErrNotFound)
	}
	return file, bucket.Info{Key: key, Size: stat.Size(), Modified: stat.ModTime()}, nil
}

func isAbsent(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
}

// read describes an object, and returns its bytes if they are few or wanted.
func (f *Folder) read(key string, wanted bool, opts ...bucket.Option) (body []byte, info bucket.Info, err error) {
	file, info, err := f.open(key)
	if err != nil {
		return nil, info, err
	}
	defer file.Close()
	if wanted || info.Size <= maxHashedBytes {
		body = make([]byte, info.Size)
		_, err = io.ReadFull(file, body)
		info.Version = versionOf(body)
	} else {
		info.Version = bucket.Version(fmt.Sprintf("%d-%d", info.Size, info.Modified.UnixNano()))
	}
	bucket.OptionsOf(opts).NoteTag(tagOf(info.Modified))
	info.Modified = info.Modified.Truncate(time.Second)
	return body, info, err
}

func versionOf(body []byte) bucket.Version {
	sum := sha256.Sum256(body)
	return bucket.Version(fmt.Sprintf("%x", sum[:16]))
}

// Get implements Bucket.
func (f *Folder) Get(ctx context.Context, key string, known bucket.Version, opts ...bucket.Option) ([]byte, bucket.Info, error) {
	body, info, err := f.read(key, true, opts...)
	if err == nil && info.Version == known {
		// Whoever learned that version made it durable.
		return nil, bucket.Info{}, describe("get", key, cmp.Or(ctx.Err(), f.checkPlace(), bucket.ErrUnchanged))
	}
	return body, info, describe("get", key, cmp.Or(ctx.Err(), f.checkPlace(), f.syncAbove(pathOf(key)), err))
}

// ReadAt implements Bucket.
func (f *Folder) ReadAt(ctx context.Context, key string, dst []byte, offset int64, opts ...bucket.Option) error {
	file, info, err := f.open(key)
	if err == nil {
		defer file.Close()
		bucket.OptionsOf(opts).NoteTag(tagOf(info.Modified))
		if _, err = file.ReadAt(dst, offset); errors.Is(err, io.EOF) {
			err = bucket.ErrMismatch
		}
	}
	return describe("read", key, cmp.Or(ctx.Err(), f.syncAbove(pathOf(key)), err))
}

// Put implements Bucket.
func (f *Folder) Put(ctx context.Context, key string, body io.ReaderAt, size int64, opts ...bucket.Option) error {
	if bucket.OptionsOf(opts).Erases {
		return f.Delete(ctx, key)
	}
	return describe("put", key, f.write(ctx, key, io.NewSectionReader(body, 0, size), func() error { return nil }, opts...))
}

// Swap implements Bucket.
func (f *Folder) Swap(ctx context.Context, key string, old bucket.Version, body []byte, _ ...bucket.Option) (bucket.Version, error) {
	err := f.write(ctx, key, io.NewSectionReader(bytes.NewReader(body), 0, int64(len(body))), func() error {
		_, info, err := f.read(key, true)
		switch {
		case err != nil && !errors.Is(err, bucket.ErrNotFound):
			return err
		case info.Version != old:
			return bucket.ErrConflict
		}
		return nil
	})
	if err != nil {
		return bucket.Absent, describe("swap", key, err)
	}
	return versionOf(body), nil
}

// write stores body if check passes. Nobody else changes the key between the two.
func (f *Folder) write(ctx context.Context, key string, body *io.SectionReader, check func() error, opts ...bucket.Option) error {
	return untilNotEvicted(ctx, func() error { return f.writeOnce(ctx, key, io.NewSectionReader(body, 0, body.Size()), check, opts...) })
}

func (f *Folder) writeOnce(ctx context.Context, key string, body *io.SectionReader, check func() error, opts ...bucket.Option) error {
	temp, name := path.Join(tempDir, rand.Text()), pathOf(key)
	file, err := f.create(temp, os.O_EXCL)
	if err != nil {
		return err
	}
	defer f.removeTemp(temp) //nolint:errcheck // A sweep tries again.
	err = f.root.WriteFile(temp+keySuffix, []byte(key), 0o600)
	for left := body.Size(); left > 0 && err == nil; left -= maxHashedBytes {
		_, err = io.CopyN(file, body, min(left, maxHashedBytes))
		err = cmp.Or(err, ctx.Err())
	}
	_ = f.root.Chtimes(temp, time.Time{}, time.Now()) // The kernel's own time is coarser, so twins could share it.
	err = cmp.Or(err, syncAndClose(file))
	_, errStat := f.root.Stat(temp)
	if err := cmp.Or(err, f.unlessEvicted(temp, errStat)); err != nil {
		return err // A write that a sweep has aborted begins again.
	}
	err = f.locked(ctx, key, func(seat string) error {
		if err := check(); err != nil {
			return err
		}
		seated := path.Join(seat, "new")
		if err := f.root.Rename(temp, seated); err != nil {
			return f.unlessEvicted(temp, f.unlessEvicted(seat, err))
		}
		// A deletion removes the folders that it empties, perhaps between these two steps.
		for {
			err := f.root.MkdirAll(path.Dir(name), 0o700)
			if err == nil {
				err = f.root.Rename(seated, name)
			}
			if err := f.unlessEvicted(seated, err); !errors.Is(err, fs.ErrNotExist) || ctx.Err() != nil {
				return err
			}
		}
	})
	if err != nil {
		return err
	}
	return cmp.Or(f.syncAbove(name), f.checkPlace())
}

// tagOf tells the writes of a key apart by their files' times.
func tagOf(modified time.Time) bucket.Tag { return bucket.Tag(fmt.Sprint(modified.UnixNano())) }

// checkOwner fails for another user's folder. That user's server could not read what this one wrote.
func (f *Folder) checkOwner() error {
	owner, self := int(f.opened.Sys().(*syscall.Stat_t).Uid), os.Geteuid()
	if owner == self {
		return nil
	}
	return bucket.SettingError{
		Err:    fmt.Errorf("%s belongs to user %d, so user %d may not write to it", f.dir, owner, self),
		Advice: fmt.Sprintf("run this as the folder's owner, with sudo -u '#%d', or change the owner with chown -R", owner),
	}
}

// create comes before every change, since each needs a temporary file or a lock.
func (f *Folder) create(name string, flags int) (*os.File, error) {
	if err := f.checkOwner(); err != nil {
		return nil, err
	}
	flags |= os.O_WRONLY | os.O_CREATE
	file, err := f.root.OpenFile(name, flags, 0o600)
	if errors.Is(err, fs.ErrNotExist) {
		if err = f.root.MkdirAll(path.Dir(name), 0o700); err == nil {
			file, err = f.root.OpenFile(name, flags, 0o600)
		}
	}
	return file, err
}

// syncAbove makes durable whatever has been seen at a path, be that a file or its absence.
func (f *Folder) syncAbove(name string) error {
	for name != "." {
		name = path.Dir(name)
		if err := f.sync(name); err != nil {
			return err
		}
	}
	return nil
}

func (f *Folder) sync(dir string) error {
	file, err := f.root.Open(dir)
	if isAbsent(err) {
		return nil
	} else if err != nil {
		return err
	}
	return syncAndClose(file)
}

func syncAndClose(file *os.File) error { return errors.Join(file.Sync(), file.Close()) }

// Delete implements Bucket.
func (f *Folder) Delete(ctx context.Context, keys ...string) error {
	lastIn := make(map[string]string)
	for _, key := range keys {
		name := pathOf(key)
		err := untilNotEvicted(ctx, func() error {
			return f.locked(ctx, key, func(seat string) error {
				if stat, err := f.root.Lstat(name); err != nil || stat.IsDir() {
					return err
				}
				return f.unlessEvicted(seat, f.root.Rename(name, path.Join(seat, "old")))
			})
		})
		if err != nil && !isAbsent(err) {
			return describe("delete", key, err)
		}
		lastIn[path.Dir(name)] = name
	}
	for dir, name := range lastIn {
		if err := f.syncAbove(name); err != nil {
			return describe("delete", name, err)
		}
		// The slash keeps a file of that name from going instead.
		for dir != "." && f.root.Remove(dir+"/") == nil {
			dir = path.Dir(dir)
		}
	}
	return nil
}

func describe(verb, key string, err error) error {
	if err == nil {
		return nil
	}
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		err = fmt.Errorf("%w: %w", bucket.ErrNoWrites, err)
	}
	return fmt.Errorf("%s %s: %w", verb, key, err)
}
