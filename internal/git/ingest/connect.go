package ingest

import (
	"fmt"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/scratch"
)

// maxSpecials bounds the versions of .gitmodules and .gitattributes in a push.
const maxSpecials = 1 << 20

// connect makes sure that everything named by the push, or by anything that it
// rescues, will be live once the push is. To rescue an object is to copy it from a
// condemned pack into the push's own.
func (j *job) connect() error {
	if err := j.choose(); err != nil {
		return err
	}
	for i := range j.entries {
		if err := j.step("Checking connectivity", i, len(j.entries)); err != nil {
			return err
		}
		e := &j.entries[i]
		for n := range e.linkCount() {
			err := j.follow(j.linkAt(e, n), link{id: e.id, typ: e.typ})
			if err == nil && n%measureStride == measureStride-1 {
				err = cost.Check(j.ctx)
			}
			if err != nil {
				return err
			}
		}
	}
	for _, tip := range j.Tips {
		if tip.IsZero() {
			continue
		}
		if err := j.follow(link{id: tip}, link{}); err != nil {
			return err
		}
	}
	return j.followRescued()
}

// choose picks one entry for each new object. If the pack repeats an object, the
// shallowest entry is chosen, since it cannot be a delta on one of the others.
func (j *job) choose() (err error) {
	if j.ids, err = scratch.NewIDs(j.space, len(j.entries)); err != nil {
		return err
	}
	if j.chosen, err = scratch.Make[entryRef](j.space, len(j.entries)); err != nil {
		return err
	}
	for i := range j.entries {
		e := &j.entries[i]
		if e.live {
			continue
		}
		if n, added := j.ids.Add(e.id); added || e.depth < j.entry(j.chosen[n]).depth {
			j.chosen[n] = entryRef(i + 1)
		}
	}
	return nil
}

// pushed returns the chosen entry of a new object, or nil.
func (j *job) pushed(id git.ID) *entry {
	if n, ok := j.ids.Find(id); ok {
		return j.entry(j.chosen[n])
	}
	return nil
}

// follow checks one link of the object from, which is zero for a ref.
func (j *job) follow(to, from link) error {
	if to.removed || (from.typ == git.TypeTree && to.typ == git.TypeCommit) {
		return nil // A submodule's commit is in another repository.
	}
	t, err := j.require(to.id)
	switch {
	case err != nil:
		return err
	case t == 0 && from.typ == 0:
		return refuse("%v is neither in the pack nor in the repository", to.id)
	case t == 0 && from.typ == git.TypeCommit && to.typ == git.TypeCommit:
		return refuse("commit %v has parent %v, which is neither in the pack nor in the repository; "+
			"if your clone is shallow, run git fetch --unshallow", from.id, to.id)
	case t == 0:
		return refuse("%v %v names %v %v, which is neither in the pack nor in the repository", from.typ, from.id, to.typ, to.id)
	case to.typ != 0 && t != to.typ:
		return refuse("%v %v names %v as a %v, but it is a %v", from.typ, from.id, to.id, to.typ, t)
	case to.special == 0:
		return nil
	case len(j.specials) == maxSpecials:
		return refuse("the pack has too many versions of %v; "+InParts, to.special)
	case j.specials == nil:
		j.specials = map[link]struct{}{}
	}
	j.specials[to] = struct{}{}
	return nil
}

// require returns the type of id, or zero if it is missing. It records that the push
// needs the object, and queues it for rescue if it is only in a condemned pack.
func (j *job) require(id git.ID) (git.Type, error) {
	if e := j.pushed(id); e != nil {
		return e.typ, nil
	}
	o, ok, condemned, err := j.findStored(id)
	if !ok {
		return 0, err
	}
	if !condemned {
		j.needs.add(id)
		return o.Type, nil
	}
	if _, known := j.rescuing[id]; !known {
		if len(j.entries)+len(j.rescued) >= j.Limits.Objects {
			return 0, refuse("the push revives over %d objects; "+InParts, j.Limits.Objects)
		}
		if j.rescuing == nil {
			j.rescuing = map[git.ID]struct{}{}
		}
		j.rescuing[id], j.rescued = struct{}{}, append(j.rescued, o)
	}
	return o.Type, nil
}

// followRescued works through j.rescued, which grows as it does.
func (j *job) followRescued() error {
	for i := 0; i < len(j.rescued); i++ {
		o := j.rescued[i]
		if err := j.step("Reviving objects", i, len(j.rescued)); err != nil {
			return err
		}
		if o.Type == git.TypeBlob {
			continue
		}
		body, err := j.stored.Body(o)
		if err != nil {
			return fmt.Errorf("reviving %v: %w", o.ID, err)
		}
		err = eachLink(o.Type, body, nil, func(to link) error { return j.follow(to, link{id: o.ID, typ: o.Type}) })
		if err != nil {
			return err
		}
	}
	return nil
}

// checkSpecials reads the .gitmodules and .gitattributes of the new trees.
func (j *job) checkSpecials(set *pack.Set) error {
	for l := range j.specials {
		o, err := set.Get(l.id)
		if err != nil {
			return err
		}
		if o.Size > j.Limits.MetadataBytes {
			return refuse("%v (blob %v) is over the limit of %s", l.special, l.id, inUnits(j.Limits.MetadataBytes))
		}
		if err := j.spend(o.Type, o.Size); err != nil {
			return err
		}
		content, err := set.Body(o)
		if err != nil {
			return err
		}
		if err := l.special.Check(content, j.Admitted.For(l.id)); err != nil {
			return refuseObject(o.Type, l.id, err)
		}
	}
	return nil
}
