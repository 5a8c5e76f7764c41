package standin

import (
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// disablePreallocation stops Pebble from preallocating logs and from keeping old
// ones for reuse. People judge a collection by the size of the store's folder,
// and spare logs would keep tens of megabytes of deleted objects in it.
func disablePreallocation(options *pebble.Options) {
	options.FS = exactFS{options.FS}
	options.Cleaner = deleteLogs{}
}

type exactFS struct{ vfs.FS }

func (fs exactFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return exactFile{file}, nil
}

type exactFile struct{ vfs.File }

func (exactFile) Preallocate(_, _ int64) error { return nil }

// deleteLogs deletes obsolete files. Pebble has no option against reusing logs,
// but refrains if its cleaner has an unexported method of ArchiveCleaner's.
// Embedding that one level deeper takes the method and leaves its Clean behind.
type deleteLogs struct {
	pebble.DeleteCleaner
	archiveMark
}

type archiveMark struct{ pebble.ArchiveCleaner }
