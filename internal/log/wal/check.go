package wal

import (
	"iter"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/refs"
)

// Checks, waiting landings, landed commits and dropped values are rows in the tables of refs. A key starts with its kind, and no key is the start of another.
const (
	// checkRows are by commit, name and actor.
	checkRows = "c"
	// waitRows are by source. The others hold a source's name: by its commit, by its branch, and by position once it may land.
	waitRows   = "w"
	commitRows = "k"
	branchRows = "b"
	readyRows  = "r"
	// freeRows and parkedRows are by branch and position, for the landings in a [Queue] that are in no candidate.
	freeRows   = "f"
	parkedRows = "p"
	// deferredRows are by position. See deferred.go.
	deferredRows = "q"
	// spentRows are by source. See keptsource.go.
	spentRows = "s"
	// endRows are by source too. See waitend.go.
	endRows = "e"
	// droppedRows are by version and ref.
	droppedRows = "d"
	// successorRows are by a landed commit and its [Successor], and have no value.
	successorRows = "l"
)

// KeptReports is the least number of a repository's latest reports that count. At most twice as many do.
const KeptReports = 1_000_000

// A CheckState is what a check says of a commit.
type CheckState uint8

// The states are stored, so their values are fixed.
const (
	CheckPending CheckState = iota
	CheckSuccess
	CheckFailure
)

// A Check is one actor's latest word on a commit, under a name. As an entry's operation it reports that word.
type Check struct {
	Commit git.ID     `cbor:"1,keyasint"`
	Name   string     `cbor:"2,keyasint"`
	State  CheckState `cbor:"3,keyasint,omitempty"`
	URL    string     `cbor:"4,keyasint,omitempty"`
	// The log takes the rest from the entry.
	Actor string `cbor:"5,keyasint,omitempty"`
	Agent string `cbor:"6,keyasint,omitempty"`
	// Version orders the reports, as it does the changes of a ref.
	Version    uint64 `cbor:"7,keyasint,omitempty"`
	UnixMillis int64  `cbor:"8,keyasint,omitempty"`
	// FollowsFailure, from format 10 on, marks a pending check whose actor's last result was a failure.
	FollowsFailure bool `cbor:"9,keyasint,omitempty"`
	// FollowsSuccess is the same for a success.
	FollowsSuccess bool `cbor:"10,keyasint,omitempty"`
}

// A RequiredCheck is one that a [Protection] asks for.
type RequiredCheck struct {
	Name string `cbor:"1,keyasint"`
	// Reporters, unless empty, are the only actors whose word counts. Among those that count, the latest word does.
	Reporters []string `cbor:"2,keyasint,omitempty"`
}

// Reports bounds the checks that a repository remembers. It counts in versions, as refs do, since forks share tables.
type Reports struct {
	// Forgotten is the last version whose checks no longer count.
	Forgotten uint64 `cbor:"1,keyasint,omitempty"`
	// Count is how many have been reported after the version Since, which is the next to be forgotten.
	Since uint64 `cbor:"2,keyasint,omitempty"`
	Count int64  `cbor:"3,keyasint,omitempty"`
}

func checksKey(commit git.ID) string { return checkRows + string(commit.Bytes()) }

func namedChecksKey(commit git.ID, name string) string {
	return checksKey(commit) + string(AppendField(nil, []byte(name)))
}

func (c *Check) key() string {
	return namedChecksKey(c.Commit, c.Name) + string(AppendField(nil, []byte(c.Actor)))
}

func (c *Check) apply(s *State, e *Entry) (Verdict, error) {
	if !s.aliveSince(e.Since) {
		return verdict(NoRepository)
	}
	stored := *c
	stored.Actor, stored.Agent = e.Actor, e.Agent
	stored.Version, stored.UnixMillis = s.Version(s.Position), e.UnixMillis
	if !e.Format.Legacy().LateChecksOutrank {
		if code, original, err := s.Checks().JudgeReport(stored, e.decidedAt()); err != nil || code != Accepted {
			return Verdict{Code: code}, err
		} else if original > 0 {
			return verdict(Outdated) // Its receiver then finds the original, and answers with that one's position.
		}
	} else {
		for last, err := range s.Checks().under(stored.key()) {
			if err != nil {
				return Verdict{}, err
			}
			if last.Version > s.Version(e.Since) && last.State != c.State {
				return verdict(Superseded)
			}
		}
	}
	stored.FollowsFailure, stored.FollowsSuccess = false, false
	if e.Format >= Format10 && c.State == CheckPending {
		for last, err := range s.Checks().under(stored.key()) {
			if err != nil {
				return Verdict{}, err
			}
			stored.FollowsFailure, stored.FollowsSuccess = last.hasFailed(), last.hasPassed()
		}
	}
	s.setRow(stored.key(), stored)
	s.Gate.Reports.Count++
	if s.Gate.Reports.Count >= KeptReports {
		s.Gate.Reports = Reports{Forgotten: s.Gate.Reports.Since, Since: s.Version(s.Position)}
	}
	return s.accept(e, Event{Kind: EventCheck, Check: c})
}

// JudgeReport returns what the reports after a position say to one that was decided then. It may outrank none that differs.
// A copy of one of them is accepted, and must change nothing. Original is then where that one was logged.
func (c Checks) JudgeReport(report Check, decided Position) (_ Code, original Position, _ error) {
	known := c.state.Version(decided)
	if known < c.state.Gate.Reports.Forgotten {
		return Superseded, 0, nil
	}
	for other, err := range c.under(namedChecksKey(report.Commit, report.Name)) {
		own := other.Actor == report.Actor
		switch {
		case err != nil:
			return 0, 0, err
		case other.Version <= known:
		case own && other.State == report.State && other.URL == report.URL:
			original = c.state.ChangedAt(refs.Ref{Version: other.Version})
		case own || (other.State != report.State && c.state.Settings.weighs(report.Name, report.Actor, other.Actor)):
			return Superseded, 0, nil
		}
	}
	return Accepted, original, nil
}

func (c *Check) hasFailed() bool { return c.State == CheckFailure || c.FollowsFailure }
func (c *Check) hasPassed() bool { return c.State == CheckSuccess || c.FollowsSuccess }

// MayBeLate reports whether a report is a success that would take the place of what may be a newer word: a failure,
// or the pending of a run that has begun since the check passed.
func (c Checks) MayBeLate(report Check) (bool, error) {
	if report.State != CheckSuccess {
		return false, nil
	}
	var (
		latest    Check
		hasPassed bool
	)
	for other, err := range c.under(namedChecksKey(report.Commit, report.Name)) {
		switch {
		case err != nil:
			return false, err
		case other.Actor != report.Actor && !c.state.Settings.weighs(report.Name, report.Actor, other.Actor):
			continue
		case other.hasFailed():
			return true, nil
		case other.Version > latest.Version:
			latest = other
		}
		hasPassed = hasPassed || other.hasPassed()
	}
	return hasPassed && latest.State == CheckPending, nil
}

// weighs reports whether two actors' words on a check are rivals. A reporter that a protection leaves out cannot hold up one that it names.
func (s Settings) weighs(name, one, other string) bool {
	required := false
	for _, p := range s.Protections {
		for _, check := range p.Checks {
			if check.Name == name && check.counts(one) && check.counts(other) {
				return true
			}
			required = required || check.Name == name
		}
	}
	return !required
}

func (r RequiredCheck) counts(actor string) bool {
	return len(r.Reporters) == 0 || slices.Contains(r.Reporters, actor)
}

// fitsRow reports whether the row that an entry makes, of its sender and of some text, is sure to fit in a table.
func (e *Entry) fitsRow(textBytes int) bool {
	const fixedBytes = 128
	return fixedBytes+len(e.Actor)+len(e.Agent)+textBytes <= refs.MaxRowBytes
}

func (c *Check) valid(e *Entry) bool {
	return !c.Commit.IsZero() && c.State <= CheckFailure && e.fitsRow(len(e.Actor)+2*len(c.Name)+len(c.URL))
}

func (s *State) setRow(key string, value any) {
	s.Refs.SetRow(refs.Row{Key: key, Version: s.Version(s.Position), Value: must(encoding.Marshal(value))}, uint64(s.Position))
}

// HasForgotten reports whether a row no longer counts, so that a checkpoint may leave it out.
func (f *Facts) HasForgotten(row refs.Row) bool {
	if kind := row.Key[:1]; kind == checkRows || kind == endRows {
		return row.Version <= f.Gate.Reports.Forgotten
	}
	if row.Key[:1] == droppedRows {
		return !f.Dropped.counts(row.Version)
	}
	return IsLeftByForks(row) && row.Version <= f.Descent.Inherited
}

// rowsOf yields the values of the rows that count, from a first key on. An error ends it.
func rowsOf[T any](s *State, prefix, first string) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for row, err := range s.Refs.Rows(prefix, first) {
			var value T
			if err == nil && s.HasForgotten(row) {
				continue
			}
			if err == nil {
				if err = decoding.Unmarshal(row.Value, &value); err != nil {
					err = undecodable("row", err)
				}
			}
			if !yield(value, err) || err != nil {
				return
			}
		}
	}
}

// Checks reads a state's checks.
type Checks struct{ state *State }

// Checks returns those of the state.
func (s *State) Checks() Checks { return Checks{s} }

func (c Checks) under(prefix string) iter.Seq2[Check, error] {
	return rowsOf[Check](c.state, prefix, "")
}

// Of yields the checks of a commit. An error ends it.
func (c Checks) Of(commit git.ID) iter.Seq2[Check, error] { return c.under(checksKey(commit)) }

// Judge returns what the protections of a ref say to the checks of a commit, and the name of the check that decides a refusal.
func (c Checks) Judge(ref string, commit git.ID) (code Code, name string, _ error) {
	return c.judgeBy(c.state.Settings, ref, commit)
}

func (c Checks) judgeBy(settings Settings, ref string, commit git.ID) (code Code, name string, _ error) {
	for required := range settings.ChecksOf(ref) {
		switch state, err := c.StateOf(commit, required); {
		case err != nil:
			return 0, "", err
		case state == CheckFailure:
			return ChecksFailed, required.Name, nil
		case state != CheckSuccess && code == Accepted:
			code, name = ChecksPending, required.Name
		}
	}
	return code, name, nil
}

// StateOf returns the latest word on a commit that counts. With none, the check is pending.
func (c Checks) StateOf(commit git.ID, required RequiredCheck) (CheckState, error) {
	var latest Check
	for check, err := range c.under(namedChecksKey(commit, required.Name)) {
		if err != nil {
			return CheckPending, err
		}
		if required.counts(check.Actor) && check.Version > latest.Version {
			latest = check
		}
	}
	return latest.State, nil
}

// ChecksOf yields the checks that a ref's protections require.
func (s Settings) ChecksOf(ref string) iter.Seq[RequiredCheck] {
	return func(yield func(RequiredCheck) bool) {
		for _, p := range s.Protections {
			for _, required := range p.Checks {
				if Matches(p.Pattern, ref) && !yield(required) {
					return
				}
			}
		}
	}
}
