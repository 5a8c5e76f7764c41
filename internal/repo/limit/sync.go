package limit

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/random"
	"kedge.dev/kedge/internal/base/stamp"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cluster"
)

const (
	tableKey    = "limits/table"
	changedCall = "limits"

	// A request that finds the table older than refreshAge starts a read in the background.
	// If it is older than maxAge, a change waits for that read, for up to maxWait.
	refreshAge = 15 * time.Second
	maxAge     = 2 * refreshAge
	maxWait    = 2 * time.Second
	// A server adds a tally to the table once it is noticeableShare of a limit,
	// and syncs at most once in syncGap.
	noticeableShare = 0.001
	syncGap         = time.Second
)

// Peers is what a Keeper needs of a [cluster.Cluster].
type Peers interface {
	Members() []cluster.Member
	Call(ctx context.Context, to cluster.Member, name string, body []byte) ([]byte, error)
	Handle(name string, handler func(context.Context, cluster.Member, []byte) ([]byte, error))
}

// New returns a Keeper, and begins to read the table.
func New(config Config) *Keeper {
	k := &Keeper{Now: time.Now, config: config, table: Table{}, tallies: map[Account]*tally{}, storing: bucket.NewLine()}
	k.ctx, k.stop = context.WithCancel(context.Background())
	if config.Peers != nil {
		config.Peers.Handle(changedCall, func(ctx context.Context, _ cluster.Member, _ []byte) ([]byte, error) {
			return nil, k.sync(ctx, nil)
		})
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.syncSoonLocked()
	return k
}

// Close stops the background work.
func (k *Keeper) Close() {
	k.mu.Lock()
	k.stop()
	k.mu.Unlock()
	k.work.Wait()
}

// Table returns the present table, with the defaults filled in, and its position.
func (k *Keeper) Table(ctx context.Context) (_ Table, position uint64, _ error) {
	err := k.sync(ctx, nil)
	k.mu.Lock()
	stored := k.table
	k.mu.Unlock()
	if errors.Is(err, bucket.ErrUnavailable) { // Perhaps only writes fail.
		stored, _, _, err = k.fetch(ctx, bucket.Absent)
	}
	if err != nil {
		return nil, 0, err
	}
	table := Table{}
	for a := range stored {
		table[a] = stored.row(a, time.Now())
	}
	for a, limits := range defaults {
		limits = maps.Clone(limits)
		maps.Copy(limits, table[a].Limits)
		table[a] = Row{Limits: limits}
	}
	return table, stored.position(), nil
}

// Set changes some of an account's limits, and tells the other servers. Nil takes a limit
// away, so that the default applies. In a cluster, the count of a large owner goes on after it returns.
// Since, unless zero, is a position of the table. After an error other than [ErrInvalid] and [ErrChanged] the change may have been made.
func (k *Keeper) Set(ctx context.Context, a Account, since uint64, changes map[Resource]*int64) error {
	if err := a.check(changes); err != nil {
		return err
	}
	var refused error
	if err := k.sync(ctx, func(t Table) { refused = t.set(a, since, changes) }); err != nil {
		return err
	} else if refused != nil {
		return refused
	}
	if name, isOwner := a.owner(); isOwner && name != "*" {
		if err := k.recount(ctx, a); err != nil {
			return err
		}
	}
	k.notify()
	return nil
}

// notify is only for speed. A server that does not hear reads the table within maxAge.
func (k *Keeper) notify() {
	if k.config.Peers == nil {
		return
	}
	ctx, cancel := context.WithTimeout(k.ctx, maxWait)
	defer cancel()
	var calls sync.WaitGroup
	for _, m := range k.config.Peers.Members() {
		calls.Go(func() { _, _ = k.config.Peers.Call(ctx, m, changedCall, nil) })
	}
	calls.Wait()
}

// awaitFresh waits only on a server that has been idle. The read began when the request
// arrived, beside that of the repository's index, so it has normally ended.
func (k *Keeper) awaitFresh(ctx context.Context) {
	k.mu.Lock()
	syncing, fresh := k.syncing, time.Since(k.syncedAt) <= maxAge
	k.mu.Unlock()
	if syncing != nil && !fresh {
		awaitBriefly(ctx, syncing)
	}
}

func awaitBriefly(ctx context.Context, done <-chan struct{}) {
	cost.Of(ctx).Pause()
	select {
	case <-done:
	case <-time.After(maxWait):
	case <-ctx.Done():
	}
}

// syncSoonLocked syncs in the background, and again for as long as a tally is due.
func (k *Keeper) syncSoonLocked() {
	if k.syncing != nil || k.ctx.Err() != nil {
		return
	}
	k.syncing = make(chan struct{})
	pause := syncGap - time.Since(k.syncedAt)
	k.work.Go(func() {
		clock.Sleep(k.ctx, pause)
		began := time.Now()
		err := k.sync(k.ctx, nil)
		k.warn("cannot read or update the limits, so those last read apply", err)
		k.mu.Lock()
		defer k.mu.Unlock()
		k.syncedAt = began
		close(k.syncing)
		k.syncing = nil
		k.takeUpCountLocked(time.Now())
		if err == nil && len(k.dueLocked(time.Now())) > 0 {
			k.syncSoonLocked()
		}
	})
}

func (k *Keeper) warn(message string, err error) {
	if err != nil && k.ctx.Err() == nil {
		k.config.Log.Warn(message, "error", err)
	}
}

func (k *Keeper) dueLocked(now time.Time) map[Account]Amounts {
	due := map[Account]Amounts{}
	for a := range k.tallies {
		if added := k.addedLocked(a, now); k.table.share(a, added) >= noticeableShare {
			due[a] = added
		}
	}
	return due
}

// sync reads the table. If tallies are due, or edit is not nil, it then swaps in a new one.
func (k *Keeper) sync(ctx context.Context, edit func(Table)) error {
	return k.storing.Do(ctx, func() error { return k.syncInTurn(ctx, edit) })
}

func (k *Keeper) syncInTurn(ctx context.Context, edit func(Table)) error {
	for {
		if err := k.read(ctx); err != nil {
			return fmt.Errorf("read %s: %w", tableKey, err)
		}
		err := k.write(ctx, edit)
		if !errors.Is(err, bucket.ErrConflict) || !clock.Sleep(ctx, random.Below(syncGap/4)) {
			return err
		}
	}
}

// fetch returns an empty table if the bucket has none.
func (k *Keeper) fetch(ctx context.Context, known bucket.Version) (Table, stamp.Stamp, bucket.Version, error) {
	table, stamped := Table{}, stamp.Stamp{}
	data, info, err := k.config.Bucket.Get(ctx, tableKey, known)
	if err == nil {
		table, stamped, err = decodeTable(data)
	} else if errors.Is(err, bucket.ErrNotFound) {
		err = nil
	}
	return table, stamped, info.Version, err
}

func (k *Keeper) read(ctx context.Context) error {
	table, stamped, version, err := k.fetch(ctx, k.version)
	if errors.Is(err, bucket.ErrUnchanged) {
		return nil
	} else if err != nil {
		return err
	}
	k.version = version
	k.stamp = stamped
	k.mu.Lock()
	defer k.mu.Unlock()
	k.table = table
	return nil
}

func (k *Keeper) write(ctx context.Context, edit func(Table)) error {
	k.mu.Lock()
	now, last := time.Now(), k.table
	due := k.dueLocked(now)
	k.mu.Unlock()
	if len(due) == 0 && edit == nil {
		return nil
	}
	next := Table{}
	maps.Copy(next, last)
	for a, added := range due {
		next.add(a, added, now)
	}
	if edit != nil {
		edit(next)
	}
	next.trim(now)
	data, stamped, err := next.encodeAfter(last, k.stamp)
	if err != nil {
		return err
	}
	version, err := bucket.SwapSurely(ctx, k.config.Bucket, tableKey, k.version, data)
	if errors.Is(err, bucket.ErrConflict) {
		return err
	}
	// A swap with no answer is taken to have landed, so that no tally is added twice.
	// It leaves no version, so the next read finds out.
	k.version = version
	k.stamp = stamped
	k.mu.Lock()
	defer k.mu.Unlock()
	k.table = next
	for a, added := range due {
		if t := k.tallies[a]; t != nil {
			t.added = t.added.plus(-1, added)
		}
	}
	return err
}
