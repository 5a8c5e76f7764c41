package history

import (
	"iter"
	"maps"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
)

// Refs yields in order the refs of s with the values from [Undo] put back. It
// gives no peeled values, and stops after an error.
func Refs(s *wal.State, undone map[string]git.ID) iter.Seq2[git.Ref, error] {
	return func(yield func(git.Ref, error) bool) {
		names := slices.Sorted(maps.Keys(undone))
		// putBack yields the undone refs for as long as their names are wanted.
		putBack := func(wanted func(name string) bool) bool {
			for ; len(names) > 0 && wanted(names[0]); names = names[1:] {
				if id := undone[names[0]]; !id.IsZero() && !yield(git.Ref{Name: names[0], ID: id}, nil) {
					return false
				}
			}
			return true
		}
		for ref, err := range s.Refs.Scan("", "") {
			if err != nil {
				yield(git.Ref{}, err)
				return
			}
			if !putBack(func(name string) bool { return name <= ref.Name }) {
				return
			}
			if _, changed := undone[ref.Name]; !changed && !yield(git.Ref{Name: ref.Name, ID: ref.ID}, nil) {
				return
			}
		}
		putBack(func(string) bool { return true })
	}
}
