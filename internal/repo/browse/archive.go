package browse

import (
	"archive/tar"
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zip"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
)

const (
	// An archive is bounded in entries, in the bytes of their paths, all of which
	// a zip writer keeps until the end, and in content.
	maxArchiveEntries   = 500_000
	maxArchivePathBytes = 64 << 20
	maxArchiveBytes     = 32 << 30
	archiveBufferBytes  = 64 << 10
	// The memory of a compressor, and of a zip writer's note of one entry.
	compressorBytes = 2 << 20
	zipEntryBytes   = 256
)

// A Format is a kind of archive, named by its file extension.
type Format string

// The formats.
const (
	TarGz Format = "tar.gz"
	Zip   Format = "zip"
)

// Archive writes a commit's files as git archive does, under a folder of the given name. Unless lfs is nil, pointers
// give way to their objects. The bounds on what is stored are checked, and those objects are looked up, before any output.
func (r *Repository) Archive(w io.Writer, c Commit, folder string, format Format, lfs LFS) error {
	x := newExport(r, c, folder)
	x.large.lfs = lfs
	var entries, pathBytes, bytes, largest int64
	err := x.each(func(e member) error {
		entries, pathBytes, bytes = entries+1, pathBytes+int64(len(e.Name)), bytes+e.Size
		largest = max(largest, e.Size)
		if e.pointer != nil {
			bytes += min(e.pointer.size, maxArchiveBytes)
		}
		tooLarge := entries > maxArchiveEntries || pathBytes > maxArchivePathBytes || bytes > maxArchiveBytes
		longLink := e.Mode == git.ModeSymlink && e.Size > maxPathBytes
		if tooLarge || longLink || len(e.Name) > maxPathBytes {
			return errTreeTooLarge
		}
		if e.pointer != nil {
			return x.large.add(r.ctx, e.pointer)
		}
		if e.substitutes { // It may need a long walk of the history.
			_, err := x.convert(e)
			return err
		}
		return checkUnpackable(r, e.Entry)
	})
	if err == nil {
		err = findObjects(r, x.large.pointers...)
	}
	if err != nil {
		return err
	}
	out := bufio.NewWriterSize(output{r, w}, archiveBufferBytes)
	// The writer holds the folders that it is in. The walk above read each twice.
	write, memoryBytes := x.writeTar, compressorBytes+largest+int64(r.parsedBytes)/2
	if format == Zip {
		write, memoryBytes = x.writeZip, memoryBytes+pathBytes+entries*zipEntryBytes
	}
	if err := cost.Of(r.ctx).Reserve("archive", memoryBytes); err != nil {
		return err
	}
	if err := write(out, c.Committer.Time); err != nil {
		return err
	}
	return out.Flush()
}

// checkUnpackable rejects a folder that an administrator has admitted, and that
// would make an archive write outside itself, or into .git.
func checkUnpackable(r *Repository, e Entry) error {
	if e.Mode != git.ModeTree {
		return nil
	}
	body, err := r.metadata(e.ID)
	if err != nil {
		return err
	}
	const unsafe = git.RuleDot | git.RuleDotDot | git.RuleDotGit | git.RuleSlash | git.RuleDuplicate
	if _, err := git.Check(r.Hash(), git.TypeTree, body, git.AllRules&^unsafe); err != nil {
		return fmt.Errorf("archive %w: tree %v is unsafe to unpack: %w", ErrNotFound, e.ID, err)
	}
	return nil
}

func fileMode(e Entry) fs.FileMode {
	switch {
	case e.Mode.Type() != git.TypeBlob:
		return fs.ModeDir | 0o755
	case e.Mode == git.ModeSymlink:
		return fs.ModeSymlink | 0o777
	case e.Mode&0o100 != 0:
		return 0o755
	}
	return 0o644
}

func (x *export) writeTar(w io.Writer, modified time.Time) error {
	compressed := gzip.NewWriter(w)
	archive := tar.NewWriter(compressed)
	err := x.each(func(e member) error {
		mode := fileMode(e.Entry)
		header := &tar.Header{Name: e.Name, Mode: int64(mode.Perm()), ModTime: modified, Typeflag: tar.TypeDir}
		switch mode.Type() {
		case fs.ModeDir:
			return archive.WriteHeader(header)
		case fs.ModeSymlink:
			target, err := x.Content(e.Entry, maxPathBytes)
			if err != nil {
				return err
			}
			target, _, _ = bytes.Cut(target, []byte{0}) // As in a checkout. No tar can hold the rest.
			header.Typeflag, header.Linkname = tar.TypeSymlink, string(target)
			return archive.WriteHeader(header)
		}
		size, write, err := x.open(e)
		if err != nil {
			return err
		}
		header.Typeflag, header.Size = tar.TypeReg, size
		if err := archive.WriteHeader(header); err != nil {
			return err
		}
		return write(archive)
	})
	if err != nil {
		return err
	}
	return cmp.Or(archive.Close(), compressed.Close())
}

func (x *export) writeZip(w io.Writer, modified time.Time) error {
	archive := zip.NewWriter(w)
	err := x.each(func(e member) error {
		header := &zip.FileHeader{Name: e.Name, Method: zip.Deflate, Modified: modified}
		header.SetMode(fileMode(e.Entry))
		content, err := archive.CreateHeader(header)
		if err != nil || e.Mode.Type() != git.TypeBlob {
			return err
		}
		_, write, err := x.open(e)
		if err != nil {
			return err
		}
		return write(content)
	})
	if err != nil {
		return err
	}
	return archive.Close()
}
