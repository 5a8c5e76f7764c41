package wal

import (
	"crypto/sha256"
	"fmt"
	"path"
	"strings"
	"unicode/utf8"

	"kedge.dev/kedge/internal/git"
)

// A landing by Git, from a fork, or of a revert has no branch here to keep its objects while it waits, or for CI to fetch.
// The push that begins its wait makes a ref for that, which is then its source. Once the wait is over the ref
// is spent, and a server deletes it.

// KeptPrefix starts the names of such refs.
const KeptPrefix = "refs/waits/"

// KeptRef returns the name of one. Each holder of a token has its own, so none replaces another's landing.
// It is in UTF-8, since clients give it back.
func KeptRef(branch string, commit git.ID, holder string) string {
	name := strings.TrimPrefix(branch, "refs/heads/")
	if !utf8.ValidString(name) {
		name = strings.ToValidUTF8(name, "_") + holderSuffix(name)
	}
	return KeptPrefix + name + "/" + commit.String() + holderSuffix(holder)
}

// branchOfKept undoes [KeptRef], for a branch whose name is in UTF-8.
func branchOfKept(name string) (string, bool) {
	rest, isKept := strings.CutPrefix(name, KeptPrefix)
	if !isKept || !IsServersRef(name) {
		return "", false
	}
	return "refs/heads/" + path.Dir(rest), true
}

func holderSuffix(holder string) string { return fmt.Sprintf("-%.8x", sha256.Sum256([]byte(holder))) }

// IsKeptFor reports whether a ref is a holder's [KeptRef].
func IsKeptFor(name, holder string) bool {
	return strings.HasPrefix(name, KeptPrefix) && strings.HasSuffix(name, holderSuffix(holder))
}

// isServersValue reports whether a ref is one that servers have made for its value. It decides verdicts.
func isServersValue(name string, value git.ID) bool {
	return IsReserved(name) && strings.Contains(name, "/"+value.String())
}

func spentKey(source string) string { return spentRows + source + "\x00" }

// Spent returns the deletions of up to limit of those refs.
func (q Waits) Spent(limit int) (updates []Update, _ error) {
	for u, err := range rowsOf[Update](q.state, spentRows, "") {
		if err != nil || len(updates) == limit {
			return updates, err
		}
		updates = append(updates, u)
	}
	return updates, nil
}

func (q Waits) spend(w Wait) {
	if strings.HasPrefix(w.Source, KeptPrefix) {
		q.state.setRow(spentKey(w.Source), Update{Name: w.Source, Old: w.Commit})
		q.state.Gate.WaitCounts.Spent++
	}
}

func (q Waits) unspend(source string) (wasSpent bool, _ error) {
	n, err := q.count(spentKey(source))
	if n > 0 {
		q.state.Refs.DeleteRow(spentKey(source), uint64(q.state.Position))
		q.state.Gate.WaitCounts.Spent--
	}
	return n > 0, err
}

// isServers reports whether the push is of refs that servers keep.
func (p *Push) isServers() bool { return p.Queue != nil || p.Wait != nil || p.DeletesSpent }

func (p *Push) validServers(e *Entry) bool {
	switch {
	case e.Format < Format9 || p.Stack != nil:
		return false
	case p.Queue != nil:
		return p.Wait == nil && !p.DeletesSpent && p.Queue.valid(p.Updates) && (e.Format >= Format10 || (len(p.Queue.Blamed) == 0 && p.Queue.Released == 0))
	case p.DeletesSpent:
		return p.Wait == nil
	}
	w := p.Wait.Wait
	return p.Wait.valid(e) && strings.HasPrefix(w.Source, KeptPrefix) && len(p.Updates) == 1 && p.Updates[0].Name == w.Source && p.Updates[0].New == w.Commit
}

func (p *Push) applyServers(s *State, e *Entry) (Verdict, error) {
	switch {
	case !s.aliveSince(e.Since):
		return verdict(NoRepository)
	case p.Queue != nil:
		return p.applyQueueStep(s, e)
	case p.Wait != nil:
		return p.applyWait(s, e)
	}
	event := Event{Kind: EventPush}
	for _, u := range p.Updates {
		wasSpent, err := s.Waits().unspend(u.Name)
		if err != nil {
			return Verdict{}, err
		}
		current, _, err := s.Refs.Get(u.Name)
		if err != nil {
			return Verdict{}, err
		}
		if deletion := (Update{Name: u.Name, Old: u.Old}); wasSpent && current.ID == u.Old {
			s.update(deletion, e)
			event.Updates = append(event.Updates, deletion)
		}
	}
	return s.acceptServers(e, event)
}

func (p *Push) applyWait(s *State, e *Entry) (Verdict, error) {
	// The ref may be left from the sender's last landing of the commit, or may just have been deleted.
	switch v, err := p.checkServersRefs(s); {
	case err != nil || v.Code == Clash:
		return v, err
	case v.Code != Accepted:
		return verdict(Stale)
	}
	u := p.Updates[0]
	if code, err := p.Wait.check(s, e, u.New); err != nil || (code != Accepted && !p.Wait.Believed) {
		return Verdict{Code: code}, err
	}
	s.appendPack(p.Pack)
	event := Event{Kind: EventPush}
	if u.Old != u.New {
		s.update(u, e)
		event.Updates = p.Updates
	}
	if err := p.Wait.begin(s, e, &event); err != nil {
		return Verdict{}, err
	}
	return s.acceptServers(e, event)
}
