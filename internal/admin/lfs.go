package admin

import (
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
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/server/api"
	"kedge.dev/kedge/internal/server/lfs"
)

const (
	// lfsTransfers run at once, as in Git LFS. An object of up to smallLFSBytes only waits for storage,
	// and uploads that wait together share a commit, so smallLFSShare of those count as one.
	lfsTransfers  = 8
	smallLFSBytes = 1 << 20
	smallLFSShare = 8
)

// transferEach calls fn for some objects at a time, until one call fails.
func transferEach(ctx context.Context, sizes map[string]int64, fn func(ctx context.Context, name string) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	room := semaphore.NewWeighted(lfsTransfers * smallLFSShare)
	for _, name := range slices.Sorted(maps.Keys(sizes)) {
		weight := int64(1)
		if sizes[name] > smallLFSBytes {
			weight = smallLFSShare
		}
		if room.Acquire(groupCtx, weight) != nil {
			return cmp.Or(group.Wait(), ctx.Err())
		}
		group.Go(func() error {
			defer room.Release(weight)
			return fn(groupCtx, name)
		})
	}
	return group.Wait()
}

// lfsBatchObjects are asked about at once, as Git LFS does.
const lfsBatchObjects = 100

func lfsObjectURL(repo wal.Repo, oid string) string {
	return "/" + string(repo) + ".git/info/lfs/objects/" + oid
}

// lfsFolders returns a repository's own folder of LFS objects, and the one that lfs.storage names, if any.
// The setting may be the user's and not the repository's. An export has its objects in its own in any case.
func (d gitDir) lfsFolders(ctx context.Context) (own, storage string, _ error) {
	dir, err := d.commonDir(ctx)
	if err != nil {
		return "", "", err
	}
	storage, err = d.output(ctx, nil, "config", "--default=", "--get", "lfs.storage")
	if storage != "" && !filepath.IsAbs(storage) {
		storage = filepath.Join(dir, storage)
	}
	return filepath.Join(dir, "lfs"), storage, err
}

// alternateLFSFolders returns one for each of a repository's alternates. An import takes nothing from them.
func (d gitDir) alternateLFSFolders(ctx context.Context) (folders []string, _ error) {
	err := d.lines(ctx, nil, func(line string) error {
		if objects, ok := strings.CutPrefix(line, "alternate: "); ok {
			unquoted, _ := strconv.Unquote(objects) // Git quotes only an unusual path.
			folders = append(folders, filepath.Join(filepath.Dir(cmp.Or(unquoted, objects)), "lfs"))
		}
		return nil
	}, "count-objects", "--verbose")
	return folders, err
}

// copyLFS gives another repository those of some objects that this one has undamaged.
func (d gitDir) copyLFS(ctx context.Context, wanted pointers, to gitDir) error {
	own, storage, err := d.lfsFolders(ctx)
	if err != nil {
		return err
	}
	alternates, err := d.alternateLFSFolders(ctx)
	if err != nil {
		return err
	}
	return transferEach(ctx, wanted, func(_ context.Context, oid string) error {
		for _, folder := range distinct(slices.Concat([]string{own, cmp.Or(storage, own)}, alternates)) {
			file, err := os.Open(filepath.Join(folder, strings.TrimPrefix(lfsPath(oid), "lfs")))
			if err == nil {
				err = errors.Join(saveLFSObject(file, oid, string(to)), file.Close())
			}
			if !errors.Is(err, fs.ErrNotExist) && !isDamagedLFS(err) {
				return err
			}
		}
		return nil
	})
}

// sendLFSObjects uploads the LFS objects that are in the source's folder.
func (m *importer) sendLFSObjects(ctx context.Context) error {
	own, storage, err := m.source.lfsFolders(ctx)
	if err != nil {
		return err
	}
	if storage == "" {
		return m.sendLFSFolder(ctx, own, nil)
	}
	needed, err := m.source.reachablePointers(ctx, revisions(idsOf(m.wanted), nil))
	if err != nil {
		return err
	}
	// Such a folder is often shared, and the objects of other repositories are not ours to publish.
	err = m.sendLFSFolder(ctx, storage, func(oid string) bool { return needed[oid] == 0 })
	if err != nil || sameFolder(own, storage) {
		return err
	}
	return m.sendLFSFolder(ctx, own, nil)
}

func sameFolder(a, b string) bool {
	first, errFirst := os.Stat(a)
	second, errSecond := os.Stat(b)
	return errFirst == nil && errSecond == nil && os.SameFile(first, second)
}

// sendLFSFolder takes a nil skip to send every object.
func (m *importer) sendLFSFolder(ctx context.Context, dir string, skip func(oid string) bool) error {
	store := filepath.Join(dir, "objects")
	paths, err := fs.Glob(os.DirFS(store), "??/??/"+strings.Repeat("?", 2*sha256.Size))
	if err != nil {
		return err
	}
	paths = slices.DeleteFunc(paths, func(path string) bool { return skip != nil && skip(filepath.Base(path)) })
	sizes := make(map[string]int64)
	for _, path := range paths {
		info, err := os.Stat(filepath.Join(store, path))
		if err != nil {
			return err
		}
		sizes[filepath.Join(store, path)] = info.Size()
	}
	if len(paths) > 0 && m.seen == 0 {
		described, err := m.remote.Describe(ctx, string(m.Repo))
		if err != nil && !isNotFound(err) {
			return err
		}
		m.seen = described.Position
	}
	reachable := sync.OnceValues(func() (pointers, error) { return m.source.reachablePointers(ctx, revisions(idsOf(m.wanted), nil)) })
	var reporting sync.Mutex
	return transferEach(ctx, sizes, func(ctx context.Context, path string) error {
		sent, err := m.sendLFSObject(ctx, path, sizes[path], reachable)
		reporting.Lock()
		defer reporting.Unlock()
		if sent {
			m.done.LFSObjects++
			m.Progress(fmt.Sprintf("%d of %d LFS objects", m.done.LFSObjects, len(paths)))
		}
		return err
	})
}

// sendLFSObject leaves out one that the server has whole. Unless reachable is nil, it also leaves out one that has been purged
// there, and that is not among those. Any other that the server would refuse is sent, so that the upload reports why.
func (m *importer) sendLFSObject(ctx context.Context, path string, size int64, reachable func() (pointers, error)) (sent bool, err error) {
	oid := filepath.Base(path)
	told, err := m.remote.askLFS(ctx, m.Repo, "upload", []lfsObject{{OID: oid, Size: size}})
	if err != nil || (len(told[0].Actions) == 0 && told[0].Error.Code == 0) {
		return false, err
	}
	if told[0].Error.Code == http.StatusGone && reachable != nil {
		if needed, err := reachable(); err != nil || needed[oid] == 0 {
			return false, err
		}
	}
	file, err := os.Open(path)
	if err != nil {
		return false, err
	}
	defer file.Close()
	url := fmt.Sprintf("%s?%s=%d", lfsObjectURL(m.Repo, oid), lfs.SeenParameter, m.seen)
	if m.seen == 0 {
		url = lfsObjectURL(m.Repo, oid)
	}
	if err := m.remote.call(ctx, http.MethodPut, url, io.NewSectionReader(file, 0, size)); err != nil {
		return false, fmt.Errorf("upload LFS object %s: %w", oid, err)
	}
	return true, nil
}

// absentLFSObjects returns, in order, those that the server would not give to a client.
func (r *Remote) absentLFSObjects(ctx context.Context, repo wal.Repo, needed pointers) (absent []string, err error) {
	for oids := range slices.Chunk(slices.Sorted(maps.Keys(needed)), lfsBatchObjects) {
		objects := make([]lfsObject, len(oids))
		for i, oid := range oids {
			objects[i] = lfsObject{OID: oid, Size: needed[oid]}
		}
		if objects, err = r.askLFS(ctx, repo, "download", objects); err != nil {
			return nil, err
		}
		for _, o := range objects {
			if o.Error.Code == http.StatusNotFound || o.Error.Code >= http.StatusInternalServerError { // Lost, damaged, or in doubt.
				absent = append(absent, o.OID)
			}
		}
	}
	return absent, nil
}

// An lfsObject is an item of a batch, or of its answer.
type lfsObject struct {
	OID     string             `json:"oid"`
	Size    int64              `json:"size"`
	Actions map[string]any     `json:"actions,omitzero"`
	Error   struct{ Code int } `json:"error,omitzero"`
}

func (r *Remote) askLFS(ctx context.Context, repo wal.Repo, operation string, objects []lfsObject) ([]lfsObject, error) {
	question, err := json.Marshal(map[string]any{"operation": operation, "objects": objects})
	if err != nil {
		return nil, err
	}
	header := http.Header{"Content-Type": {"application/vnd.git-lfs+json"}}
	answer, err := r.send(ctx, http.MethodPost, lfsObjectURL(repo, "batch"), header, bytes.NewReader(question))
	if err != nil {
		return nil, err
	}
	defer answer.Body.Close()
	var batch struct{ Objects []lfsObject }
	if err = json.NewDecoder(answer.Body).Decode(&batch); err == nil && len(batch.Objects) != len(objects) {
		err = fmt.Errorf("asked about %d LFS objects, and was told of %d", len(objects), len(batch.Objects))
	}
	return batch.Objects, err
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

func isDamagedLFS(err error) bool {
	refusal, refused := errors.AsType[*api.Error](err)
	return errors.Is(err, errDamagedLFS) || (refused && refusal.Code == api.CodeDamaged)
}

func saveLFSObject(content io.Reader, oid, dir string) error {
	path := filepath.Join(dir, lfsPath(oid))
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
