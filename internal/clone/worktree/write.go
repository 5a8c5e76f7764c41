package worktree

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"kedge.dev/kedge/internal/clone/indexpack"
	"kedge.dev/kedge/internal/clone/parallel"
	"kedge.dev/kedge/internal/git"
)

// New returns a checkout into dir, which has nothing but .git. The caller must Close it.
func New(dir string, options Options) (*Tree, error) {
	fd, err := unix.Open(dir, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: dir, Err: err}
	}
	return &Tree{options: options, dir: dir, dirFD: fd}, nil
}

// Close leaves the files as they are.
func (t *Tree) Close() { _ = unix.Close(t.dirFD) }

func (t *Tree) begin(ctx context.Context, objects *indexpack.Pack) error {
	t.gather(t.root)
	for level := foldersIn([]*item{t.root}); len(level) > 0; level = foldersIn(level) {
		if err := parallel.Each(ctx, level, t.makeFolder); err != nil {
			return err
		}
	}
	t.byBlob = make(map[git.ID]*item, len(t.files))
	for _, f := range t.files {
		if f.mode == git.ModeGitlink {
			if err := t.makeFolder(f); err != nil {
				return err
			}
		} else if f.state == wanted {
			f.sameBlob, t.byBlob[f.id] = t.byBlob[f.id], f
		}
	}
	return parallel.Each(ctx, t.files, func(f *item) error {
		if f.state != wanted || objects.Type(f.id) != git.TypeBlob {
			return nil
		}
		return t.write(f, objects.Content(f.id))
	})
}

// gather lists the files under a folder. Git makes no folder that would have none to check out.
func (t *Tree) gather(folder *item) {
	folder.state = bare
	for i := range folder.children {
		child := &folder.children[i]
		if child.isListedFolder() {
			t.gather(child)
		} else {
			t.files = append(t.files, child)
		}
		if child.state == wanted {
			folder.state = wanted
		}
	}
}

// makeFolder runs before any file or link is made. So whatever has the name already is a folder, in another case.
func (t *Tree) makeFolder(folder *item) error {
	if folder.state == bare {
		return nil
	}
	err := retry(func() error { return unix.Mkdirat(t.dirFD, folder.path, 0o777) })
	if folder.mode == git.ModeGitlink && (err == nil || errors.Is(err, fs.ErrExist)) {
		return t.noteWritten(folder)
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return &fs.PathError{Op: "mkdir", Path: folder.path, Err: err}
	}
	return nil
}

// BlobArrived writes the files that have a blob as their content.
func (t *Tree) BlobArrived(id git.ID, content indexpack.Content) (err error) {
	for f := t.byBlob[id]; f != nil && err == nil; f = f.sameBlob {
		if f.state == wanted { // A second pack may repeat a blob.
			err = t.write(f, content)
		}
	}
	return err
}

func (t *Tree) write(f *item, content indexpack.Content) (err error) {
	if f.mode == git.ModeSymlink {
		err = t.writeLink(f, content)
	} else {
		err = t.writeFile(f, content)
	}
	if errors.Is(err, fs.ErrExist) { // The file system takes two paths for one.
		t.collision.Store(f)
	} else if err != nil {
		return &fs.PathError{Op: "write", Path: f.path, Err: err}
	}
	return nil
}

func (t *Tree) writeLink(f *item, content indexpack.Content) error {
	var target linkTarget
	if err := content(&target); err != nil {
		return err
	}
	if err := retry(func() error { return unix.Symlinkat(string(target), t.dirFD, f.path) }); err != nil {
		return err
	}
	return t.noteWritten(f)
}

type linkTarget []byte

func (l *linkTarget) Write(data []byte) (int, error) {
	if len(*l)+len(data) > unix.PathMax {
		return 0, unix.ENAMETOOLONG
	}
	*l = append(*l, data...)
	return len(data), nil
}

// writeFile goes around package os, which would add five system calls to these four.
func (t *Tree) writeFile(f *item, content indexpack.Content) error {
	permissions := uint32(0o666)
	if f.mode == git.ModeExecutable {
		permissions = 0o777
	}
	var fd int
	err := retry(func() (err error) {
		fd, err = unix.Openat(t.dirFD, f.path, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, permissions)
		return err
	})
	if err != nil {
		return err
	}
	var stat unix.Stat_t
	err = cmp.Or(content(descriptor(fd)), unix.Fstat(fd, &stat), unix.Close(fd))
	f.setWritten(&stat)
	return err
}

type descriptor int

func (fd descriptor) Write(data []byte) (done int, err error) {
	const maxWriteBytes = 1 << 30 // macOS takes under 2 GiB.
	for done < len(data) && err == nil {
		err = retry(func() error {
			n, err := unix.Write(int(fd), data[done:min(len(data), done+maxWriteBytes)])
			done += max(n, 0)
			return err
		})
	}
	return done, err
}

func retry(call func() error) error {
	for {
		if err := call(); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

func (t *Tree) noteWritten(f *item) error {
	var stat unix.Stat_t
	err := retry(func() error { return unix.Fstatat(t.dirFD, f.path, &stat, unix.AT_SYMLINK_NOFOLLOW) })
	f.setWritten(&stat)
	return err
}

// Paths returns the regular files that have been written, in order.
func (t *Tree) Paths() []string {
	paths := make([]string, 0, len(t.files))
	for _, f := range t.files {
		if f.state == written && (f.mode == git.ModeFile || f.mode == git.ModeExecutable) {
			paths = append(paths, f.path)
		}
	}
	return paths
}

// Withdraw removes some of Paths, for Git to write.
func (t *Tree) Withdraw(ctx context.Context, paths []string) error {
	return parallel.Each(ctx, paths, func(path string) error {
		i, found := slices.BinarySearchFunc(t.files, path, func(f *item, path string) int { return cmp.Compare(f.path, path) })
		if !found {
			return &fs.PathError{Op: "withdraw", Path: path, Err: fs.ErrNotExist}
		}
		t.files[i].state = withdrawn
		return os.Remove(filepath.Join(t.dir, path))
	})
}

// Adopt takes note of the files that Git has written.
func (t *Tree) Adopt(ctx context.Context) error {
	return parallel.Each(ctx, t.files, func(f *item) error {
		if f.state == withdrawn {
			return t.noteWritten(f)
		}
		return nil
	})
}
