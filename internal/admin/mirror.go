package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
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
	// maxRefusedPushes in a row end a pass's search for the refs that the target objects to.
	maxRefusedPushes = 64
)

// MirrorOptions describe a mirror.
type MirrorOptions struct {
	Repo wal.Repo
	// URL is the repository on the other host.
	URL string
	// Other, unless nil, is another Kedge, and stands for URL. Its repository has the same name, and its settings, bans and lifetime come along.
	Other *Remote
	// Push makes the other host the target.
	Push bool
	// Adopt lets a push with no record of the other host take a value there for lag, if Kedge's log shows that the ref has had it.
	Adopt bool
	// Only and Except select the refs that the source owns, as in a [wal.Mirror].
	Only, Except []string
	// SkipUnknownBans lets a cut-over go ahead though Other cannot tell all its bans.
	SkipUnknownBans bool
	// FirstSeen, unless nil, is shared by all the mirrors that one command makes of a repository, as it begins again in an outage.
	// Its consent then counts only for the repository that the first of them found.
	FirstSeen *Sighting
	// Silence, unless zero, replaces the time for which a host may at first leave a request unanswered.
	Silence time.Duration
	// These are as for an import.
	WorkDir    string
	SliceBytes int64
	Admit      []string
	Progress   func(string)
}

// A target is the side that a mirror writes to.
type target interface {
	// attempt runs a pass, with the cache locked.
	attempt(pass func() error) error

	// These only read.
	list(ctx context.Context, force bool) (map[string]git.ID, error)
	fetch(ctx context.Context, ids []git.ID, trunk git.ID) error
	defaultBranch() string
	hasExternalLFS() bool
	// whyNotForce is empty if --force counts for the repository that was listed.
	whyNotForce() string
	// foreign returns the refs of a plan whose present values may not be replaced without consent.
	foreign(ctx context.Context, p plan) ([]git.Ref, error)
	// wantsLFS returns those that it may lack.
	wantsLFS(ctx context.Context, needed pointers) ([]string, error)

	// withdraw takes away the access that the source has, or all if that is gone. It is the one change that a hold does not stop.
	withdraw(ctx context.Context, sourceIsGone bool) error
	// claim comes between the judgement and the first change. It may list both sides again, and returns the plan to carry out.
	claim(ctx context.Context, p plan, c consent) (plan, error)
	// sendLFS and send take their objects from the cache.
	sendLFS(ctx context.Context, objects pointers) error
	send(ctx context.Context, refs plan) error
	// setDefaultBranch comes before the deletions, and settle after them.
	setDefaultBranch(ctx context.Context) error
	settle(ctx context.Context) error
}

// A Mirror keeps some refs of a target equal to those of a source. Each pass makes a [plan], judges it, and only then carries it out.
// Each update names the value that it replaces, so no race overwrites anything.
type Mirror struct {
	MirrorOptions
	*memory
	owned    wal.Mirror
	from     *origin
	to       target
	cache    *mirrorCache
	sender   *importer
	watchdog *watchdog
	// ofMany says that a pattern chose the repository, and finishing that this is the cut-over.
	ofMany, finishing bool
	// bans is shared by the mirrors of one command.
	bans *sourceBans
	// pushed is empty unless the target is another host.
	pushed pushRecord

	// nextSurvey is zero while sender.target cannot be trusted.
	nextSurvey time.Time
	// These three are as in [Mirrored].
	leftAlone          map[string]string
	unequal            []string
	defaultBranchToSet string
	// caughtUp is when the last pass began that ended well.
	caughtUp time.Time
	done     Mirrored
	// firstSeen is that of the options, or else of the present pass or cut-over.
	firstSeen *Sighting
	// refusals counts the pushes that were refused in a row, and cacheChecked says that the cache was not their cause.
	refusals     int
	cacheChecked bool
}

// A memory is what one process has learnt of a mirror. A new process works it out again from the two sides.
type memory struct {
	// claimed says that the target has been found to be this mirror's, and targetID is its id then.
	claimed  bool
	targetID string
	// source is what the target's log has recorded. If that can record nothing, it is what this process last copied from.
	source api.MirrorSource
	// lacking is the LFS objects that could not be copied. It is nil until the whole history has been looked at.
	lacking pointers
	// refusedLFS has the reason for each that either side refused when it was last tried. A ref waits for those in awaitedLFS.
	refusedLFS map[string]string
	awaitedLFS pointers
	// waiting has, for each ref that is left alone, a time at which it did not yet differ.
	waiting map[string]time.Time
	// purged is how many bans the last whole purge of the target was for.
	purged int
}

// Mirror returns a mirror that has done nothing yet.
func (r *Remote) Mirror(o MirrorOptions) (*Mirror, error) {
	if o.Other != nil {
		o.URL = o.Other.gitURL(o.Repo)
	}
	other, err := parseLocation(o.URL)
	if err != nil {
		return nil, err
	}
	if strings.TrimSuffix(other.shown, ".git") == strings.TrimSuffix(r.gitURL(o.Repo), ".git") {
		return nil, errItself
	}
	owned, err := api.Mirror{Of: other.shown, State: wal.MirrorActive, Only: o.Only, Except: o.Except}.Check()
	if err != nil {
		return nil, err
	}
	m := &Mirror{MirrorOptions: o, memory: new(memory), firstSeen: new(Sighting), owned: *owned, cache: newMirrorCache(o, other.shown), caughtUp: time.Now()}
	made := m.caughtUp
	m.watchdog = &watchdog{first: o.Silence}
	m.bans = new(sourceBans)
	m.sender = &importer{remote: m.watchdog.guard(r), source: &m.cache.source}
	m.sender.ImportOptions = ImportOptions{Repo: o.Repo, WorkDir: o.WorkDir, SliceBytes: o.SliceBytes, Progress: func(line string) {
		if min(m.Behind(), time.Since(made)) > minSurveyGap && m.sender.done.Pushes+m.sender.done.LFSObjects > 1 {
			o.Progress(line)
		}
	}}
	from := o.Other
	if o.Push {
		from = r
		m.to = newOtherHost(m, other)
	} else if m.to, err = newKedgeTarget(m); err != nil {
		return nil, err
	}
	m.from = &origin{repo: o.Repo}
	if from == nil {
		m.from.gitRemote = m.newRemote("source", other)
		return m, nil
	}
	m.from.kedge = m.watchdog.guard(from)
	m.from.gitRemote, err = m.newKedgeRemote("source", from)
	return m, err
}

var errItself = errors.New("a repository cannot be a mirror of itself")

// Pass copies what has changed. Force is the consent to a plan that would be held back.
func (m *Mirror) Pass(ctx context.Context, force bool) (Mirrored, error) {
	return m.run(ctx, force, func(ctx context.Context) error {
		if !force && time.Now().Before(m.nextSurvey) {
			if err := m.follow(ctx); !errors.Is(err, errSurvey) {
				return err
			}
		}
		if err := m.survey(ctx, force); err != nil || !m.wasOvertaken() {
			return err
		}
		return m.survey(ctx, force)
	})
}

// wasOvertaken reports whether a ref was refused because it had moved, as when another process runs the same mirror.
// A default branch that has just moved also tells its aliases from its twins, and another Kedge's settings may have lifted a protection.
func (m *Mirror) wasOvertaken() bool {
	for _, reason := range m.leftAlone {
		if isMoved(reason) || (reason == mayBeAlias && m.done.Updated > 0) || (m.Other != nil && isProtected(reason)) {
			return true
		}
	}
	return false
}

func isMoved(refusal string) bool {
	return strings.Contains(refusal, wal.Moved.String()) || strings.HasSuffix(refusal, "stale info")
}

func isProtected(refusal string) bool {
	return strings.Contains(refusal, wal.ProtectedFromForce.String()) || strings.Contains(refusal, wal.ProtectedFromDelete.String())
}

// run repeats an attempt while it fails for a reason that may pass. A mirror that has been running reports a hold, and goes on.
func (m *Mirror) run(ctx context.Context, force bool, attempt func(context.Context) error) (Mirrored, error) {
	m.done = Mirrored{Repo: m.Repo}
	m.sender.done = Imported{}
	m.firstSeen = cmp.Or(m.FirstSeen, new(Sighting))
	began := time.Now()
	err := retry(ctx, m.Progress, func() int { return m.sender.done.Pushes + m.done.LFSObjects }, func(ctx context.Context) error {
		if k, toKedge := m.to.(*kedgeTarget); toKedge && force && m.firstSeen.repo == nil { // A cut-over may hold the cache.
			if err := k.describe(ctx); err != nil {
				return err
			}
		}
		return m.inCache(ctx, func(ctx context.Context) error {
			if m.Other != nil && !m.Push && !m.ofMany {
				hasMoved := func(ctx context.Context) (bool, error) {
					hasEnded, err := m.sender.remote.hasEndedMirror(ctx, m.Repo, force)
					return hasEnded && !force, err
				}
				if err := m.sender.remote.carrySuspension(ctx, m.from.kedge, m.Repo, hasMoved, m.Progress); err != nil {
					return err
				}
			}
			return attempt(ctx)
		})
	})
	if held, ok := errors.AsType[*hold](err); ok && m.claimed && !m.finishing {
		m.done.Held = held.Error()
		m.leftAlone = make(map[string]string)
		m.leaveAlone(held.refs, held.reason)
	} else if err != nil {
		return m.done, err
	}
	m.watchdog.relax()
	m.done.SentBytes = m.sender.done.SentBytes
	m.done.LagSeconds = m.Behind().Seconds()
	m.done.LeftAlone = maps.Clone(m.leftAlone)
	missing, refusals := m.explainLacking()
	m.done.Unequal = slices.Concat(m.unequal, refusals)
	m.done.LFSMissing = missing
	m.done.DefaultBranchToSet = m.defaultBranchToSet
	if m.done.Held == "" {
		m.done.LagSeconds = time.Since(m.noteWaiting()).Seconds()
		m.caughtUp = began
	}
	return m.done, nil
}

// inCache makes an attempt with the cache locked. If Git cannot read a cache that was there before, the next attempt has a new one.
func (m *Mirror) inCache(ctx context.Context, attempt func(context.Context) error) error {
	unlock, isNew, err := m.cache.open(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	if isNew {
		m.distrustTarget()
	}
	if err = m.to.attempt(func() error { return attempt(ctx) }); err != nil {
		m.distrustTarget()
	}
	switch {
	case ctx.Err() != nil:
	case err == nil && m.finishing, errors.Is(err, ErrMirrorEnded):
		_ = m.cache.remove() // It only takes room.
	case !isNew && m.cache.isDamaged(ctx, err):
		return errors.Join(fmt.Errorf("%w: the cache is damaged, and is made anew: %w", errInterrupted, err), m.cache.remove())
	}
	return err
}

// distrustTarget makes the next pass a survey.
func (m *Mirror) distrustTarget() { m.nextSurvey = time.Time{} }

var errSourceGone = errors.New("the source has been deleted, or its token no longer covers it")

// errSurvey says that one side is not as the mirror remembers it.
var errSurvey = errors.New("a survey is needed")

// follow copies the refs that the source has changed since the last pass. It leaves all that is unusual to a survey.
func (m *Mirror) follow(ctx context.Context) error {
	names, err := m.from.changes(ctx)
	if err != nil {
		return err
	}
	p := m.planFor(names)
	isOfOtherHash := func(ref git.Ref) bool { return !ref.ID.Fits(m.cache.hash) }
	switch {
	case len(m.from.damaged) > 0, slices.ContainsFunc(names, m.mayBeMended), slices.ContainsFunc(p, isOfOtherHash):
		return errSurvey
	case len(p) == 0:
		return nil
	}
	if err := m.from.fetchRefs(ctx, p, m.sender.target); err != nil {
		return err
	}
	if err := m.judge(ctx, p); err != nil {
		return errSurvey
	}
	wasLeftAlone := maps.Clone(m.leftAlone)
	for _, ref := range p {
		delete(m.leftAlone, ref.Name)
	}
	if err := m.copyLFS(ctx, p); err != nil {
		return err
	}
	if err := m.copyRefs(ctx, p); err != nil {
		return err
	}
	for name := range m.leftAlone {
		if wasLeftAlone[name] == "" {
			return errSurvey
		}
	}
	return nil
}

// mayBeMended reports whether a ref that was left alone, and that the source has changed, must be judged again.
func (m *Mirror) mayBeMended(name string) bool {
	return m.leftAlone[name] == changedAtTarget || (m.leftAlone[name] != "" && m.from.refs[name] == m.sender.target[name])
}

func (m *Mirror) survey(ctx context.Context, force bool) error {
	p, c, err := m.decide(ctx, force)
	if _, held := errors.AsType[*hold](err); held || errors.Is(err, errSourceGone) {
		return cmp.Or(m.to.withdraw(ctx, !held || isStranger(err)), err)
	} else if err != nil {
		return err
	}
	if p, err = m.to.claim(ctx, p, c); err != nil {
		return err
	}
	if err := m.surveyLFS(ctx, p); err != nil {
		return err
	}
	// A host may refuse to delete its default branch, so most deletions wait until that has changed.
	inTheWay := p.inTheWay()
	mayWait := func(ref git.Ref) bool { return ref.ID.IsZero() && !inTheWay(ref) }
	if err := m.copyRefs(ctx, p.without(mayWait)); err != nil {
		return err
	}
	if err := m.to.setDefaultBranch(ctx); err != nil {
		return err
	}
	if err := m.copyRefs(ctx, p.without(func(ref git.Ref) bool { return !mayWait(ref) })); err != nil {
		return err
	}
	return m.to.settle(ctx)
}

// decide makes the whole plan, and judges it. It changes neither side.
func (m *Mirror) decide(ctx context.Context, force bool) (p plan, c consent, err error) {
	// The target is listed first. Another mirror then cannot make it newer than the source seems to be.
	began := time.Now()
	if m.sender.target, err = m.to.list(ctx, force); err != nil {
		return nil, c, err
	}
	force = force && m.to.whyNotForce() == ""
	if err := m.from.list(ctx); isNotFound(err) {
		return nil, c, fmt.Errorf("%w: %w", errSourceGone, err)
	} else if err != nil {
		return nil, c, err
	}
	m.sender.chooseSliceRef()
	if err := m.matchFormats(ctx); isStranger(err) && force && m.mayMakeAnew() {
		return nil, consent{force: true, stranger: true}, nil // The claim decides again, once the target is gone.
	} else if err != nil {
		return nil, c, err
	}
	m.nextSurvey = time.Now().Add(max(minSurveyGap, time.Since(began)*surveyShare))
	m.cache.defaultBranch = m.from.head
	p = m.planAll()
	if err := m.from.fetchRefs(ctx, p, m.sender.target); err != nil {
		return nil, c, err
	}
	if err := m.sender.weighTarget(ctx); err != nil {
		return nil, c, err
	}
	m.leftAlone = make(map[string]string)
	m.unequal = nil
	if !force {
		foreign, err := m.to.foreign(ctx, p)
		if err != nil {
			return nil, c, err
		}
		m.leaveAlone(foreign, changedAtTarget)
	}
	err = m.judge(ctx, p.without(func(ref git.Ref) bool { return ref.ID.IsZero() && m.leftAlone[ref.Name] != "" }))
	if _, held := errors.AsType[*hold](err); held && force {
		return p, consent{force: true, stranger: isStranger(err)}, nil
	}
	return p.without(func(ref git.Ref) bool { return m.leftAlone[ref.Name] != "" }), consent{force: force}, err
}

// sourceNow returns what is to be recorded of a source that has been judged.
func (m *Mirror) sourceNow() api.MirrorSource {
	now := api.MirrorSource{ID: m.from.described.ID, LifetimeSeconds: m.from.described.LifetimeSeconds}
	if now.ID == "" {
		now.Position = m.from.described.Position
		if m.source.Position != 0 {
			now.Position = m.source.Position
		}
	}
	return now
}

func (m *Mirror) leaveAlone(refs []git.Ref, reason string) {
	for _, ref := range refs {
		m.leftAlone[ref.Name] = reason
	}
}

// copyRefs makes some changes, whose objects are in the cache.
func (m *Mirror) copyRefs(ctx context.Context, p plan) error {
	m.refusals = 0
	m.cacheChecked = false
	m.sender.wanted = p
	m.sender.left = len(p)
	inTheWay := p.inTheWay()
	for _, refs := range []plan{p.deletions().without(func(ref git.Ref) bool { return !inTheWay(ref) }), p} {
		if err := m.send(ctx, refs); err != nil {
			return err
		}
	}
	unsent := m.unsent(p)
	deleted := len(p.deletions()) - len(unsent.deletions())
	m.done.Deleted += deleted
	m.done.Updated += len(p) - len(unsent) - deleted
	err := m.sender.deleteOwnRefs(ctx)
	m.sender.parts = nil
	return ifOvertaken(err)
}

func (m *Mirror) unsent(p plan) plan {
	return p.without(func(ref git.Ref) bool { return m.sender.target[ref.Name] == ref.ID })
}

// send halves the refs of a refused push, so that one bad ref holds up no other.
func (m *Mirror) send(ctx context.Context, refs plan) error {
	refs = m.unsent(refs)
	err := m.checkLFSTaken(ctx, refs)
	if err == nil {
		err = m.to.send(ctx, refs)
	}
	if len(m.unsent(refs)) < len(refs) {
		m.refusals = 0
	}
	if !errors.Is(err, errRefused) || isTransient(err) {
		return err
	}
	if !m.cacheChecked && m.cache.isDamaged(ctx, err) { // Git sends a cached object without checking it.
		return fmt.Errorf("%w: %s", errUnreadable, err.Error())
	}
	m.cacheChecked = true
	m.refusals++
	refs = m.unsent(refs)
	if len(refs) <= 1 || m.refusals >= maxRefusedPushes {
		reason := err.Error()
		if isProtected(reason) && !m.Push {
			reason += "; to copy that change, lift the protection here with kedge repo set for one pass"
		}
		m.leaveAlone(refs, reason)
		return nil
	}
	// Otherwise every pass would end its search among the same refs.
	halves, first := [2]plan{refs[:len(refs)/2], refs[len(refs)/2:]}, rand.IntN(2)
	if err := m.send(ctx, halves[first]); err != nil {
		return err
	}
	return m.send(ctx, halves[1-first])
}

func (r *Remote) gitURL(repo wal.Repo) string {
	return strings.TrimSuffix(r.Server, "/") + "/" + string(repo) + ".git"
}
