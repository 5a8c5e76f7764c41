package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
)

// This file is what clients do after an answer that told them nothing: they repeat
// the request, and carry on. The first entry is still about, and must do no harm.

// administer deletes and makes the repository, and sets its branches to expire.
func (c *client) administer(ctx context.Context) {
	for sleep(ctx, c.think(c.d, c.storm/8, burstTime)) == nil {
		draft := pick(c.d, configure(c.expiry), configure(c.expiry), deletion, creation)
		s := c.anyServer(c.d)
		c.sabotage(s)
		// It repeats the request until it has an answer, as it is told to.
		for begun := time.Now(); c.change(s, draft) != nil; {
			if time.Since(begun) > c.storm+stuckAfter {
				c.violation("an administrator never gets an answer")
			}
			time.Sleep(c.d.between(0, time.Second))
			s = c.anyServer(c.d)
		}
	}
}

func deletion(*wal.State) wal.Entry { return wal.Entry{Delete: &wal.Delete{}} }
func creation(*wal.State) wal.Entry { return wal.Entry{Create: &wal.Create{}} }

func configure(expiry time.Duration) func(*wal.State) wal.Entry {
	return func(s *wal.State) wal.Entry {
		settings := wal.Settings{Revision: s.Settings.Revision}
		if expiry > 0 {
			settings.Expiries = []wal.Expiry{{Prefix: "refs/heads/", Seconds: int64(expiry.Seconds())}}
		}
		return wal.Entry{Configure: &wal.Configure{Settings: settings}}
	}
}

// change proposes an entry, and tells the referee which repository it is meant for.
func (c *client) change(s *server, draft func(*wal.State) wal.Entry) error {
	return c.request(s, func(ctx context.Context, repository *propose.Proposer) error {
		snap, err := repository.Confirm(ctx)
		if err != nil {
			return err
		}
		defer snap.Release()
		c.pushes++
		e := draft(snap.State)
		e.Actor = fmt.Sprint(c.name, ".", c.pushes)
		c.referee.mu.Lock()
		c.referee.drafted[e.Actor] = snap.Position
		c.referee.mu.Unlock()
		_, err = repository.Propose(ctx, snap.State, e)
		return err
	})
}

// sabotage sometimes has a server die with its next entry announced and not committed.
func (c *client) sabotage(s *server) {
	if c.d.percent(40) {
		s.isolate(time.Second)
		c.inject(lastingFault{losesSwaps, s.Name, ""}, 3*time.Second)
	}
}

// waver pushes, and if that has no known outcome, repeats the push and then undoes
// it. So the refs have their old values again when the first entry lands.
func (c *client) waver(ctx context.Context) {
	for sleep(ctx, c.think(c.d, c.storm/20, burstTime/2)) == nil {
		name := "refs/heads/" + c.name
		old := c.referee.present().refs[name]
		first, s := c.ownPush(), c.anyServer(c.d)
		if !old.IsZero() && c.d.percent(50) {
			first.brings, first.leansOn, first.updates[0].New = nil, git.ID{}, git.ID{}
		}
		c.sabotage(s)
		if err := c.push(s, first); !errors.Is(err, replica.ErrUnknown) {
			continue
		}
		repeat := &attempt{name: first.name + ".repeat", updates: slices.Clone(first.updates), leansOn: first.leansOn}
		if first.brings != nil {
			repeat.brings = newChange(repeat.name, randomFile(c.d, 64), old).sendingFile()
			repeat.updates[0].New = repeat.brings.id
		}
		if c.push(c.anyServer(c.d), repeat) == nil {
			undo := []wal.Update{{Name: name, Old: repeat.updates[0].New, New: old}}
			c.push(c.anyServer(c.d), &attempt{name: first.name + ".undo", updates: undo, leansOn: old})
			c.count("undone repeat", 1)
		}
	}
}

// checkNotLateLocked fails if a push applies after its client has given up on it and the
// repository or one of its refs has changed.
func (r *referee) checkNotLateLocked(a *attempt) {
	if !a.ended || a.beforeRestore {
		return
	}
	r.w.count("push applied after its client gave up", 1)
	if r.now.deleted > a.endedAt {
		r.w.violation("push %s, given up at %d, acts on a later repository", a.name, a.endedAt)
	}
	for _, u := range a.updates {
		if at := r.now.changes[u.Name].position; at > a.endedAt {
			r.w.violation("push %s, given up at %d, was applied though %s had changed at %d", a.name, a.endedAt, u.Name, at)
		}
	}
}

// judgeExpiryLocked applies a deletion of expired branches, each of which must be old enough.
func (r *referee) judgeExpiryLocked(e *wal.Entry) {
	for _, u := range e.Push.Updates {
		if age := r.w.now() - r.now.changes[u.Name].time; age < r.w.expiry {
			r.w.violation("%s has expired, only %v after it was written", u.Name, age)
		}
	}
	r.w.count("expired branch", len(e.Push.Updates))
	r.updateLocked(&attempt{name: "expiry", updates: e.Push.Updates, acceptedAt: r.now.state.Position})
}

// checkDefaultBranchLocked fails unless the default branch was chosen once, by a push that may,
// or renamed by an administrator.
func (r *referee) checkDefaultBranchLocked(before wal.Facts, e *wal.Entry) {
	now := r.now.state
	if now.Born != before.Born {
		before.DefaultBranch = ""
	}
	if e.Fork != nil && now.Born == now.Position {
		before.DefaultBranch = r.deletedRepos[e.Fork.Ancestors[0].Through].defaultBranch
	}
	mayChoose := before.DefaultBranch == "" && e.Push != nil && e.Push.Rights >= wal.MayChooseDefault
	// Until there is a default branch clones are given main, so to write that is to choose it.
	_, hasMain, _ := now.Refs.Get(git.DefaultBranch)
	if hasMain && now.DefaultBranch == "" {
		r.w.violation("clones are given main at %d, but another can still become the default branch", now.Position)
	}
	mayChoose = mayChoose || (before.DefaultBranch == "" && hasMain && now.DefaultBranch == git.DefaultBranch)
	if now.DefaultBranch != before.DefaultBranch && !mayChoose && !renames(e.Push, before.DefaultBranch, now.DefaultBranch) {
		r.w.violation("the default branch went from %q to %q at %d", before.DefaultBranch, now.DefaultBranch, now.Position)
	}
}

func renames(p *wal.Push, from, to string) bool {
	if p == nil || p.Rights != wal.MayChangeDefault {
		return false
	}
	deleted := slices.IndexFunc(p.Updates, func(u wal.Update) bool { return u.Name == from && u.New.IsZero() })
	return deleted >= 0 && slices.ContainsFunc(p.Updates, func(u wal.Update) bool {
		return u.Name == to && u.Old.IsZero() && u.New == p.Updates[deleted].Old
	})
}
