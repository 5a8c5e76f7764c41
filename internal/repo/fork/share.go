package fork

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

const (
	// The servers divide into pinShards groups, each with pins of its own, so that no key is read for every fork of a template.
	pinShards = 8
	// maxTwins bounds the pins of one digest that are tried before another is made.
	maxTwins = 4
	// A parent that is forked again within openWithin, and has changed, gets a pin on its open generation.
	openWithin = time.Minute
	// readsAtOnce bounds the pins or files that are read side by side.
	readsAtOnce = 32
)

// A lineup is the forks of one parent that share pins. Those of its own owner have others,
// since their files count against that owner's limit, and those of strangers do not.
type lineup struct {
	parent    wal.Repo
	sameOwner bool
}

func lineupOf(parent, fork wal.Repo) lineup {
	return lineup{parent, path.Dir(string(parent)) == path.Dir(string(fork))}
}

// A lastPin is the one that a lineup has last joined on this server. It lasts as long as the parent's replica.
type lastPin struct {
	// loosePacks counts those that the lineup's forks have begun with.
	loosePacks atomic.Int64
	// turn guards the rest. It is held while a pin is found or made, so that those who come meanwhile share it.
	turn   *bucket.Line
	pin    pin
	joined time.Time
	// durable is the last carried record that a fork has found in the bucket.
	durable atomic.Pointer[string]
}

func (s *Service) lastPinOf(parent *jobs.Job, fork wal.Repo) *lastPin {
	l := lineupOf(parent.Repo, fork)
	stored, known := s.lastPins.LoadOrStore(l, &lastPin{turn: bucket.NewLine()})
	if !known {
		context.AfterFunc(parent.Replica.Context(), func() { s.lastPins.Delete(l) })
	}
	return stored.(*lastPin)
}

// withLastPin lends fn the lineup's last pin.
func (s *Service) withLastPin(ctx context.Context, parent *jobs.Job, fork wal.Repo, fn func(*lastPin) error) error {
	last := s.lastPinOf(parent, fork)
	return last.turn.Do(ctx, func() error { return fn(last) })
}

// A pinner gives one attempt at a fork a membership in a pin on files of one owner.
type pinner struct {
	*Service
	owner *jobs.Job
	fork  wal.Holder
	// source, unless nil, is the owner's snapshot that the files were taken from.
	source *replica.Snapshot
	// heldFor is the repository whose holds show that files are safe.
	heldFor wal.Repo
	// blanket, unless nil, outlasts the attempt. It needs a source.
	blanket *blanket
}

// pin returns errOvertaken if some file may no longer be safe.
func (p pinner) pin(ctx context.Context, want wal.FileSet) (m wal.Membership, err error) {
	var (
		chosen  pin
		created bool
	)
	err = p.withLastPin(ctx, p.owner, p.fork.Repo, func(last *lastPin) (err error) {
		if len(want.Without(last.pin.vouched()).Keys) > 0 || (p.source == nil && last.pin.Files.Generation != "") {
			isChanging := p.source != nil && p.source.Life == wal.Alive && time.Since(last.joined) < openWithin
			if last.pin, created, err = p.findOrCreate(ctx, want, isChanging); err != nil {
				last.pin = pin{}
				return err
			}
		}
		chosen, last.joined = last.pin, time.Now()
		return nil
	})
	if err != nil {
		return m, err
	}
	m = wal.Membership{Pin: chosen.name, Fork: p.fork}
	if !created {
		if err := p.enrol(ctx, m); err != nil {
			return m, err
		}
	}
	var check errgroup.Group
	if unlisted := want.Without(wal.FileSet{Keys: chosen.Files.Keys, LFSBefore: math.MaxUint64}); len(unlisted.Keys) > 0 {
		check.Go(func() error { return p.checkSource(ctx) })
		check.Go(func() error { return p.checkCarried(ctx, unlisted) })
	}
	kept, err := p.relyOn(ctx, m.Pin)
	if err == nil && len(want.Without(kept).Keys) > 0 {
		err = cmp.Or(p.forget(ctx, m.Pin), errOvertaken)
	}
	if err := cmp.Or(check.Wait(), err); err != nil {
		p.withdraw(ctx, m)
		return m, err
	}
	return m, nil
}

// forget keeps later forks from a pin that has shrunk.
func (p pinner) forget(ctx context.Context, name wal.PinName) error {
	return p.withLastPin(ctx, p.owner, p.fork.Repo, func(last *lastPin) error {
		if last.pin.name == name {
			last.pin, last.joined = pin{}, time.Time{}
		}
		return nil
	})
}

// findOrCreate returns a pin that had the files a moment ago. If it has created it, the fork is enrolled.
func (p pinner) findOrCreate(ctx context.Context, want wal.FileSet, open bool) (_ pin, created bool, _ error) {
	if open {
		want.Generation, want.LFSBefore = p.source.Repo.GenerationPrefix(p.source.Generation), math.MaxUint64
	}
	if p.blanket.covers(want) {
		made, err := p.narrowBlanket(ctx, want)
		return made, true, err
	}
	prefix := p.prefixFor(want)
	if !open {
		twins, err := p.Bucket.List(ctx, p.owner.Repo.PinPrefix()+prefix, "", maxTwins)
		if err != nil {
			return pin{}, false, err
		}
		for _, twin := range twins {
			found, err := p.readPin(ctx, wal.PinName{Owner: p.owner.Repo, ID: path.Base(twin.Key)})
			if err == nil && len(want.Without(found.vouched()).Keys) == 0 {
				return found, false, nil
			}
		}
	}
	made, err := p.create(ctx, prefix, want, func(ctx context.Context, snap *replica.Snapshot) error { return p.checkSafe(ctx, snap, want) })
	return made, true, err
}

// prefixFor returns what the ids of the pins that this server may share for some files begin with.
func (p pinner) prefixFor(files wal.FileSet) string {
	digest := sha256.Sum256(fmt.Append(nil, p.shard, lineupOf(p.owner.Repo, p.fork.Repo), files))
	return fmt.Sprintf("%x-", digest[:8])
}

// create makes a live pin, with the fork enrolled, if check accepts a state of the owner that is later than the pin.
func (p pinner) create(ctx context.Context, prefix string, files wal.FileSet, check func(context.Context, *replica.Snapshot) error) (pin, error) {
	// A server of format 4 knows no pins, and leaves alone a log that has moved on.
	if head, _ := p.owner.Replica.Latest(); head.Known() && head.Index.Format.Legacy().NoPins {
		if err := nudge(ctx, p.owner); err != nil {
			return pin{}, err
		}
	}
	made := pin{name: wal.PinName{Owner: p.owner.Repo, ID: prefix + wal.NewNonce().String()}, Pin: wal.Pin{Files: files}}
	if err := p.swap(ctx, &made, wal.PinUnchecked); err != nil {
		return pin{}, err
	}
	m := wal.Membership{Pin: made.name, Fork: p.fork}
	var enrolling errgroup.Group
	enrolling.Go(func() error { return p.enrol(ctx, m) }) // A live pin with no member would be released.
	err := p.owner.Confirmed(ctx, check)
	if err != nil {
		var spreading sync.WaitGroup
		defer spreading.Wait()
		if errors.Is(err, errOvertaken) {
			spreading.Go(func() { p.spreadBlanket(ctx, files) })
		}
		_ = enrolling.Wait()
		_ = p.Bucket.Delete(ctx, m.Key(), made.name.Key()) // It was never live. If this fails, a collection will do it.
		return pin{}, err
	}
	return made, errors.Join(p.swap(ctx, &made, wal.PinLive), enrolling.Wait())
}

// nudge logs an entry that does nothing. That moves a log on from format 4, and writes the records that only its index has.
func nudge(ctx context.Context, j *jobs.Job) error {
	return jobs.Definite(j.Confirmed(ctx, func(ctx context.Context, snap *replica.Snapshot) error {
		return j.Propose(ctx, snap.State, wal.Entry{Revoke: &wal.Revoke{}})
	}))
}

// safe returns those of the files that no sweep so far can have chosen, and those of them that a rollback of the bucket may have removed.
func (p pinner) safe(ctx context.Context, snap *replica.Snapshot, want wal.FileSet) (safe wal.FileSet, doubtful []string, _ error) {
	uses, err := used(ctx, snap)
	if err != nil {
		return safe, nil, err
	}
	// A busy parent replaces files every few seconds, and a slow fork that began again each time might never end.
	open := ""
	if p.source != nil && snap.Continues(p.source.State) {
		open = snap.Repo.GenerationPrefix(snap.Generation)
	}
	held := heldFor(snap.Log.Holds, p.heldFor)
	safe = wal.FileSet{LFSBefore: want.LFSBefore, Earlier: want.Earlier}
	for _, key := range want.Keys {
		inUse := uses[snap.Repo].Has(key)
		if !inUse && !held.Has(key) && (open == "" || !strings.HasPrefix(key, open)) {
			continue
		}
		safe.Keys = append(safe.Keys, key)
		if !wal.IsFolder(key) && (!inUse || snap.Head.Index.Carries(snap.Repo, key)) {
			doubtful = append(doubtful, key)
		}
	}
	return safe, doubtful, nil
}

// checkSafe is a new pin's check.
func (p pinner) checkSafe(ctx context.Context, snap *replica.Snapshot, want wal.FileSet) error {
	safe, doubtful, err := p.safe(ctx, snap, want)
	if err != nil {
		return err
	}
	movedOn := !snap.Head.Index.Format.Legacy().NoPins
	if !movedOn || len(safe.Keys) < len(want.Keys) || (want.Generation != "" && !p.isOpenIn(snap)) {
		return errOvertaken
	}
	gone, err := p.goneOf(ctx, doubtful)
	if err != nil || len(gone) == 0 {
		return err
	}
	return cmp.Or(nudge(ctx, p.owner), errOvertaken)
}

func (p pinner) isOpenIn(snap *replica.Snapshot) bool {
	return snap.Continues(p.source.State) && snap.Generation == p.source.Generation
}

// checkSource is for files that are pinned only by their generation, and so were not checked with the pin. It fails if the
// source is not of the bucket's log.
func (p pinner) checkSource(ctx context.Context) error {
	head, err := p.owner.Replica.ConfirmHead(ctx)
	if err == nil && head.Index.Contradicts(p.source.Head.Index) {
		return errOvertaken
	}
	return err
}

// checkCarried fails if one of those files is a record that only the source's index has, since its committer died.
func (p pinner) checkCarried(ctx context.Context, unlisted wal.FileSet) error {
	record, isCarried := p.source.Head.Index.Carried()
	key, last := record.Link(p.owner.Repo).Key, p.lastPinOf(p.owner, p.fork.Repo)
	if known := last.durable.Load(); !isCarried || !unlisted.Has(key) || (known != nil && *known == key) {
		return nil
	}
	err := bucket.Look(ctx, p.Bucket, key)
	if errors.Is(err, bucket.ErrNotFound) {
		return cmp.Or(nudge(ctx, p.owner), errOvertaken)
	} else if err == nil {
		last.durable.Store(&key)
	}
	return err
}

// goneOf returns, sorted, those of the keys that are not in the bucket.
func (s *Service) goneOf(ctx context.Context, keys []string) ([]string, error) {
	gone := make([]string, len(keys))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readsAtOnce)
	for i, key := range keys {
		group.Go(func() error {
			err := bucket.Look(ctx, s.Bucket, key)
			if errors.Is(err, bucket.ErrNotFound) {
				gone[i], err = key, nil
			}
			return err
		})
	}
	err := group.Wait()
	return slices.DeleteFunc(gone, func(key string) bool { return key == "" }), err
}
