package push

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/ingest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
)

const (
	// maxTableBytes bounds the temporary files of a restore's ref tables.
	maxTableBytes = 8 << 30
	// A restore waits backoffStep for each attempt that has failed. Even a stale attempt makes
	// a deletion stale, and the other way round, so one of the two has to give way.
	backoffStep = 50 * time.Millisecond
	// A restore looks for its client's consent every consentGap, and is refused after consentTimeout.
	consentGap     = 40 * time.Millisecond
	consentTimeout = time.Minute
)

var errRestoreMemory = errors.New("the restore changes too many refs for this server's --memory, where 2GiB takes any")

var errRivalRestore = &Refusal{
	Update: AllUpdates, Verdict: wal.Verdict{Code: wal.Outdated},
	Reason: "another restore has been tried since this one began, or this one was sent twice",
}

// A RestoreRequest asks for a repository to have exactly the refs of a backup.
type RestoreRequest struct {
	Actor, Agent string
	// Since, unless zero, is the position at which the restore was asked for. Otherwise it is the
	// one at which the call begins. Any deletion or other restore after it refuses this one, which
	// could otherwise wake on a paused server and undo whatever followed its own repeat.
	Since wal.Position
	// Exclusive has any change after Since refuse the restore, so that it undoes nothing that its client has not seen.
	Exclusive bool
	// Ticket, unless empty, has the restore wait for its client's [wal.Consent], and undo nothing after that.
	Ticket string
	// Again is the position of the last restore, if its backup is meant to be restored a second time. See [RestoredBefore].
	Again wal.Position
	// Bundle is a Git bundle whose refs are sorted by name. Its pack may leave out
	// what the repository has.
	Bundle io.Reader
	// DefaultBranch is a full ref name, or empty to leave the default branch as it is.
	DefaultBranch string
	// Options may waive checks on the objects, as a push's do.
	Options []string
	Limits  ingest.Limits
}

// Restore checks a backup as a push is checked, stores it, logs a [wal.Restore], and
// returns that entry's position. Its errors are those of [Do].
func Restore(ctx context.Context, c Target, request RestoreRequest) (position wal.Position, err error) {
	r := &restorer{RestoreRequest: request, target: c, space: scratch.NewSpaceFor(ctx, c.TempDir, maxTableBytes)}
	defer r.close()
	if err := r.receive(ctx); err != nil {
		c.Repair(err)
		return 0, explain(err)
	}
	err = c.WithSnapshot(ctx, c.Confirm, nil, func(s *replica.Snapshot) error {
		verdict, err := r.attempt(ctx, s)
		position = verdict.Position
		if err != nil || verdict.Code == wal.Accepted {
			return err
		}
		if verdict.Code != wal.Stale {
			r.ancestors = nil // A ref or a protection has changed. The next plan says which.
		}
		if verdict.Code != wal.Void {
			r.attempts = append(r.attempts, position)
		}
		if !clock.Sleep(ctx, time.Duration(len(r.attempts))*backoffStep) {
			return ctx.Err()
		}
		return replica.ErrOvertaken
	})
	return position, explain(err)
}

// A restorer is one restore in progress.
type restorer struct {
	RestoreRequest
	target Target
	space  *scratch.Space
	// result has been checked against checked, of which only the facts may be used.
	result  *ingest.Result
	checked *wal.State
	// limits are those under which it was read.
	limits ingest.Limits
	// wanted is the backup's refs, and refs their table.
	wanted   *refs.Map
	refCount int64
	hash     git.Hash
	// backup is the digest of those refs.
	backup string
	// submodules is as in the entry.
	submodules *wal.Submodules
	// Ancestors is nil until there is a plan, and pack while the backup brings no new object.
	refs, ancestors, pack *upload
	// intended is the keys for which an intent may have been logged.
	intended []string
	// attempts is the positions of the restore's own entries, and left is the Sent of the last.
	attempts []wal.Position
	left     wal.Position
}

// An upload is a file of a restore. Its link is zero until it is in the bucket.
type upload struct {
	kind    wal.Kind
	content *scratch.Spool
	link    bucket.Link
}

func (r *restorer) close() {
	r.target.Withdraw(r.intended)
	if r.result != nil {
		r.result.Close()
	}
	r.space.Close()
}

// receive reads and checks the bundle.
func (r *restorer) receive(ctx context.Context) error {
	admitted, err := Request{Options: r.Options, MayWaiveChecks: true}.admission()
	if err != nil {
		return err
	}
	s, err := r.target.Confirm(ctx)
	if err != nil {
		return err
	}
	defer s.Release()
	r.checked = s.State
	r.Since = min(cmp.Or(r.Since, s.Position), s.Position)
	if err := r.checkWanted(s.State); err != nil {
		return err
	}
	r.limits = effectiveLimits(r.Limits, s.Settings)
	bundle := bufio.NewReaderSize(r.Bundle, 64<<10)
	if r.hash, err = ReadBundleHash(bundle); err != nil {
		return err
	}
	if err := CheckHash(s.State, r.target.Format(), r.hash); err != nil {
		return err
	}
	_, listed, err := r.writeTable(cost.Each(ctx, bundleRefs(bundle, r.hash)))
	if err != nil {
		return err
	}
	if r.backup, err = digestOf(ctx, listed); err != nil {
		return err
	}
	if err := r.checkIsNoRepeat(s.State, listed); err != nil {
		return err
	}
	tips, err := sortedValues(ctx, listed)
	if err != nil {
		return err
	}
	r.refCount = int64(len(tips))
	tips = slices.Compact(tips)
	if len(tips) == 0 {
		return refuse(AllUpdates, "the bundle has no refs, so it would delete them all")
	}
	r.result, err = ingest.Receive(ctx, bundle, ingest.Options{
		Hash: r.hash, Live: s.Live(ctx), Copyable: s.Copyable(ctx), Tips: tips,
		TempDir: r.target.TempDir, Limits: r.limits, Admitted: admitted,
	})
	if err != nil {
		return err
	}
	r.notePack()
	r.refs, r.wanted, err = r.writeTable(peeled(ctx, withPack(s.Objects(ctx), r.result), listed))
	if err != nil {
		return err
	}
	r.describeSubmodules(ctx, s)
	by := Addition{Actor: r.Actor, Administers: true}
	return by.confirmReceivedLFS(ctx, r.target, s, r.Since, r.result)
}

// checkWanted refuses the restore for what has happened since it was asked for.
func (r *restorer) checkWanted(s *wal.State) error {
	switch {
	case s.Log.Deleted > r.Since:
		return ErrDeleted
	case s.Life != wal.Alive:
		return refusalOf(wal.Verdict{Code: wal.NoRepository})
	case s.Restores.Last > r.Since && !slices.Contains(r.attempts, s.Restores.Last):
		return errRivalRestore
	case r.Exclusive && s.Changed > r.Since, r.left > 0 && s.Overtakes(r.left, false):
		return overtaken(s)
	}
	return nil
}

func overtaken(s *wal.State) *Refusal {
	return &Refusal{
		Update: AllUpdates, Verdict: wal.Verdict{Code: wal.Moved, Position: s.Position},
		Reason: "the repository has changed since the restore was sent, and it would undo that",
	}
}

func (r *restorer) notePack() {
	r.pack = nil
	if r.result.File != nil {
		r.pack = &upload{kind: wal.KindPack, content: r.result.Stored()}
	}
}

// writeTable returns a table of sorted refs, to upload and to read.
func (r *restorer) writeTable(sorted iter.Seq2[git.Ref, error]) (*upload, *refs.Map, error) {
	content := r.space.Spool()
	if err := refs.WriteTable(content, sorted); err != nil {
		return nil, nil, err
	}
	data, err := content.Finish()
	if err != nil {
		return nil, nil, err
	}
	table, err := refs.OpenCheckedTable(data, content.Checker())
	return &upload{kind: wal.KindTable, content: content}, refs.NewMap(table), err
}

func sortedValues(ctx context.Context, m *refs.Map) (values []git.ID, _ error) {
	for ref, err := range cost.Each(ctx, m.Scan("", "")) {
		if err != nil {
			return nil, err
		}
		values = append(values, ref.ID)
	}
	slices.SortFunc(values, git.ID.Compare)
	return values, nil
}

// peeled yields refs with their peeled values.
func peeled(ctx context.Context, objects *pack.Set, m *refs.Map) iter.Seq2[git.Ref, error] {
	return func(yield func(git.Ref, error) bool) {
		for ref, err := range m.Scan("", "") {
			if err = cmp.Or(err, cost.Check(ctx)); err == nil {
				ref.Peeled, err = peel(objects, AllUpdates, ref.Name, ref.ID)
			}
			if !yield(ref.Ref, err) {
				return
			}
		}
	}
}

// catchUp does whatever s leaves to be done before the entry can be proposed.
func (r *restorer) catchUp(ctx context.Context, s *replica.Snapshot) (err error) {
	if err := cmp.Or(r.checkWanted(s.State), CheckHash(s.State, r.target.Format(), r.hash), r.checkIsNoRepeat(s.State, r.wanted)); err != nil {
		return err
	}
	if effectiveLimits(r.Limits, s.Settings) != r.limits {
		return errLimitsChanged
	}
	if s.Generation != r.checked.Generation || !s.Continues(r.checked) {
		changed, err := r.result.Check(ctx, s.Live(ctx), s.Copyable(ctx))
		if err != nil {
			return err
		}
		if changed {
			r.notePack()
		}
	}
	r.checked = s.State
	if err := checkBans(s.State, r.result); err != nil {
		return err
	}
	if r.ancestors == nil {
		if r.ancestors, _, err = r.writeTable(r.plan(ctx, s)); err != nil {
			r.ancestors = nil
			return err
		}
	}
	for _, u := range []*upload{r.refs, r.ancestors, r.pack} {
		if err := r.store(ctx, s.State, u); err != nil {
			return err
		}
	}
	return nil
}

// attempt catches up with s, and proposes the entry.
func (r *restorer) attempt(ctx context.Context, s *replica.Snapshot) (wal.Verdict, error) {
	if err := r.catchUp(ctx, s); err != nil {
		return wal.Verdict{}, err
	}
	if r.Ticket != "" {
		consented, err := r.awaitConsent(ctx, s.State)
		if err != nil {
			return wal.Verdict{}, err
		}
		defer consented.Release()
		// Collections go on during that wait, and each would make the entry stale.
		s = consented
		if err := r.catchUp(ctx, s); err != nil {
			return wal.Verdict{}, err
		}
	}
	restore := &wal.Restore{
		Refs: r.refs.link, RefCount: r.refCount, Ancestors: r.ancestors.link, DefaultBranch: r.DefaultBranch, Options: r.Options,
		Submodules: r.submodules, Hash: r.hash,
	}
	if r.target.Format() >= wal.Format10 {
		restore.Backup = r.backup
	}
	e := wal.Entry{Restore: restore}
	for _, u := range []*upload{r.refs, r.ancestors, r.pack} {
		if u != nil {
			e.Own = append(e.Own, wal.OwnFile{Link: u.link, Content: u.content})
		}
	}
	if r.pack != nil {
		restore.Packs = []*wal.Pack{{Link: r.pack.link}}
		if err := e.AttachTail(restore.Packs[0], r.result.File, r.pack.content); err != nil {
			return wal.Verdict{}, err
		}
	}
	if r.Ticket != "" {
		restore.Exclusive = true
		restore.Sent = s.Restores.Waiting.Seen
		return r.propose(ctx, s.State, e)
	}
	// The work above may have taken longer than an entry may.
	now, err := r.target.Recent(ctx)
	if err != nil {
		return wal.Verdict{}, err
	}
	r.left = now.Position
	now.Release()
	restore.Sent, restore.Exclusive = r.left, r.Exclusive
	if r.Exclusive {
		restore.Sent = r.Since
	}
	return r.propose(ctx, s.State, e)
}

// awaitConsent returns a snapshot whose every change the client lets the restore undo.
func (r *restorer) awaitConsent(ctx context.Context, base *wal.State) (*replica.Snapshot, error) {
	if err := r.prepare(ctx, base, wal.Entry{Ask: &wal.Ask{Ticket: r.Ticket}}); err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(consentTimeout); ; {
		now, err := r.target.Confirm(ctx)
		if err != nil || now.HasConsent(r.Ticket) {
			return now, err
		}
		s := now.State
		now.Release()
		switch err := r.checkWanted(s); {
		case err != nil:
			return nil, err
		case s.Restores.Waiting.Ticket != r.Ticket:
			return nil, errRivalRestore
		case !s.NeedsConsent(r.Ticket) || time.Now().After(deadline):
			refusal := overtaken(s)
			refusal.Reason = "the restore's client did not consent in time to undoing the latest changes"
			return nil, refusal
		}
		cost.Of(ctx).Pause()
		if !clock.Sleep(ctx, consentGap) {
			return nil, ctx.Err()
		}
	}
}

// plan yields the present value of each ref that the restore moves forward. It
// fails, and names the ref, if a protection forbids one of the changes.
func (r *restorer) plan(ctx context.Context, s *replica.Snapshot) iter.Seq2[git.Ref, error] {
	objects, guard := withPack(s.Objects(ctx), r.result), s.GuardOfRestore(r.Actor)
	return func(yield func(git.Ref, error) bool) {
		var memoryBytes int64
		for u, err := range wal.Differences(s.Refs, r.wanted, r.target.Format()) {
			memoryBytes += u.RestoredBytes()
			if err == nil && memoryBytes > s.MaxRestoreBytes() {
				err = errRestoreMemory
			}
			if errors.Is(err, wal.ErrTooManyChanges) || errors.Is(err, errRestoreMemory) {
				err = &Refusal{
					Update: AllUpdates, Verdict: wal.Verdict{Code: wal.Full},
					Reason: err.Error() + "; first bring most of the refs with kedge import --force, or delete some",
				}
			}
			if err = cmp.Or(err, cost.Check(ctx)); err == nil && !u.New.IsZero() {
				u.Forced, err = isForced(objects, u)
			}
			code, errGuard := guard.Judge(u, s.Refs, r.wanted)
			if err = cmp.Or(err, errGuard); err == nil && code != wal.Accepted {
				err = &Refusal{Update: AllUpdates, Reason: fmt.Sprintf("%s: %v", u.Name, code), Verdict: wal.Verdict{Code: code}}
			}
			forward := !u.Forced && !u.Old.IsZero() && !u.New.IsZero()
			if (forward || err != nil) && !yield(git.Ref{Name: u.Name, ID: u.Old}, err) {
				return
			}
		}
	}
}

// store uploads a file under an intent, unless u is nil or s still protects an earlier upload.
func (r *restorer) store(ctx context.Context, s *wal.State, u *upload) error {
	if u == nil || (s.Log.Intends(u.link.Key) && !r.target.Lacks(ctx, u.link.Key)) {
		return nil
	}
	key := s.Repo.NewKey(s.Generation, u.kind)
	r.intended = append(r.intended, key)
	if err := r.prepare(ctx, s, wal.Entry{Intend: &wal.Intend{Key: key}}); err != nil {
		return err
	}
	link, err := wal.LinkOf(key, u.content, u.content.Len())
	if err != nil {
		return err
	}
	if err := r.target.Upload(ctx, propose.Upload{Base: s, Link: link, Content: u.content}); err != nil {
		return err
	}
	u.link = link
	return nil
}

// prepare logs an entry that comes before the restore's own.
func (r *restorer) prepare(ctx context.Context, s *wal.State, e wal.Entry) error {
	switch verdict, err := r.propose(ctx, s, e); {
	case errors.Is(err, replica.ErrUnknown):
		return replica.ErrUnconfirmed // Only this entry's outcome is unknown.
	case err != nil:
		return err
	case verdict.Code != wal.Accepted:
		return replica.ErrOvertaken
	}
	return nil
}

func (r *restorer) propose(ctx context.Context, s *wal.State, e wal.Entry) (wal.Verdict, error) {
	e.Actor, e.Agent = r.Actor, r.Agent
	e.Since = s.Position
	return r.target.Submit(ctx, propose.Submission{Base: s, Entry: e})
}
