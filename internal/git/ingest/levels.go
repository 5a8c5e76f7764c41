package ingest

import (
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/scratch"
)

// A climb is a commit whose parents are being numbered.
type climb struct {
	commit  entryRef
	next    int32 // the link to look at
	highest uint32
}

// setLevels numbers the new commits, parents first. It keeps its own stack, as
// a history can be millions of commits long. Ids rule out cycles.
func (j *job) setLevels() error {
	commits := 0
	for _, ref := range j.chosen[:j.ids.Len()] {
		if j.entry(ref).typ == git.TypeCommit {
			commits++
		}
	}
	stack, err := scratch.Make[climb](j.space, commits)
	if err != nil {
		return err
	}
	for _, ref := range j.chosen[:j.ids.Len()] {
		if e := j.entry(ref); e.typ == git.TypeCommit && e.level == 0 {
			if err := j.climb(append(stack[:0], climb{commit: ref, next: 1})); err != nil {
				return err
			}
		}
	}
	return nil
}

func (j *job) climb(stack []climb) error {
	for len(stack) > 0 {
		top := &stack[len(stack)-1]
		e := j.entry(top.commit)
		if int(top.next) == e.linkCount() {
			e.level, stack = top.highest+1, stack[:len(stack)-1]
			continue
		}
		parent := j.linkAt(e, int(top.next)).id
		var level uint32
		if n, ok := j.ids.Find(parent); !ok {
			o, err := j.stored.Get(parent)
			if err != nil {
				return err
			}
			level = o.Level
		} else if level = j.entry(j.chosen[n]).level; level == 0 {
			stack = append(stack, climb{commit: j.chosen[n], next: 1})
			continue
		}
		top.highest = max(top.highest, level)
		top.next++
	}
	return nil
}
