package folder

import (
	"context"
	"io/fs"
	"path"
	"strings"
	"time"

	"kedge.dev/kedge/internal/bucket"
)

// keySuffix ends the name of the file that has a temporary file's key. With that it is listed as an upload, and swept as one.
const keySuffix = ".key"

// Uploads implements Bucket.
func (f *Folder) Uploads(_ context.Context, prefix string) (found []bucket.Upload, _ error) {
	left, err := fs.ReadDir(f.root.FS(), tempDir)
	if isAbsent(err) {
		return nil, nil
	}
	for _, entry := range left {
		id, hasKey := strings.CutSuffix(entry.Name(), keySuffix)
		if !hasKey || !tempName.MatchString(id) {
			continue
		}
		key, _ := f.root.ReadFile(path.Join(tempDir, entry.Name())) // Its write may have ended.
		if info, err := entry.Info(); err == nil && len(key) > 0 && strings.HasPrefix(string(key), prefix) {
			found = append(found, bucket.Upload{Key: string(key), ID: id, Begun: info.ModTime()})
		}
	}
	return found, err
}

// Abort implements Bucket.
func (f *Folder) Abort(_ context.Context, upload bucket.Upload) error {
	if !tempName.MatchString(upload.ID) {
		return nil
	}
	return f.removeTemp(path.Join(tempDir, upload.ID))
}

func (f *Folder) removeTemp(temp string) error {
	for _, name := range []string{temp, temp + keySuffix} {
		if err := f.root.Remove(name); err != nil && !isAbsent(err) {
			return err
		}
	}
	return nil
}

// RemoveUnfinished removes the temporary files that nobody has written to since a time.
func (f *Folder) RemoveUnfinished(since time.Time) {
	left, _ := fs.ReadDir(f.root.FS(), tempDir) // There may be none yet.
	for _, entry := range left {
		isOurs := tempName.MatchString(strings.TrimSuffix(entry.Name(), keySuffix))
		if info, err := entry.Info(); err == nil && isOurs && info.ModTime().Before(since) {
			_ = f.root.Remove(path.Join(tempDir, entry.Name())) // Another process may have.
		}
	}
}
