package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"kedge.dev/kedge/internal/git"
)

// LFS objects go before their refs, so that no client finds a pointer without its object.

// surveyLFS copies the objects that a plan needs, and looks again for those that were lacking. The first time, it looks at the
// whole history: that the target has a ref says nothing of its objects, and only the two sides can tell what is owed.
func (m *Mirror) surveyLFS(ctx context.Context, p plan) error {
	if m.lacking != nil {
		needed, err := m.addedPointers(ctx, p)
		if err != nil {
			return err
		}
		if len(m.awaitedLFS.except(needed)) == 0 { // Otherwise a ref has gone, and only the whole history tells whether its object is still owed.
			maps.Copy(needed, m.lacking)
			return m.transferLFS(ctx, needed, m.lacking)
		}
	}
	m.lacking = nil
	m.refusedLFS = make(map[string]string)
	m.awaitedLFS = make(pointers)
	tips, err := m.fetchAll(ctx)
	if err != nil || len(tips) == 0 {
		return err
	}
	needed, err := m.cache.pointersOfTips(ctx, tips)
	if err != nil {
		return fmt.Errorf("%w: %w", errUnreadable, err)
	}
	return m.transferLFS(ctx, needed, nil)
}

// copyLFS copies the objects that a plan adds.
func (m *Mirror) copyLFS(ctx context.Context, p plan) error {
	if m.lacking == nil {
		return m.surveyLFS(ctx, p)
	}
	needed, err := m.addedPointers(ctx, p)
	if err != nil {
		return err
	}
	return m.transferLFS(ctx, needed, m.lacking)
}

// fetchAll gives the cache every ref that the source owns, and returns their values.
func (m *Mirror) fetchAll(ctx context.Context) ([]git.ID, error) {
	tips := distinct(idsOf(m.ownedOf(m.from.refs)))
	cached, err := m.cache.existing(ctx, tips)
	if err != nil {
		return nil, err
	}
	absent := slices.DeleteFunc(slices.Clone(tips), func(id git.ID) bool { return cached[id] })
	if len(absent) == 0 {
		return tips, nil
	}
	if err := m.from.fetch(ctx, absent, m.from.refs[m.from.head]); err != nil {
		return nil, err
	}
	return tips, m.sender.weighTarget(ctx)
}

// addedPointers returns at least the pointers that a plan brings. A larger sample of the target's tips rules out more.
func (m *Mirror) addedPointers(ctx context.Context, p plan) (pointers, error) {
	tips := idsOf(p)
	if len(tips) == 0 {
		return make(pointers), nil
	}
	needed, err := m.cache.reachablePointers(ctx, revisions(tips, m.sender.boundary(p, recentTips)))
	if len(needed) > 0 && len(m.sender.known) > recentTips {
		return m.cache.reachablePointers(ctx, revisions(tips, m.sender.boundary(p, sampleTips)))
	}
	return needed, err
}

// transferLFS copies whatever the source has and the target lacks, and then brings lacking up to date.
func (m *Mirror) transferLFS(ctx context.Context, needed, known pointers) error {
	wanted, err := m.to.wantsLFS(ctx, needed)
	if err != nil {
		return err
	}
	for oid := range needed {
		delete(m.refusedLFS, oid)
		delete(m.awaitedLFS, oid)
	}
	var unserved error
	missing := make(pointers)
	for oids := range slices.Chunk(wanted, lfsBatchObjects) {
		batch := needed.only(oids)
		if err := m.from.fetchLFS(ctx, batch); errors.Is(err, errNoLFS) {
			unserved = err
		} else if err != nil {
			return err
		}
		arrived := make(pointers)
		for _, oid := range oids {
			if info, err := os.Stat(m.cache.path(lfsPath(oid))); err == nil {
				arrived[oid] = info.Size() // A pointer's may be wrong.
			}
		}
		if len(arrived) > 0 {
			if err := m.sendLFS(ctx, arrived); err != nil {
				return err
			}
		}
		m.done.LFSObjects += len(arrived)
		maps.Copy(missing, batch.except(arrived))
		if err := m.cache.dropLFS(); err != nil {
			return err
		}
	}
	if len(missing.except(known)) > 0 || unserved != nil {
		if missing, err = m.expected(ctx, missing); err != nil {
			return err
		}
	}
	if err := m.noteUnserved(missing, unserved); err != nil {
		return err
	}
	for oid := range m.refusedLFS { // Nothing excuses one that the source has.
		if size, ok := needed[oid]; ok {
			missing[oid] = size
		}
	}
	maps.Copy(missing, known.except(needed))
	m.lacking = missing
	return nil
}

// expected returns those of some objects that the source should have had. A repository may say that it keeps them elsewhere,
// but that does not excuse one that it has stored.
func (m *Mirror) expected(ctx context.Context, missing pointers) (pointers, error) {
	damaged := maps.Clone(missing)
	maps.DeleteFunc(damaged, func(oid string, _ int64) bool {
		_, found := m.from.damagedLFS.Load(oid)
		return !found
	})
	if m.from.described.Settings.ExternalLFS || m.to.hasExternalLFS() {
		return damaged, nil
	}
	tips, err := m.fetchAll(ctx)
	if err != nil {
		return nil, err
	}
	elsewhere, err := m.cache.keptElsewhere(ctx, tips, "/"+string(m.Repo), m.from.shown)
	return missing.except(elsewhere.except(damaged)), err
}
