// Package limit keeps the operator's limits on owners and tokens, and what each has used.
// Package access asks it about every request ([Keeper.Request]) and every change ([Keeper.Take]).
//
// All of it is one object in the bucket, the [Table]. A server judges by its copy of that, plus its
// own tally of what it has let in since. In the background (sync.go) a server that is in use reads
// the table again, and adds a tally to it once that is a noticeable part of a limit. So nothing
// is written for an account that is far from its limits. Tallies drift, so an owner is now and
// then counted from the bucket. No verdict of the log depends on any of this.
package limit

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/time/rate"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/stamp"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// One Git command makes several requests, and must be able to finish at any rate.
	commandRequests = 10
	// maxTallies bounds the accounts that a server remembers. It forgets the least recently used of
	// forgetSample, and if it can one that has added nothing: anyone can make those, by asking for names.
	maxTallies   = 8192
	forgetSample = 8
)

// An Exceeded is a refusal that names a limit.
type Exceeded struct {
	Account  Account
	Resource Resource
	Limit    int64
	// RetryAfter is zero if waiting does not help.
	RetryAfter time.Duration
}

func (e *Exceeded) Error() string {
	amount := humanize.Comma(e.Limit) + " " + string(e.Resource)
	if e.Resource == Bytes {
		amount = humanize.IBytes(uint64(e.Limit))
	}
	over := fmt.Sprintf("over the %s limit of %s, which is %s", e.Resource, e.Account, amount)
	switch {
	case e.Resource == Requests:
		return fmt.Sprintf("%s a second on each server; try again in %s", over, e.RetryAfter)
	case e.RetryAfter > 0:
		return fmt.Sprintf("%s added in a day; try again in %s", over, e.RetryAfter)
	case e.Resource == Refs:
		over += " in one repository"
	}
	return over + "; delete something, or ask the operator for more"
}

// A Usage is what a count of an owner finds in the bucket.
type Usage struct {
	// Own is its bytes and repositories.
	Own Amounts
	// Lent has the bytes that are kept only for the forks of other owners, by owner.
	Lent map[string]int64
}

// Config is what a Keeper depends on.
type Config struct {
	Bucket bucket.Bucket
	Count  func(ctx context.Context, owner string) (Usage, error)
	// Peers is nil outside a cluster.
	Peers Peers
	// Fleeting says that the process ends with its request, so it must leave nothing to the background.
	Fleeting bool
	Log      *slog.Logger
}

// A Keeper is one server's knowledge of the limits. A nil one limits nothing.
type Keeper struct {
	// Now is the clock of rates.
	Now func() time.Time

	config Config
	ctx    context.Context
	stop   context.CancelFunc
	work   sync.WaitGroup

	// storing lets one sync run at a time, and guards version and stamp, which are the table's.
	storing *bucket.Line
	version bucket.Version
	stamp   stamp.Stamp

	mu      sync.Mutex
	table   Table
	tallies map[Account]*tally
	// uses counts the uses of tallies, to order them.
	uses int64
	// syncedAt is when the last sync began, whether or not it succeeded.
	syncedAt time.Time
	// syncing is nil unless a sync is running in the background, and closed when that ends.
	syncing chan struct{}
	// counts is how many owners are being counted.
	counts int
	// waiting has the account whose rate each waiting request is over.
	waiting []Account
}

// A tally is what one server knows of an account, beyond the table.
type tally struct {
	requests  *rate.Limiter
	added     Amounts
	changedAt time.Time
	lastUse   int64
}

func (k *Keeper) tallyLocked(a Account) *tally {
	t := k.tallies[a]
	if t == nil {
		if len(k.tallies) == maxTallies {
			k.forgetOneLocked()
		}
		t = new(tally)
		k.tallies[a] = t
	}
	k.uses++
	t.lastUse = k.uses
	return t
}

func (k *Keeper) forgetOneLocked() {
	oldest, sampled, spared := Account(""), 0, 0
	for a, t := range k.tallies {
		if !t.added.none() && spared < maxTallies/2 {
			spared++
			continue
		}
		if sampled == 0 || t.lastUse < k.tallies[oldest].lastUse {
			oldest = a
		}
		sampled++
		if sampled == forgetSample {
			break
		}
	}
	delete(k.tallies, oldest)
}

// addedLocked returns what the table lacks of an account's use.
func (k *Keeper) addedLocked(a Account, now time.Time) Amounts {
	t := k.tallies[a]
	if t == nil || t.changedAt.Before(k.table.row(a, now).Since) {
		return nil // It has been counted, or was yesterday's.
	}
	return t.added
}

// Request counts a request, or fails with an [*Exceeded]. Token is nil if it has none, and
// repo is empty if it is for none. Strangers to a public repository have the owner's rate
// apart from the owner, or they could lock it out.
func (k *Keeper) Request(token *auth.Grant, repo wal.Repo) error {
	if k == nil {
		return nil
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	now := time.Now()
	if now.Sub(k.syncedAt) > refreshAge {
		k.syncSoonLocked()
	}
	// The owner comes last, so that a token which is refused uses up nothing of the owner's.
	accounts := k.table.accountsOf(token)
	if repo != "" {
		accounts = append(accounts, ownerOf(repo))
	}
	for _, a := range accounts {
		limit := k.table.limit(a, Requests)
		t := k.tallyLocked(payerOf(a, token, repo))
		if t.requests == nil || t.requests.Limit() != rate.Limit(limit) {
			t.requests = rate.NewLimiter(rate.Limit(limit), int(max(limit, commandRequests)))
		}
		if !t.requests.AllowN(k.Now(), 1) {
			return &Exceeded{a, Requests, limit, time.Duration(1+(commandRequests-1)/limit) * time.Second}
		}
	}
	return nil
}

// payerOf returns the allowance from which a request is taken, under an account's limit.
func payerOf(a Account, token *auth.Grant, repo wal.Repo) Account {
	if a == ownerOf(repo) && (token == nil || !token.Allows(string(repo), auth.Read)) {
		return a + "/strangers"
	}
	return a
}

// Take charges a token and the repository's owner for a change that is about to be made, or
// fails with an [*Exceeded]. Refs is how many the repository has. Only what grows is checked.
func (k *Keeper) Take(ctx context.Context, token *auth.Grant, repo wal.Repo, refs int64, growth Amounts) error {
	return k.judge(ctx, token, repo, refs, growth, false, func(now time.Time) { k.chargeLocked(token, repo, 1, growth, now) })
}

// TakeToUndelete is Take, but lets an account reach twice its limits. That is enough to undelete
// every repository of an owner at its limit, even if pushes have made each name again.
func (k *Keeper) TakeToUndelete(ctx context.Context, token *auth.Grant, repo wal.Repo, refs int64, growth Amounts) error {
	return k.judge(ctx, token, repo, refs, growth, true, func(now time.Time) { k.chargeLocked(token, repo, 1, growth, now) })
}

// Check is Take, but charges nothing.
func (k *Keeper) Check(ctx context.Context, token *auth.Grant, repo wal.Repo, refs int64, growth Amounts) error {
	return k.judge(ctx, token, repo, refs, growth, false, func(time.Time) {})
}

func (k *Keeper) judge(ctx context.Context, token *auth.Grant, repo wal.Repo, refs int64, growth Amounts, twice bool, allowed func(time.Time)) error {
	if k == nil || growth.none() {
		return nil
	}
	k.awaitFresh(ctx)
	k.mu.Lock()
	defer k.mu.Unlock()
	now := time.Now()
	for _, a := range append(k.table.accountsOf(token), ownerOf(repo)) {
		row := k.table.row(a, now)
		used := row.Used.plus(1, k.addedLocked(a, now))
		_, isOwner := a.owner()
		if isOwner {
			used[Refs] = refs
		}
		for _, r := range Resources {
			limit := k.table.limit(a, r)
			counted := max(0, used[r])
			if twice {
				counted = max(0, counted-limit)
			}
			if growth[r] <= 0 || growth[r] <= limit-counted {
				continue
			}
			exceeded := &Exceeded{Account: a, Resource: r, Limit: limit}
			if !isOwner && growth[r] <= limit {
				exceeded.RetryAfter = row.Since.Add(day).Sub(now).Truncate(time.Second) + time.Second
			}
			if isOwner && r != Refs {
				k.countSoonLocked(a, now) // Collection may have made room.
			}
			k.syncSoonLocked() // So may a deletion on another server.
			return exceeded
		}
		if isOwner && (row.Uncounted || (row.Used != nil && now.Sub(row.Since) > day)) {
			k.countSoonLocked(a, now)
		}
	}
	allowed(now)
	return nil
}

// Give takes amounts off the accounts: those of a change that failed, or that a deletion freed.
func (k *Keeper) Give(token *auth.Grant, repo wal.Repo, amounts Amounts) {
	if k != nil && !amounts.none() {
		k.mu.Lock()
		defer k.mu.Unlock()
		k.chargeLocked(token, repo, -1, amounts, time.Now())
	}
}

func (k *Keeper) chargeLocked(token *auth.Grant, repo wal.Repo, sign int64, amounts Amounts, now time.Time) {
	for _, a := range append(k.table.accountsOf(token), ownerOf(repo)) {
		t := k.tallyLocked(a)
		t.added = k.addedLocked(a, now).plus(sign, amounts)
		t.changedAt = now
		if a == ownerOf(repo) {
			delete(t.added, Refs) // Each repository has its own count.
		}
		if k.table.share(a, t.added) >= noticeableShare {
			k.syncSoonLocked()
		}
	}
}
