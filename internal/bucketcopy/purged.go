package bucketcopy

import (
	"context"
	"errors"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
)

// Of each name, searchesAtOnce files are searched side by side, in reads of searchBytes.
const (
	searchesAtOnce = 8
	searchBytes    = 4 << 20
)

// purged is the objects that some purges have removed. It is nil if they are unknown.
type purged map[git.ID]bool

func (c *Copier) purgedBy(ctx context.Context, notes []pair) (purged, error) {
	all := purged{}
	for _, note := range notes {
		data, _, err := readIfAny(ctx, c.From, note.key)
		objects := wal.DecodePurgeNote(data)
		if len(objects) == 0 {
			return nil, err
		}
		for _, id := range objects {
			all[id] = true
		}
	}
	return all, nil
}

// mayBeIn looks for the ids anywhere in a pack or a record. Each pack's index has those of its objects, and a thin pack
// those of its bases. So it needs no part of the file to be sound.
func (p purged) mayBeIn(ctx context.Context, b bucket.Bucket, file bucket.Info) (bool, error) {
	if kind := wal.KindOf(file.Key); p == nil || (kind != wal.KindPack && kind != wal.KindRecord) {
		return true, nil
	}
	const idBytes = len(git.ID{})
	var begins [256][256]bool
	for id := range p {
		begins[id[0]][id[1]] = true
	}
	buffer := make([]byte, min(file.Size, searchBytes))
	for at := int64(0); at < file.Size; at += int64(searchBytes - idBytes) {
		chunk := buffer[:min(searchBytes, file.Size-at)]
		if err := b.ReadAt(ctx, file.Key, chunk, at); errors.Is(err, bucket.ErrNotFound) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		for ; len(chunk) >= idBytes; chunk = chunk[1:] {
			if begins[chunk[0]][chunk[1]] && p[git.ID(chunk)] {
				return true, nil
			}
		}
	}
	return false, nil
}
