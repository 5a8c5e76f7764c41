package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/server/api"
)

const (
	// A survey lists both sides, and tries again whatever was left out. Between two, a mirror looks only at what has changed.
	// They are at least minSurveyGap apart, and their listings take at most one part in surveyShare of the time.
	minSurveyGap = 10 * time.Second
	surveyShare  = 100
	// More than fewDeletions need consent, if they are over half of the refs.
	fewDeletions = 4
	// maxRefusedPushes bounds a pass's search for the refs that the target objects to.
	maxRefusedPushes = 64
)

// MirrorOptions describe a mirror.
type MirrorOptions struct {
	Repo wal.Repo
	// URL is the repository on the other host.
	URL string
	// Other, unless nil, is another Kedge, and stands for URL. Its repository has the same name, and its settings come along.
	Other *Remote
	// Push makes the other host the target.
	Push bool
	// Only and Except select the refs that the source owns, as in a [wal.Mirror].
	Only, Except []string
	// These are as for an import.
	WorkDir    string
	SliceBytes int64
	Admit      []string
	Progress   func(string)
}

// Mirrored says what one pass did.
type Mirrored struct {
	Repo       wal.Repo `json:"repo"`
	Updated    int      `json:"updated"`
	Deleted    int      `json:"deleted"`
	SentBytes  int64    `json:"sent_bytes"`
	LFSObjects int      `json:"lfs_objects"`
	// LagSeconds is the longest that a change which this pass copied can have waited, since the mirror started.
	LagSeconds float64 `json:"lag_seconds"`
	// LeftAlone gives the reason for each ref that still differs.
	LeftAlone map[string]string `json:"left_alone,omitempty"`
	// LFSMissing has the LFS objects that the refs need, and that the source lacks.
	LFSMissing []string `json:"lfs_missing,omitempty"`
}

// Difference returns an error that names the refs which were left alone, if there are any.
func (m Mirrored) Difference() error {
	byReason := make(map[string][]git.Ref)
	for _, name := range slices.Sorted(maps.Keys(m.LeftAlone)) {
		byReason[m.LeftAlone[name]] = append(byReason[m.LeftAlone[name]], git.Ref{Name: name})
	}
	var all []error
	for _, reason := range slices.Sorted(maps.Keys(byReason)) {
		all = append(all, fmt.Errorf("%s: %d refs were left alone (%s): %s", m.Repo, len(byReason[reason]), nameSome(byReason[reason]), reason))
	}
	return errors.Join(all...)
}

// A target is the side that a mirror writes to.
type target interface {
	list(ctx context.Context, force bool) (map[string]git.ID, error)
	// claim follows a listing. It makes sure that the mirror may replace what was listed, and returns the refs of which that is not so.
	claim(ctx context.Context, force bool) (foreign []git.Ref, err error)
	push(ctx context.Context, updates []wal.Update, pack *io.SectionReader) error
	// wantsLFS returns those that it may lack, and sendLFS takes them from the cache.
	wantsLFS(ctx context.Context, needed pointers) ([]string, error)
	sendLFS(ctx context.Context, oids []string) error
	// configure copies the default branch, and any settings.
	configure(ctx context.Context) error
}

// A Mirror keeps some refs of a target equal to those of a source. Objects go through a cache, which may be lost at any time.
// Each update names the value that it replaces, so no race overwrites anything.
type Mirror struct {
	MirrorOptions
	owned  wal.Mirror
	from   *origin
	to     target
	cache  *mirrorCache
	sender *importer

	// nextSurvey is zero while sender.target cannot be trusted.
	nextSurvey time.Time
	// leftAlone is [Mirrored.LeftAlone].
	leftAlone map[string]string
	// caughtUp is when the last pass began that ended well.
	caughtUp time.Time
	done     Mirrored
	refusals int
}

// Reasons to leave a ref alone.
const (
	changedAtTarget = "they have values that did not come from the source; give --force to replace or delete them, or --except to keep them"
	tooManyDeleted  = "the source lists far fewer refs than the target has; give --force to delete them"
)

// Mirror returns a mirror that has done nothing yet.
func (r *Remote) Mirror(o MirrorOptions) (*Mirror, error) {
	if o.Other != nil {
		o.URL = o.Other.gitURL(o.Repo)
	}
	other, err := parseLocation(o.URL)
	if err != nil {
		return nil, err
	}
	owned, err := api.Mirror{Of: other.shown, State: wal.MirrorActive, Only: o.Only, Except: o.Except}.Check()
	if err != nil {
		return nil, err
	}
	m := &Mirror{MirrorOptions: o, owned: *owned, cache: newMirrorCache(o, other.shown), caughtUp: time.Now()}
	m.from = &origin{cache: m.cache, location: other, repo: o.Repo}
	m.to = &kedgeTarget{Mirror: m, remote: r.patient()}
	if o.Push {
		m.to = &otherHost{Mirror: m, location: other, written: make(map[string]git.ID)}
		err = m.from.useKedge(r)
	} else if o.Other != nil {
		err = m.from.useKedge(o.Other)
	}
	m.cache.set("remote", "source", "url", m.from.url)
	m.cache.set("remote", "target", "url", other.url)
	m.sender = &importer{remote: r.patient(), source: &m.cache.source, deliver: m.to.push}
	m.sender.ImportOptions = ImportOptions{Repo: o.Repo, WorkDir: o.WorkDir, SliceBytes: o.SliceBytes, Progress: func(line string) {
		if time.Since(m.caughtUp) > minSurveyGap && m.sender.done.Pushes+m.sender.done.LFSObjects > 1 {
			o.Progress(line)
		}
	}}
	return m, err
}

// Behind returns the age of the oldest change that the target may lack, those of refs that are left alone aside.
func (m *Mirror) Behind() time.Duration { return time.Since(m.caughtUp) }

// Pass copies what has changed. Force is the consent to overwrite work that the source lacks, and to delete most refs.
func (m *Mirror) Pass(ctx context.Context, force bool) (Mirrored, error) {
	m.done = Mirrored{Repo: m.Repo}
	m.sender.done = Imported{}
	began := time.Now()
	err := retry(ctx, m.Progress, func() int { return m.sender.done.Pushes }, func(ctx context.Context) error {
		err := m.attempt(ctx, force)
		if err != nil {
			m.nextSurvey = time.Time{}
		}
		return err
	})
	if err != nil {
		return m.done, err
	}
	m.done.SentBytes = m.sender.done.SentBytes
	m.done.LagSeconds = m.Behind().Seconds()
	m.done.LeftAlone = maps.Clone(m.leftAlone)
	m.done.LFSMissing = slices.Sorted(maps.Keys(m.cache.lacking))
	m.caughtUp = began
	return m.done, nil
}

// errSurvey says that one side is not as the mirror remembers it.
var errSurvey = errors.New("a survey is needed")

func (m *Mirror) attempt(ctx context.Context, force bool) error {
	unlock, isNew, err := m.cache.open(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	if !isNew && !force && time.Now().Before(m.nextSurvey) {
		if err := m.follow(ctx); !errors.Is(err, errSurvey) {
			return err
		}
	}
	if err = m.survey(ctx, force); errors.Is(err, ErrMirrorEnded) {
		return errors.Join(err, m.cache.remove())
	}
	return err
}

// follow copies the refs that the source has changed since the last pass.
func (m *Mirror) follow(ctx context.Context) error {
	names, err := m.from.changes(ctx)
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return m.leftAlone[name] == changedAtTarget })
	wasLeftAlone := maps.Clone(m.leftAlone)
	for _, name := range names {
		delete(m.leftAlone, name)
	}
	pending := m.differing(names)
	if len(pending) == 0 {
		return nil
	}
	if err := m.from.fetch(ctx, pending, m.sender.target); err != nil {
		return err
	}
	if err := m.copy(ctx, m.unlessTooMany(pending), nil); err != nil {
		return err
	}
	for name := range m.leftAlone {
		if wasLeftAlone[name] == "" {
			return errSurvey
		}
	}
	return nil
}

func (m *Mirror) survey(ctx context.Context, force bool) error {
	if err := m.listBoth(ctx, force); err != nil {
		return err
	}
	foreign, err := m.to.claim(ctx, force)
	if err != nil {
		return err
	}
	m.leftAlone = make(map[string]string)
	m.leaveAlone(foreign, changedAtTarget)
	pending := slices.DeleteFunc(m.allDiffering(), func(ref git.Ref) bool { return m.leftAlone[ref.Name] != "" })
	if !force {
		pending = m.unlessTooMany(pending)
	}
	// A host may refuse to delete its default branch, so most deletions wait until that has changed.
	clashes := clashesWithUpdates(pending)
	first := slices.DeleteFunc(slices.Clone(pending), func(ref git.Ref) bool { return ref.ID.IsZero() && !clashes(ref) })
	if err := m.copy(ctx, first, m.cache.lacking); err != nil {
		return err
	}
	if err := m.to.configure(ctx); err != nil {
		return err
	}
	return m.copy(ctx, deletionsOf(m.unsent(pending)), nil)
}

// listBoth lists the target first. Another mirror then cannot make it newer than the source seems to be.
func (m *Mirror) listBoth(ctx context.Context, force bool) (err error) {
	began := time.Now()
	if m.sender.target, err = m.to.list(ctx, force); err != nil {
		return err
	}
	if err := m.from.list(ctx); err != nil {
		return err
	}
	m.nextSurvey = time.Now().Add(max(minSurveyGap, time.Since(began)*surveyShare))
	m.cache.defaultBranch = m.from.head
	if err := m.from.fetch(ctx, m.allDiffering(), m.sender.target); err != nil {
		return err
	}
	return m.sender.weighTarget(ctx)
}

func (m *Mirror) owns(name string) bool {
	return m.owned.Covers(name) && sliceRefOf(name) != m.sender.sliceRef
}

// differing returns the source's values of those refs that it owns and that differ. Zero means absent.
func (m *Mirror) differing(names []string) (refs []git.Ref) {
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if id := m.from.refs[name]; id != m.sender.target[name] && m.owns(name) {
			refs = append(refs, git.Ref{Name: name, ID: id})
		}
	}
	return refs
}

func (m *Mirror) allDiffering() []git.Ref {
	return m.differing(difference(m.from.refs, m.sender.target))
}

func difference(a, b map[string]git.ID) (names []string) {
	for name, id := range a {
		if b[name] != id {
			names = append(names, name)
		}
	}
	for name := range b {
		if a[name].IsZero() {
			names = append(names, name)
		}
	}
	return names
}

// lossy returns those of the updates that would drop a commit or a tag.
func (m *Mirror) lossy(ctx context.Context, refs []git.Ref) []git.Ref {
	return slices.DeleteFunc(refs, func(ref git.Ref) bool {
		return m.sender.target[ref.Name].IsZero() || (!ref.ID.IsZero() && m.sender.isBehind(ctx, ref))
	})
}

func (m *Mirror) leaveAlone(refs []git.Ref, reason string) {
	for _, ref := range refs {
		m.leftAlone[ref.Name] = reason
	}
}

func deletionsOf(refs []git.Ref) []git.Ref {
	return slices.DeleteFunc(slices.Clone(refs), func(ref git.Ref) bool { return !ref.ID.IsZero() })
}

// clashesWithUpdates returns a function that reports whether a ref is in the way of one that is to be written.
func clashesWithUpdates(pending []git.Ref) func(git.Ref) bool {
	written := make(map[string]git.ID)
	for _, ref := range pending {
		if !ref.ID.IsZero() {
			written[ref.Name] = ref.ID
		}
	}
	clashes := clashesWith(written)
	return func(ref git.Ref) bool { return clashes(ref.Name) }
}

// copy makes some changes, whose objects are in the cache. It also looks again for some LFS objects.
func (m *Mirror) copy(ctx context.Context, pending []git.Ref, lacking pointers) error {
	m.refusals = 0
	m.sender.wanted = pending
	m.sender.left = len(pending)
	if err := m.copyLFS(ctx, pending, lacking); err != nil {
		return err
	}
	clashes := clashesWithUpdates(pending)
	inTheWay := slices.DeleteFunc(deletionsOf(pending), func(ref git.Ref) bool { return !clashes(ref) })
	for _, refs := range [][]git.Ref{inTheWay, pending} {
		if err := m.send(ctx, refs); err != nil {
			return err
		}
	}
	unsent := m.unsent(pending)
	deleted := len(deletionsOf(pending)) - len(deletionsOf(unsent))
	m.done.Deleted += deleted
	m.done.Updated += len(pending) - len(unsent) - deleted
	err := m.sender.deleteOwnRefs(ctx)
	m.sender.parts = nil
	return err
}

// unlessTooMany leaves the deletions alone, if they need consent.
func (m *Mirror) unlessTooMany(pending []git.Ref) []git.Ref {
	deletions := deletionsOf(pending)
	if !m.deletesTooMany(deletions) {
		return pending
	}
	m.leaveAlone(deletions, tooManyDeleted)
	return slices.DeleteFunc(pending, func(ref git.Ref) bool { return ref.ID.IsZero() })
}

// deletesTooMany reports whether the source looks emptied or replaced. Deletions that are waiting for consent count too.
func (m *Mirror) deletesTooMany(deletions []git.Ref) bool {
	gone, all := len(deletions), 0
	for _, reason := range m.leftAlone {
		if reason == tooManyDeleted {
			gone++
		}
	}
	if len(m.from.refs) == 0 || gone <= fewDeletions {
		return len(m.from.refs) == 0
	}
	for name := range m.sender.target {
		if m.owns(name) {
			all++
		}
		if all >= 2*gone {
			return false
		}
	}
	return true
}

func (m *Mirror) unsent(refs []git.Ref) []git.Ref {
	return slices.DeleteFunc(slices.Clone(refs), func(ref git.Ref) bool { return m.sender.target[ref.Name] == ref.ID })
}

// send halves the refs of a refused push, so that one bad ref holds up no other.
func (m *Mirror) send(ctx context.Context, refs []git.Ref) error {
	err := m.sender.sendAll(ctx, m.unsent(refs))
	if !errors.Is(err, errRefused) || isTransient(err) {
		return err
	}
	m.refusals++
	refs = m.unsent(refs)
	if len(refs) <= 1 || m.refusals >= maxRefusedPushes {
		m.leaveAlone(refs, err.Error())
		return nil
	}
	if err := m.send(ctx, refs[:len(refs)/2]); err != nil {
		return err
	}
	return m.send(ctx, refs[len(refs)/2:])
}

// copyLFS goes before the refs, so that no client finds a pointer without its object.
func (m *Mirror) copyLFS(ctx context.Context, updates []git.Ref, lacking pointers) error {
	needed, err := m.addedPointers(ctx, updates, recentTips)
	if len(needed) > 0 && len(m.sender.known) > recentTips {
		needed, err = m.addedPointers(ctx, updates, sampleTips)
	}
	if err != nil {
		return err
	}
	maps.Copy(needed, lacking)
	if len(needed) == 0 {
		return nil
	}
	wanted, err := m.to.wantsLFS(ctx, needed)
	if err != nil {
		return err
	}
	missing := maps.Clone(m.cache.lacking)
	maps.DeleteFunc(missing, func(oid string, _ int64) bool { return needed[oid] != 0 })
	for oids := range slices.Chunk(wanted, lfsBatchObjects) {
		batch := make(pointers)
		for _, oid := range oids {
			batch[oid] = needed[oid]
		}
		if err := m.from.fetchLFS(ctx, batch); err != nil {
			return err
		}
		var arrived []string
		for _, oid := range oids {
			if m.cache.hasLFS(oid) {
				arrived = append(arrived, oid)
			} else {
				missing[oid] = needed[oid]
			}
		}
		if err := m.to.sendLFS(ctx, arrived); err != nil {
			return err
		}
		m.done.LFSObjects += len(arrived)
		if err := m.cache.dropLFS(); err != nil {
			return err
		}
	}
	return m.cache.setLacking(missing)
}

// addedPointers returns at least the pointers that some updates bring. A larger sample of the target's tips rules out more.
func (m *Mirror) addedPointers(ctx context.Context, updates []git.Ref, sample int) (pointers, error) {
	tips := idsOf(updates)
	if len(tips) == 0 {
		return make(pointers), nil
	}
	return m.cache.reachablePointers(ctx, revisions(tips, m.sender.boundary(updates, sample)))
}

func (r *Remote) gitURL(repo wal.Repo) string {
	return strings.TrimSuffix(r.Server, "/") + "/" + string(repo) + ".git"
}
