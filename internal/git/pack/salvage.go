package pack

import (
	"sync"

	"kedge.dev/kedge/internal/git"
)

// Salvage is [Open] for a pack that may be damaged, and has no better copy. A lookup that meets
// damage in the index finds what the sound rows name, and takes anything else to be absent.
func Salvage(data []byte) (*File, error) {
	f, err := Open(data)
	if err != nil {
		return nil, err
	}
	f.soundRows = sync.OnceValue(func() map[git.ID]int {
		rows := make(map[git.ID]int)
		for n := range f.count {
			if o, err := f.At(n); err == nil {
				rows[o.ID] = n
			}
		}
		return rows
	})
	return f, nil
}

func (f *File) findInSoundRows(id *git.ID, o *Object) (found bool, err error) {
	n, found := f.soundRows()[*id]
	if found {
		*o, err = f.At(n)
	}
	return found, err
}
