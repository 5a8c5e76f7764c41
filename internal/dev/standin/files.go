package standin

import (
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// Larger objects are files, whose space is free the moment they are deleted.
	maxInlineBytes  = 32 << 10
	copyBufferBytes = 256 << 10
	writeBackBytes  = 512 << 10
)

// makeDir durably creates a folder and opens it.
func makeDir(fs vfs.FS, dir string) (vfs.File, error) {
	if err := fs.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	parent, err := fs.OpenDir(fs.PathDir(dir))
	if err != nil {
		return nil, err
	}
	if err := errors.Join(parent.Sync(), parent.Close()); err != nil {
		return nil, err
	}
	return fs.OpenDir(dir)
}

func etag(sum []byte) string { return fmt.Sprintf(`"%x"`, sum) }

// A draft is content that has been received but not stored. It must be
// discarded in the end, whether or not it was stored.
type draft struct {
	object
	file   vfs.File // nil if the content is inline
	stored bool
}

func inlineDraft(data []byte) *draft {
	sum := md5.Sum(data)
	return &draft{object: object{header: header{Size: int64(len(data)), ETag: etag(sum[:])}, Data: data}}
}

// fileDraft copies size bytes from r to a new file.
func (d *disk) fileDraft(r io.Reader, size int64) (*draft, error) {
	name := d.run + "-" + strconv.FormatInt(d.lastFile.Add(1), 10)
	file, err := d.fs.Create(d.fs.PathJoin(d.filesDir, name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	// Writing back as the bytes arrive keeps small writes from waiting behind one long fsync.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writeBackBytes, NoSyncOnClose: true})
	hash := md5.New()
	_, err = io.CopyBuffer(io.MultiWriter(hash, file), r, make([]byte, min(size+1, copyBufferBytes)))
	h := header{Size: size, ETag: etag(hash.Sum(nil))}
	content := &draft{object: object{header: h, Pieces: []piece{{File: name, Size: size, ETag: h.ETag}}}, file: file}
	if err != nil {
		d.discard(content)
		return nil, err
	}
	return content, nil
}

// store is update for a change that puts content under key.
func (d *disk) store(key string, content *draft, change func(objects) error) error {
	// The file must be durable before the database names it.
	if content.file != nil {
		if err := errors.Join(content.file.Sync(), d.files.Sync()); err != nil {
			return err
		}
	}
	err := d.update([]string{key}, change)
	content.stored = err == nil
	return err
}

// discard closes the draft, and removes its file unless it was stored.
func (d *disk) discard(content *draft) {
	if content == nil || content.file == nil {
		return
	}
	_ = content.file.Close() // store's fsync has reported whatever matters
	if !content.stored {
		d.removeFiles(content.Pieces)
	}
}

func (d *disk) removeFiles(pieces []piece) {
	for _, p := range pieces {
		d.removeFile(p.File)
	}
}

// removeFile only logs a failure, since removeOrphans tries again at the next start.
func (d *disk) removeFile(name string) {
	if err := d.fs.Remove(d.fs.PathJoin(d.filesDir, name)); err != nil {
		slog.Warn("cannot remove an unused file", "error", err)
	}
}

// A span is part of an open file. It stays readable if the object is deleted.
type span struct {
	file         vfs.File
	offset, size int64
}

type spans []span

// open opens the bytes from start to end of an object made of pieces.
func (d *disk) open(pieces []piece, start, end int64) (spans, error) {
	var opened spans
	for _, p := range pieces {
		if from, to := max(start, 0), min(end, p.Size); from < to {
			file, err := d.fs.Open(d.fs.PathJoin(d.filesDir, p.File))
			if err != nil {
				opened.close()
				return nil, err
			}
			opened = append(opened, span{file, from, to - from})
		}
		start, end = start-p.Size, end-p.Size
	}
	return opened, nil
}

func (s spans) close() {
	for _, sp := range s {
		_ = sp.file.Close() // it was only read
	}
}

// copyTo sends the span. net/http uses sendfile for a limited reader of a real
// file, but not for a section reader, nor for one that is paced.
func (sp span) copyTo(w io.Writer, pace pace) (int64, error) {
	seeker, ok := sp.file.(io.Seeker)
	if !ok {
		return io.Copy(w, pace(io.NewSectionReader(sp.file, sp.offset, sp.size)))
	}
	if _, err := seeker.Seek(sp.offset, io.SeekStart); err != nil {
		return 0, err
	}
	return io.CopyN(w, pace(sp.file), sp.size)
}
