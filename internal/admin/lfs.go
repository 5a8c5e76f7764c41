package admin

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/log/wal"
)

// A Git LFS pointer blob has a size between these.
const (
	minPointerBytes = 120
	maxPointerBytes = 1024
)

// lfsUploads run at once, since each waits for two commits. It is as many as Git LFS sends.
const lfsUploads = 8

var pointerForm = regexp.MustCompile(`^version https://git-lfs\.github\.com/spec/v1\n(?:.*\n)*?oid sha256:([0-9a-f]{64})\n`)

func lfsObjectURL(repo wal.Repo, oid string) string {
	return "/" + string(repo) + ".git/info/lfs/objects/" + oid
}

// sendLFSObjects uploads the LFS objects that are in the source's folder.
func (m *importer) sendLFSObjects(ctx context.Context) error {
	dir, err := m.source.output(ctx, nil, "rev-parse", "--path-format=absolute", "--git-common-dir")
	if err != nil {
		return err
	}
	store := os.DirFS(filepath.Join(dir, "lfs", "objects"))
	paths, err := fs.Glob(store, "??/??/"+strings.Repeat("?", 2*sha256.Size))
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(lfsUploads)
	var reporting sync.Mutex
	for _, path := range paths {
		group.Go(func() error {
			sent, err := m.sendLFSObject(ctx, store, path)
			reporting.Lock()
			defer reporting.Unlock()
			if sent {
				m.done.LFSObjects++
				m.Progress(fmt.Sprintf("%d of %d LFS objects", m.done.LFSObjects, len(paths)))
			}
			return err
		})
	}
	return group.Wait()
}

func (m *importer) sendLFSObject(ctx context.Context, store fs.FS, path string) (sent bool, err error) {
	info, err := fs.Stat(store, path)
	if err != nil {
		return false, err
	}
	if wanted, err := m.remote.needsLFSObject(ctx, m.Repo, info.Name(), info.Size()); !wanted || err != nil {
		return false, err
	}
	file, err := store.Open(path)
	if err != nil {
		return false, err
	}
	if err := m.remote.call(ctx, http.MethodPut, lfsObjectURL(m.Repo, info.Name()), file); err != nil { // This closes the file.
		return false, fmt.Errorf("upload LFS object %s: %w", info.Name(), err)
	}
	return true, nil
}

// needsLFSObject reports whether the server lacks an object, or has a damaged one.
// It is also true if the server would refuse it, so that the upload reports why.
func (r *Remote) needsLFSObject(ctx context.Context, repo wal.Repo, oid string, size int64) (bool, error) {
	question := fmt.Sprintf(`{"operation":"upload","objects":[{"oid":%q,"size":%d}]}`, oid, size)
	header := http.Header{"Content-Type": {"application/vnd.git-lfs+json"}}
	answer, err := r.send(ctx, http.MethodPost, lfsObjectURL(repo, "batch"), header, strings.NewReader(question))
	if err != nil {
		return false, err
	}
	defer answer.Body.Close()
	var batch struct {
		Objects [1]struct{ Actions, Error map[string]any }
	}
	err = json.NewDecoder(answer.Body).Decode(&batch)
	return len(batch.Objects[0].Actions)+len(batch.Objects[0].Error) > 0, err
}

// pointers returns the oids of the LFS objects that a repository's blobs name.
func (d gitDir) pointers(ctx context.Context) (map[string]bool, error) {
	var candidates bytes.Buffer
	err := d.lines(ctx, nil, func(line string) error {
		if id, size := parseBlobLine(line); size >= minPointerBytes && size <= maxPointerBytes {
			candidates.WriteString(id + "\n")
		}
		return nil
	}, "cat-file", "--batch-all-objects", "--unordered", "--batch-check")
	if err != nil {
		return nil, err
	}
	oids := make(map[string]bool)
	return oids, d.stream(ctx, &candidates, func(r *bufio.Reader) error {
		for {
			line, err := r.ReadString('\n')
			if errors.Is(err, io.EOF) {
				return nil
			}
			_, size := parseBlobLine(line)
			blob := make([]byte, size+len("\n"))
			if _, err := io.ReadFull(r, blob); err != nil {
				return err
			}
			if match := pointerForm.FindSubmatch(blob); match != nil {
				oids[string(match[1])] = true
			}
		}
	}, "cat-file", "--buffer", "--batch")
}

// parseBlobLine reads "ID blob SIZE". For any other line the size is zero.
func parseBlobLine(line string) (id string, size int) {
	id, digits, _ := strings.Cut(strings.TrimSpace(line), " blob ")
	size, _ = strconv.Atoi(digits)
	return id, size
}

// fetchLFSObject puts an object where git-lfs looks for it in the repository dir.
func (r *Remote) fetchLFSObject(ctx context.Context, repo wal.Repo, oid, dir string) error {
	answer, err := r.send(ctx, http.MethodGet, lfsObjectURL(repo, oid), nil, nil)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	if err = saveLFSObject(answer.Body, oid, dir); !errors.Is(err, io.ErrUnexpectedEOF) {
		return err
	}
	// A server that finds damage in mid-answer breaks off, and says why when asked for the rest.
	last := http.Header{"Range": {fmt.Sprintf("bytes=%d-", answer.ContentLength-1)}}
	rest, why := r.send(ctx, http.MethodGet, lfsObjectURL(repo, oid), last, nil)
	if why == nil {
		why = rest.Body.Close()
	}
	return cmp.Or(why, err)
}

var errDamagedLFS = errors.New("is damaged in the bucket")

func saveLFSObject(content io.Reader, oid, dir string) error {
	path := filepath.Join(dir, "lfs", "objects", oid[:2], oid[2:4], oid)
	if err := os.MkdirAll(filepath.Dir(path), 0o750); err != nil {
		return err
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	hash := sha256.New()
	if _, err = io.Copy(io.MultiWriter(file, hash), content); err == nil && hex.EncodeToString(hash.Sum(nil)) != oid {
		err = fmt.Errorf("LFS object %s %w", oid, errDamagedLFS)
	}
	if err != nil {
		err = errors.Join(err, os.Remove(path))
	}
	return errors.Join(err, file.Close())
}
