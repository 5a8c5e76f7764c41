package limit

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/log/wal"
)

// A Resource is something that is limited.
type Resource string

// The resources. Requests are counted by the second, on each server alone.
const (
	Requests     Resource = "requests"
	Bytes        Resource = "bytes"
	Repositories Resource = "repositories"
	Refs         Resource = "refs"
)

// Resources lists them all.
var Resources = []Resource{Requests, Bytes, Repositories, Refs}

// Amounts has a quantity of some resources.
type Amounts map[Resource]int64

func (a Amounts) none() bool { return a[Bytes] == 0 && a[Repositories] == 0 && a[Refs] == 0 }

// plus returns a new value, which is a with b added a number of times.
func (a Amounts) plus(times int64, b Amounts) Amounts {
	sum := Amounts{}
	maps.Copy(sum, a)
	for r, n := range b {
		sum[r] += times * n
	}
	return sum
}

// An Account is who is charged: owner:NAME, subject:NAME or token:ID.
// The name * stands for every owner, or every subject, that has no limit of its own.
type Account string

const (
	owners   = "owner:"
	subjects = "subject:"
	tokens   = "token:"

	day = 24 * time.Hour
	// maxCounted bounds the accounts that are in the table only for their use.
	maxCounted = 4096
)

// defaults admit, on one token, 3 million repositories, 2 million refs, and 2,500 pushes a second
// with their fetches. At 40 KB each those pushes are 9 TB a day, and are retained for a day.
var defaults = map[Account]Amounts{
	owners + "*":   {Requests: 40_000, Bytes: 64 << 40, Repositories: 20_000_000, Refs: 20_000_000},
	subjects + "*": {Requests: 20_000, Bytes: 16 << 40, Repositories: 10_000_000, Refs: 10_000_000},
}

// ErrInvalid is wrapped by the refusal of a malformed limit.
var ErrInvalid = errors.New("invalid limit")

func ownerOf(repo wal.Repo) Account {
	name, _, _ := strings.Cut(string(repo), "/")
	return Account(owners + name)
}

func (a Account) owner() (name string, ok bool) { return strings.CutPrefix(string(a), owners) }

func (a Account) check(limits map[Resource]*int64) error {
	kind, name, found := strings.Cut(string(a), ":")
	_, errOwner := wal.ParseRepo(name + "/name")
	switch kind += ":"; {
	case defaults[a] != nil, kind == owners && errOwner == nil, kind == subjects && found:
	case kind != tokens || name == "" || name == "*":
		return fmt.Errorf("%w: %.300q is not owner:NAME, subject:NAME, token:ID, owner:* or subject:*", ErrInvalid, a)
	}
	for r, n := range limits {
		if !slices.Contains(Resources, r) {
			return fmt.Errorf("%w: %.40q is not one of %v", ErrInvalid, r, Resources)
		}
		if n != nil && (*n < 0 || (*n == 0 && r == Requests)) {
			return fmt.Errorf("%w: %s cannot be %d", ErrInvalid, r, *n)
		}
	}
	return nil
}

// A Row is what the bucket has for one account. Its maps are replaced, never edited.
type Row struct {
	Limits Amounts `json:"limits,omitempty"`
	// Used is what an owner has, or what a subject or token has added today.
	Used Amounts `json:"used,omitempty"`
	// Borrowed has the bytes of Used that other owners keep only for this one's forks, as their last counts found.
	Borrowed map[Account]int64 `json:"borrowed,omitempty"`
	// Since is when the owner's last count began, or the day did.
	Since time.Time `json:"since,omitzero"`
	// NextCount is the earliest time at which a server counts the owner again.
	NextCount time.Time `json:"next_count,omitzero"`
	// Uncounted says that no count has ended since the owner's limits were set, so Used may lack much.
	Uncounted bool `json:"uncounted,omitempty"`
	// Changed is the table's position at the last change of Limits. See late.go for it and Cleared.
	Changed uint64 `json:"changed,omitempty"`
	Cleared uint64 `json:"cleared,omitempty"`
}

func (r Row) borrowed() Amounts {
	sum := Amounts{}
	for _, bytes := range r.Borrowed {
		sum[Bytes] += bytes
	}
	return sum
}

// A Table has the accounts that have limits of their own, or have used a noticeable part of one.
type Table map[Account]Row

func (t Table) limit(a Account, r Resource) int64 {
	all := a[:strings.IndexByte(string(a), ':')+1] + "*"
	for _, limits := range []Amounts{t[a].Limits, t[all].Limits, defaults[all]} {
		if n, ok := limits[r]; ok {
			return n
		}
	}
	return math.MaxInt64
}

// row starts a subject or token afresh each day. What it has added is soon mixed with the work
// of others, who may delete it, so it could never be counted again.
func (t Table) row(a Account, now time.Time) Row {
	row := t[a]
	if _, isOwner := a.owner(); !isOwner && row.Since.Before(now.Truncate(day)) {
		return Row{Limits: row.Limits, Since: now.Truncate(day).UTC(), Changed: row.Changed, Cleared: row.Cleared}
	}
	return row
}

// add never leaves a use below zero, or deleting the work of others would earn credit.
func (t Table) add(a Account, added Amounts, now time.Time) {
	row := t.row(a, now)
	row.Used = row.Used.plus(1, added)
	maps.DeleteFunc(row.Used, func(_ Resource, n int64) bool { return n <= 0 })
	t[a] = row
}

// lend replaces what each other owner is charged for a lender's bytes. It is part of the swap that takes
// them off the lender, so they always count for someone, once they are a noticeable part of a limit.
func (t Table) lend(lender Account, lent map[string]int64) {
	charge := func(a Account, bytes int64) {
		row := t[a]
		row.Used = row.Used.plus(1, Amounts{Bytes: bytes - row.Borrowed[lender]})
		others := row.Borrowed
		row.Borrowed = map[Account]int64{}
		maps.Copy(row.Borrowed, others)
		row.Borrowed[lender] = bytes
		maps.DeleteFunc(row.Borrowed, func(_ Account, bytes int64) bool { return bytes == 0 })
		t[a] = row
	}
	for a, row := range t {
		if row.Borrowed[lender] > 0 {
			charge(a, 0)
		}
	}
	for name, bytes := range lent {
		if a := Account(owners + name); t.share(a, Amounts{Bytes: bytes}) >= noticeableShare {
			charge(a, bytes)
		}
	}
}

// share returns the largest part of one of the account's limits that some amounts are.
func (t Table) share(a Account, amounts Amounts) (share float64) {
	for r, n := range amounts {
		share = max(share, math.Abs(float64(n))/float64(max(1, t.limit(a, r))))
	}
	return share
}

// trim forgets the use of those furthest from a limit. An owner is counted again when it returns.
func (t Table) trim(now time.Time) {
	counted := slices.DeleteFunc(slices.Collect(maps.Keys(t)), func(a Account) bool { return len(t[a].Limits) > 0 || a == keeperOfCleared })
	slices.SortFunc(counted, func(a, b Account) int {
		return cmp.Compare(t.share(b, t.row(b, now).Used), t.share(a, t.row(a, now).Used))
	})
	for _, a := range counted[min(len(counted), maxCounted):] {
		delete(t, a)
	}
}

// accountsOf returns who pays for a token's use, itself first. A token has its ancestors'
// subject and their ids, so narrowing it escapes no limit.
func (t Table) accountsOf(g *auth.Grant) (accounts []Account) {
	if g == nil {
		return nil
	}
	for _, id := range slices.Backward(g.Lineage()) {
		if a := Account(tokens + id); len(t[a].Limits) > 0 {
			accounts = append(accounts, a)
		}
	}
	return append(accounts, Account(subjects+g.Subject))
}
