package sim

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
)

// A referee follows the log from inside the store.
//
// It takes verdicts from [wal.State.Apply], but does not trust them: it keeps
// the refs in a plain map, and holds each verdict against that.
type referee struct {
	w *world

	mu    sync.Mutex
	index *wal.Index
	// now is the latest of moments, which has each position that an index has had.
	now     *moment
	moments map[wal.Position]*moment
	// stored is the keys in the bucket, and named those that a cold start needs.
	stored, named map[string]bool
	// written is the keys that have ever been stored, and judging that of the record whose entries are being applied.
	written  map[string]bool
	judging  string
	manifest *wal.Manifest
	logged   map[wal.EntryID]bool
	// attempts holds every push, by the name that it carries as its option.
	attempts map[string]*attempt
	// leaning has those that may be under way, and whose leansOn has been retained all the while.
	leaning []*attempt
	// accepted and rejected hold the commits that pushes have brought.
	accepted, rejected []*change
	heldUntil          heldUntil
	// drafted is the position from which each of an administrator's entries was made.
	drafted map[string]wal.Position
	// putBackAt is when the bucket was restored, if it was.
	putBackAt time.Duration
	// removed is the files that the restore took away.
	removed map[string][]byte
	// drop is nil but during the push that it strikes.
	drop *drop
	// isHeld says that a hold stands in the index's place, and wasResumed that the operator has ended one.
	isHeld, wasResumed bool
	// wasEmptied says that a backup with no log was put back.
	wasEmptied bool
	recoveries
}

// heldUntil is the last position at which a ref pointed at a commit.
type heldUntil map[git.ID]wal.Position

// A refChange is when a ref last changed.
type refChange struct {
	position wal.Position
	time     time.Duration
}

// A moment is the repository after a swap.
type moment struct {
	state   *wal.State
	refs    map[string]git.ID
	changes map[string]refChange
	// deleted is the position at which the repository was last deleted.
	deleted wal.Position
	// past is the events with which the name's last undelete began.
	past []wal.Event
	// ended is when the next position replaced it, if one has.
	ended time.Duration
}

// events returns those that the repository has retained.
func (m *moment) events() []wal.Event {
	events := slices.DeleteFunc(slices.Clone(m.state.Events()), func(e wal.Event) bool { return e.Position < m.state.Born })
	if m.state.Log.Forked == m.state.Born {
		events = slices.Concat(m.past, events)
	}
	return slices.DeleteFunc(events, func(e wal.Event) bool { return e.Position <= m.state.Expired })
}

func newReferee(w *world) *referee {
	empty := &moment{state: wal.NewState(repo), refs: map[string]git.ID{}, changes: map[string]refChange{}}
	return &referee{
		w: w, index: new(wal.Index), now: empty, moments: map[wal.Position]*moment{0: empty},
		stored: map[string]bool{}, written: map[string]bool{}, manifest: new(wal.Manifest), logged: map[wal.EntryID]bool{},
		attempts: map[string]*attempt{}, heldUntil: heldUntil{}, drafted: map[string]wal.Position{},
		recoveries: recoveries{
			restores: map[string]*restoreAttempt{}, deletedRepos: map[wal.Position]*deletedRepo{}, restoreTables: map[wal.Position][]bucket.Link{},
		},
	}
}

func (r *referee) present() *moment {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.now
}

func (r *referee) checkpoint() wal.Position {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.index.Checkpoint.Position
}

// watch lets a call that was sent at some time take effect, and checks what it did.
func (r *referee) watch(call buckettest.Call, sent time.Duration, apply func() error) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if call.Op == buckettest.Delete && r.crossesRestoreLocked(sent) {
		return nil
	}
	if err := apply(); err != nil {
		return err
	}
	switch call.Op {
	case buckettest.Put:
		r.stored[call.Key] = true
		r.written[call.Key] = true
		if r.index.Carries(repo, call.Key) { // Anyone may write such a record, but only with the same bytes.
			i := slices.IndexFunc(r.index.Tail, func(record wal.RecordRef) bool { return record.Link(repo).Key == call.Key })
			must(r.fetch(context.Background(), r.index.Tail[i].Link(repo)))
		}
	case buckettest.Delete:
		if r.named[call.Key] {
			r.w.violation("%s was deleted while the log names it", call.Key)
		}
		delete(r.stored, call.Key)
		delete(r.removed, call.Key)
		r.w.count("deletion", 1)
	case buckettest.Swap:
		if call.Key == repo.IndexKey() {
			r.swappedLocked()
		}
	}
	if call.Op == buckettest.Put || call.Op == buckettest.Swap {
		r.dropLocked(call.Key)
	}
	return nil
}

func (r *referee) fetch(ctx context.Context, link bucket.Link) ([]byte, error) {
	data, err := bucket.Read(ctx, r.w.bucket, link)
	if err != nil && r.drop != nil && r.drop.key == link.Key {
		return r.drop.data[link.Offset:][:link.Size], nil // The next swap can land before its writer has stored it again.
	}
	if err != nil && r.repairLocked(link.Key) {
		return r.fetch(ctx, link)
	}
	if err != nil {
		r.w.violation("the log names what the bucket lacks: %v", err)
	}
	return data, nil
}

func (r *referee) swappedLocked() {
	ctx := context.Background()
	data, _, _ := r.w.bucket.Get(ctx, repo.IndexKey(), bucket.Absent)
	if hold, isHeld := wal.DecodeHeldIndex(data); isHeld {
		r.heldLocked(hold)
		return
	}
	index := must(wal.DecodeIndex(data))
	swaps := r.index.Swaps + 1
	if r.isHeld {
		r.isHeld, r.wasResumed, swaps = false, true, uint64(index.Position)
	}
	carried, _ := index.Carried()
	if index.Abridged || len(data)-len(carried.Carried) >= wal.MaxIndexBytes || len(data) >= 512<<10 || index.Swaps != swaps {
		r.w.violation("index %d of %d bytes follows index %d", index.Swaps, len(data), r.index.Swaps)
	}
	if index.Checkpoint.Position > index.Stored() {
		r.w.violation("the checkpoint at %d passes a carried record", index.Checkpoint.Position)
	}
	for _, last := range r.index.Tail {
		if last.Carried != nil && !index.Carries(repo, last.Link(repo).Key) {
			must(r.fetch(ctx, last.Link(repo))) // The index has let go of its bytes, so the bucket must have the same.
		}
	}
	records, _, err := index.RecordsAfter(ctx, r.index.Fingerprint(), r.fetch)
	if err != nil {
		r.w.violation("the index does not extend the last: %v", err)
	}
	if len(records) > 0 {
		r.leaning = slices.DeleteFunc(r.leaning, func(a *attempt) bool {
			a.baseLapsed = !a.ended && !r.retainsLocked(a.leansOn)
			return a.ended || a.baseLapsed
		})
		last := r.now
		last.ended, r.now = r.w.now(), &moment{
			state: last.state.Clone(), refs: maps.Clone(last.refs), changes: maps.Clone(last.changes), deleted: last.deleted, past: last.past,
		}
		r.moments[index.Position] = r.now
	}
	for _, record := range records {
		if record.Carried != nil && !r.stored[record.Link(repo).Key] {
			r.w.count("swap before its record", 1)
		}
		if record.Generation < r.index.Generation {
			r.w.violation("index %d links a record of a closed generation, which a sweep may delete while the log names it", index.Swaps)
		}
		r.judging = record.Link(repo).Key
		for _, e := range must(record.Read(ctx, repo, r.fetch)) {
			r.judgeLocked(e)
		}
		r.now.state.EndRecord(record)
	}
	if at := r.now.state.Position; at != index.Position {
		r.w.violation("the entries lead to position %d, and the index says %d", at, index.Position)
	}
	if index.Checkpoint.Position != r.index.Checkpoint.Position {
		r.manifest = must(index.Checkpoint.Manifest(ctx, r.fetch))
		r.w.count("checkpoint", 1)
	}
	if index.Older.Key != r.index.Older.Key {
		r.w.count("spill", 1)
	}
	r.index = index
	r.checkNamesLocked(ctx)
}

// checkNamesLocked works out what the index leads to, all of which must be stored.
func (r *referee) checkNamesLocked(ctx context.Context) {
	records, links, err := r.index.RecordsAfter(ctx, r.index.Checkpoint.Fingerprint(), r.fetch)
	if err != nil {
		r.w.violation("the index does not lead back to its checkpoint: %v", err)
	}
	links = append(append(links, r.manifest.Tables...), r.index.Checkpoint.Link, r.manifest.Memory)
	for _, record := range records {
		links = append(links, record.Link(repo))
	}
	for _, segment := range r.manifest.History {
		links = append(links, segment.Link)
	}
	for _, p := range r.now.state.Packs {
		links = append(links, p.Link)
	}
	links = append(links, r.recoveryLinksLocked()...)
	links = append(links, r.derivedLinksLocked()...)
	r.named = make(map[string]bool, len(links))
	for _, link := range links {
		r.named[link.Key] = true
		if !link.IsZero() && !r.stored[link.Key] && !r.index.Carries(repo, link.Key) && !r.repairLocked(link.Key) {
			r.w.violation("the log names what the bucket lacks: %s", link.Key)
		}
	}
}

// judgeLocked applies one entry.
func (r *referee) judgeLocked(e *wal.Entry) {
	s := r.now.state
	wasCollecting := s.Collecting()
	before := s.Facts
	if e.Restore != nil {
		r.lendTablesLocked(e.Restore)
	}
	verdict := must(s.Apply(e))
	if verdict.Position != s.Position {
		if e.Revoke == nil {
			r.w.count("entry logged twice or void", 1)
		}
		return
	}
	r.w.logf("position %d by %s: %v %s", s.Position, e.Actor, verdict.Code, describe(e))
	r.checkDefaultBranchLocked(before, e)
	switch at, drafted := r.drafted[e.Actor]; {
	case drafted && verdict.Code == wal.Accepted && (r.now.deleted > at || (e.Create == nil && before.Born > at)):
		r.w.violation("%s, drafted at %d, acts on a later repository", e.Actor, at)
	case drafted && r.now.deleted > at:
		r.w.count("entry for an earlier repository", 1)
	case e.Push == nil:
	case e.Push.Revision == 0:
		r.judgePushLocked(e, verdict)
	case verdict.Code == wal.Accepted:
		r.judgeExpiryLocked(e)
	}
	if verdict.Code == wal.Accepted {
		r.judgeRecoveryLocked(e)
	}
	switch {
	case verdict.Code != wal.Accepted:
	case e.Delete != nil:
		clear(r.now.refs)
		r.now.deleted = s.Position
		r.w.count("deleted repository", 1)
	case e.Refuse != nil && r.w.hasCopies():
		r.judgeRefusalLocked(e)
	case e.Purge != nil:
		r.w.count("purge", 1)
	case e.Condemn != nil:
		r.checkRetentionLocked()
	case wasCollecting && !s.Collecting() && e.Repack != nil:
		r.w.count("drop", 1)
		r.w.count("rescue", len(e.Repack.Outputs))
	}
}

func (r *referee) judgePushLocked(e *wal.Entry, verdict wal.Verdict) {
	a, refs := r.attempts[e.Push.Options[0]], r.now.refs
	r.w.count("verdict: "+verdict.Code.String(), 1)
	if e.Appendix != nil {
		must(r.fetch(context.Background(), e.Push.Pack.Link))
		r.w.count(fmt.Sprint("pack in an appendix, accepted: ", verdict.Code == wal.Accepted), 1)
	}
	switch verdict.Code {
	case wal.Moved:
		if u := a.updates[verdict.Update]; refs[u.Name] == u.Old {
			r.w.violation("push %s was refused though %s had its old value", a.name, u.Name)
		}
		a.refusedAt = verdict.Position
	case wal.DeletesDefault:
		u := a.updates[verdict.Update]
		if u.Name != r.now.state.DefaultBranch || !u.New.IsZero() || e.Push.Rights == wal.MayChangeDefault {
			r.w.violation("push %s was refused though it may change %s", a.name, u.Name)
		}
		a.refusedAt = verdict.Position
	case wal.Clash:
		a.refusedAt = verdict.Position
	case wal.Accepted:
		if a.acceptedAt != 0 || a.refusedAt != 0 {
			r.w.violation("push %s was applied at %d, after its verdict at %d", a.name, verdict.Position, a.acceptedAt+a.refusedAt)
		}
		if a.denied {
			r.w.violation("push %s was applied after its client was told that it had failed", a.name)
		}
		r.checkNotLateLocked(a)
		a.acceptedAt = verdict.Position
		a.record = r.judging
		r.updateLocked(a)
	}
}

func (r *referee) updateLocked(a *attempt) {
	refs := r.now.refs
	for _, u := range a.updates {
		if refs[u.Name] != u.Old {
			r.w.violation("push %s was applied though %s did not have its old value", a.name, u.Name)
		}
		if u.Old != u.New {
			r.now.changes[u.Name] = refChange{a.acceptedAt, r.w.now()}
		}
		refs[u.Name], r.heldUntil[u.Old] = u.New, a.acceptedAt-1
		if u.New.IsZero() {
			delete(refs, u.Name)
		}
	}
	if !refs[parentBranch].IsZero() && !refs[childBranch].IsZero() {
		r.w.violation("push %s left both %s and %s", a.name, parentBranch, childBranch)
	}
	if a.brings != nil {
		r.accepted = append(r.accepted, a.brings)
	}
}

// checkRetentionLocked fails if a position has expired that was current too recently.
func (r *referee) checkRetentionLocked() {
	for position, m := range r.moments {
		if r.now.state.Born <= position && position < r.now.state.Expired && r.w.now()-m.ended < r.w.retain {
			r.w.violation("position %d has expired, only %v after it was current", position, r.w.now()-m.ended)
		}
	}
}

// retainsLocked reports whether a commit has been a ref's value at a retained position.
func (r *referee) retainsLocked(id git.ID) bool {
	for _, value := range r.now.refs {
		if value == id {
			return true
		}
	}
	s, until := r.now.state, r.heldUntil[id]
	isOwn := until >= s.Born || slices.ContainsFunc(r.now.past, func(e wal.Event) bool { return e.Position == until+1 })
	return s.Life == wal.Alive && until > history.Oldest(s) && isOwn
}

func describe(e *wal.Entry) string {
	switch {
	case e.Push != nil:
		return "push " + e.Push.Options[0]
	case e.Repack != nil && e.Repack.Stage:
		return "stage"
	case e.Repack != nil:
		return "repack"
	case e.Condemn != nil && len(e.Condemn.Packs) > 0:
		return "condemn"
	case e.Condemn != nil:
		return "close"
	case e.Delete != nil:
		return "delete"
	case e.Restore != nil:
		return "restore"
	case e.Fork != nil:
		return "undelete"
	case e.Derive != nil:
		return "derive"
	case e.Purge != nil:
		return "purge"
	}
	return ""
}
