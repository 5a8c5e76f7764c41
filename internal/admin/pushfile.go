package admin

import (
	"cmp"
	"encoding/gob"
	"os"
	"strings"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/server/api"
)

// A pushFile is the record that 61fd4104 kept in the work folder. It is read so that such a mirror goes on, and is never written.
type pushFile struct {
	Source  wal.MirrorSource
	Written map[string]git.ID
	Foreign map[string]struct {
		At     wal.Position
		Copied git.ID
	}
	// Settled is by [wal.Mirror.Option], and Unsettled by ref.
	Settled, Unsettled map[string]wal.Position
}

func (h *otherHost) pushFilePath() string {
	return strings.TrimSuffix(string(h.Mirror.cache.gitDir), ".git") + ".pushed"
}

// recordOfFile returns none if there is no sound file.
func (h *otherHost) recordOfFile() []api.PushRecord {
	file, err := os.Open(h.pushFilePath())
	if err != nil {
		return nil
	}
	defer file.Close()
	var old pushFile
	in := gob.NewDecoder(file)
	if err := cmp.Or(in.Decode(new(wal.Nonce)), in.Decode(&old)); err != nil {
		return nil
	}
	r := h.newRecord(old.Source.ID, old.Settled[h.owned.Option()])
	for name, id := range old.Written {
		r.Unequal[digestOf(name)] = api.UnequalRef{Since: cmp.Or(old.Unsettled[name], r.Position), Copied: id}
	}
	for name, seen := range old.Foreign {
		r.Unequal[digestOf(name)] = api.UnequalRef{Since: max(seen.At, r.Position), Copied: seen.Copied, Foreign: true}
	}
	return []api.PushRecord{r}
}
