package pack

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
)

// An index is a hash table, which cannot find an id by its start. So each run of a pack's rows gets a sorted
// list of its commits and tags when one is first asked for, which the Cache keeps.
const (
	// runRows keeps a list small enough for the Cache.
	runRows = 1 << 17
	// An item of a list is the first four bytes of an id, and then its row, both big-endian.
	itemBytes = 8
)

// CommitsBetween returns up to limit commits and tags whose ids are from low to high.
func (s *Set) CommitsBetween(low, high git.ID, limit int) (found []git.ID, _ error) {
	s, err := s.Complete()
	if err != nil {
		return nil, err
	}
	first, last := binary.BigEndian.Uint32(low.Head()[:]), binary.BigEndian.Uint32(high.Head()[:])
	for _, f := range s.Files() {
		for start := 0; start < f.Len(); start += runRows {
			list, err := f.sortedCommits(s.context(), s.cache, start)
			if err != nil {
				return nil, err
			}
			skipped := sort.Search(len(list)/itemBytes, func(i int) bool { return binary.BigEndian.Uint32(list[i*itemBytes:]) >= first })
			for list = list[skipped*itemBytes:]; len(list) > 0 && binary.BigEndian.Uint32(list) <= last; list = list[itemBytes:] {
				o, err := f.At(int(binary.BigEndian.Uint32(list[4:])))
				if err != nil {
					return nil, err
				}
				if o.ID.Compare(low) >= 0 && o.ID.Compare(high) <= 0 && !slices.Contains(found, o.ID) {
					found = append(found, o.ID)
				}
				if len(found) == limit {
					return found, nil
				}
			}
		}
	}
	return found, nil
}

func (f *File) sortedCommits(ctx context.Context, cache *Cache, start int) ([]byte, error) {
	// The salt is from the hash of the pack.
	question := fmt.Sprint("commits ", f.table.salt, f.size, start)
	if list, known := cache.Answer(question); known {
		return list, nil
	}
	var items []uint64
	for o, err := range f.Rows(ctx, start, min(start+runRows, f.Len())) {
		if err != nil {
			return nil, err
		}
		if o.Type == git.TypeCommit || o.Type == git.TypeTag {
			items = append(items, uint64(binary.BigEndian.Uint32(o.ID.Head()[:]))<<32|uint64(o.Row))
		}
	}
	slices.Sort(items)
	list := make([]byte, 0, len(items)*itemBytes)
	for _, item := range items {
		list = binary.BigEndian.AppendUint64(list, item)
	}
	cache.PutAnswer(question, list)
	return list, cost.Check(ctx)
}
