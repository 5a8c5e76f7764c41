package land

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/push"
)

// Every landing is judged here, whether it lands at once, after its checks, or by a queue. A rule belongs in one of these:
//
//   - [stack.add], if it is about commits. Whatever makes a branch's new value calls that.
//   - [Lander.judge], if it is about the repository too. That is asked when a request arrives, and again when its turn comes.
//   - [Lander.resume], if it is about what the log cannot see. That is asked last, just before a waiting landing lands.
//
// Only a [*Refusal] ends a landing that waits. After any other error it is tried again, and others pass it: see troubles.go.

// judge returns a stack of one landing on its branch as it is, or its refusal. If thorough, it checks the objects that it makes.
func (l *Lander) judge(ctx context.Context, t push.Target, s *replica.Snapshot, o *order, r Request, thorough bool) (*stack, error) {
	if s.Life != wal.Alive {
		return nil, refusal(wal.NoRepository)
	}
	code, err := s.AdmitLanding(o.Branch, &o.Landing)
	switch {
	case err != nil:
		return nil, err
	case code != wal.Repeated && !o.Landing.Administers && s.Settings.IsFullAlias(o.Branch):
		return nil, refusal(wal.ProtectedFromShadow)
	case (code == wal.ChecksPending || code == wal.Queued || code == wal.ChecksFailed) && r.Waits:
	case code == wal.ChecksPending || code == wal.ChecksFailed:
		return nil, checksRefusal(s.State, o)
	case code != wal.Accepted:
		return nil, refusal(code)
	}
	if err := o.catchUp(ctx, s); err != nil {
		return nil, err
	}
	k, err := l.newStack(ctx, s, o.Branch)
	if err != nil {
		return nil, err
	}
	if thorough {
		k.check = l.checker(ctx, &at{Target: t, snapshot: s})
	}
	err = k.add(o)
	switch {
	case code == wal.ChecksFailed && k.last.landedAs().IsZero(): // What has landed needs no checks.
		return nil, checksRefusal(s.State, o)
	case err != nil:
		return nil, err
	}
	return k, k.requireLFS(ctx, t, r)
}

// checksRefusal names the check that keeps a landing from being admitted.
func checksRefusal(s *wal.State, o *order) error {
	code, name, err := s.Checks().Judge(o.Branch, o.Source)
	if err != nil {
		return err
	}
	r := refusal(code)
	r.Reason += ": " + name
	return r
}

// checkUndoesNoWait is for a landing that would change no file. That is no success if it builds on a commit which is
// waiting to land: the branch would come to have what the source has undone.
func (k *stack) checkUndoesNoWait(commits []git.ID) error {
	if k.snapshot.Gate.WaitCounts.All == 0 {
		return nil
	}
	for _, id := range commits[1:] {
		waits, err := k.snapshot.Waits().Of(id)
		if err != nil {
			return err
		}
		for _, w := range waits {
			if w.Branch == k.branch {
				return unlandable("the source changes no file of %s now, but builds on %s, which is waiting to land there; "+
					"cancel that landing, or land this once it has ended", shortName(k.branch), id)
			}
		}
	}
	return cost.Check(k.ctx)
}

// A turn is a waiting landing whose checks have passed.
type turn struct {
	wal.Wait
	request Request
	// err is a [*Refusal] if it may no longer land.
	err error
	// took is how long it took to learn that.
	took time.Duration
}

const (
	// maxForkReads bounds the forks that are read at once.
	maxForkReads = 32
	// maxOthersTime bounds the reading of another repository, so that a silent one leaves a step the time for other landings.
	maxOthersTime = answerTimeout / 2
)

// resume reads waiting landings, and asks whether their tokens still allow them, and their forks still have their sources.
func (l *Lander) resume(ctx context.Context, repo wal.Repo, waits ...wal.Wait) []turn {
	turns := make([]turn, len(waits))
	var reads errgroup.Group
	reads.SetLimit(maxForkReads)
	for i, w := range waits {
		t := &turns[i]
		t.Wait = w
		begun := time.Now()
		t.err = guard.Run(func() (err error) {
			t.request, err = l.requestOf(ctx, repo, w)
			return err
		})
		t.took = time.Since(begun)
		if from := t.request.Fork; t.err == nil && from != nil {
			cost.Of(ctx).Pause()
			reads.Go(func() error {
				begun := time.Now()
				t.err = guard.Run(func() error { return l.checkFork(cost.With(ctx, cost.Free{}), *from, w.Commit) })
				t.took += time.Since(begun)
				return nil
			})
		}
	}
	_ = reads.Wait() // Each turn has its own error.
	return turns
}

func (l *Lander) requestOf(ctx context.Context, repo wal.Repo, w wal.Wait) (Request, error) {
	var stored storedOrder
	if err := decoding.Unmarshal(w.Order, &stored); err != nil {
		return Request{}, fmt.Errorf("read the landing of %s: %w", w.Source, err)
	}
	// A revocation is forgotten some time after its token has expired, so no landing may outlast that.
	expires := time.Unix(stored.ExpiresUnix, 0).Add(wal.WaitGrace)
	r := Request{
		Change: Change{
			Branch: w.Branch, Source: w.Commit, Strategy: stored.Strategy, Old: stored.Old,
			Message: stored.Message, Author: stored.Author, Committer: stored.Committer, Undated: stored.Undated,
		},
		Options: stored.Options, Identity: w.Request(), Arrived: time.Now(), Accounts: stored.Accounts, Administers: stored.Administers,
		Grant: &auth.Grant{
			ID: stored.Token, Parents: stored.Parents, Subject: w.Actor, Agent: w.Agent, Expires: expires, Issued: stored.Issued,
			Owner: repo.Owner(), OtherOwners: stored.OtherOwners,
		},
		Waits: true, Fork: stored.Fork, undoes: w.Undoes,
	}
	if stored.AdministersAll {
		r.Grant.Owner = ""
	}
	ended, err := l.Ended(ctx, r.Grant, stored.Signers, time.UnixMicro(stored.TrustedUnixMicros))
	if err == nil && ended != "" {
		err = unlandable("%s", ended)
	}
	return r, err
}

// A ForkBranch is a source in another repository, and a position of that at which it was read.
type ForkBranch struct {
	_        struct{} `cbor:",toarray"`
	Repo     wal.Repo
	Name     []byte
	Position wal.Position
}

func (l *Lander) checkFork(ctx context.Context, from ForkBranch, commit git.ID) error {
	ctx, cancel := context.WithTimeout(ctx, maxOthersTime)
	defer cancel()
	r := l.Replicas.Open(from.Repo)
	defer r.Close()
	var isSame bool
	err := r.WithSnapshot(ctx, r.Confirm, nil, func(s *replica.Snapshot) error {
		if s.Life != wal.Alive {
			return nil
		}
		ref, _, err := s.Refs.Get(string(from.Name))
		isSame = ref.ID == commit && s.ChangedAt(ref) <= from.Position
		return err
	})
	switch {
	case err != nil:
		return unreadable("the fork that has the source", err)
	case !isSame:
		return unlandable("%s", wal.SourceMoved)
	}
	return nil
}

// unreadable is for another repository, whose troubles must not be taken for this one's.
func unreadable(what string, cause error) error {
	return fmt.Errorf("%w: %s cannot be read: %s", replica.ErrUnconfirmed, what, cause.Error())
}

// reasonOf parts a landing's error into why it is dropped, and why it is tried again.
func reasonOf(err error) (reason string, _ error) {
	if refused, ok := errors.AsType[*Refusal](err); ok {
		return refused.text(), nil
	}
	return "", err
}
