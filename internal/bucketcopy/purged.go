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

func setOf(objects []git.ID) purged {
	if len(objects) == 0 {
		return nil
	}
	all := purged{}
	for _, id := range objects {
		all[id] = true
	}
	return all
}

// purgedBy joins some notes. The result has no objects if those of any are unknown.
func (c *Copier) purgedBy(ctx context.Context, notes []pair) (all wal.PurgeNote, _ error) {
	areKnown := true
	for _, k := range notes {
		data, _, err := readIfAny(ctx, c.From, k.key)
		if err != nil {
			return all, err
		}
		note := wal.DecodePurgeNote(data)
		all = all.Join(note)
		areKnown = areKnown && len(note.Objects) > 0
	}
	if !areKnown {
		all.Objects = nil
	}
	return all, nil
}

// mayBeIn looks for the ids anywhere in a pack or a record. Each pack's index has those of its objects, and a thin pack
// those of its bases. So it needs no part of the file to be sound.
func (p purged) mayBeIn(ctx context.Context, b bucket.Bucket, file bucket.Info) (bool, error) {
	if kind := wal.KindOf(file.Key); p == nil || (kind != wal.KindPack && kind != wal.KindRecord) {
		return true, nil
	}
	const headBytes = 20
	heads := map[[headBytes]byte]bool{}
	var begins [256][256]bool
	for id := range p {
		head := *id.Head()
		heads[head], begins[head[0]][head[1]] = true, true
	}
	buffer := make([]byte, min(file.Size, searchBytes))
	for at := int64(0); at < file.Size; at += int64(searchBytes - headBytes) {
		chunk := buffer[:min(searchBytes, file.Size-at)]
		if err := b.ReadAt(ctx, file.Key, chunk, at); errors.Is(err, bucket.ErrNotFound) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		for ; len(chunk) >= headBytes; chunk = chunk[1:] {
			if begins[chunk[0]][chunk[1]] && heads[[headBytes]byte(chunk)] {
				return true, nil
			}
		}
	}
	return false, nil
}
