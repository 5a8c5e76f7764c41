package wal

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"math"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"kedge.dev/kedge/internal/git"
)

// A landing that waits is in the log, and so is the decision that it may land: each event
// reviews the landings that it bears on. Any server then merges those that are ready, as it does other landings.

// maxWaitsOnCommit bounds the work of one report. Otherwise only their sources bound the landings that wait.
const maxWaitsOnCommit = 1024

// A Wait is a landing that waits for its checks. A source has one at most, and keeps its objects from being collected.
type Wait struct {
	// Source and Branch are full names of branches. Commit is the source's value.
	Source string `cbor:"1,keyasint"`
	Commit git.ID `cbor:"2,keyasint"`
	Branch string `cbor:"3,keyasint"`
	// Order says how to merge, and with which token. It means nothing to the log, and events lack it.
	Order []byte `cbor:"4,keyasint,omitempty"`
	// The log takes the rest from the entry.
	Actor    string   `cbor:"5,keyasint,omitempty"`
	Agent    string   `cbor:"6,keyasint,omitempty"`
	Position Position `cbor:"7,keyasint,omitempty"`

	// The rest is set from format 10 on. Undoes is as in a [Landed].
	Undoes git.ID `cbor:"1200,keyasint,omitzero"`
	// Origin, unless zero, stands for the fork's branch that had the commit. That too has one landing at most.
	Origin git.ID `cbor:"1201,keyasint,omitzero"`
	// LandedAs, unless zero, is the commit by which the branch already has the source. No check matters, and a server only ends it.
	LandedAs git.ID `cbor:"1202,keyasint,omitzero"`
}

// SourceMoved is a reason for dropping a landing.
const SourceMoved = "the source has moved, or been deleted"

// noChange is for the receipt of the request that begins it.
func (w Wait) noChange() *NoChange {
	if w.LandedAs.IsZero() {
		return nil
	}
	return &NoChange{LandedAs: w.LandedAs}
}

// MaxOrderBytes bounds [Wait.Order], so that the longest names fit in a row beside it.
const MaxOrderBytes = 2900

// Request returns what makes all attempts at the landing one request, so that no stack has two.
func (w Wait) Request() Request {
	sum := sha256.Sum256([]byte(readyKey(w.Position)))
	return Request{ID: RequestID(sum[:])}
}

// A WaitChange is what an [Event] tells of a Wait: that it has begun, has landed as New, or is dropped for a Reason.
type WaitChange struct {
	Wait
	New    git.ID `cbor:"10,keyasint,omitzero"`
	Reason string `cbor:"11,keyasint,omitempty"`
	// IsIncluded, from format 10 on, says that this event has landed it beneath another commit.
	IsIncluded bool `cbor:"1210,keyasint,omitempty"`
}

// WaitCounts is what can be known of the waiting landings without reading a table.
type WaitCounts struct {
	All   int64 `cbor:"1,keyasint,omitempty"`
	Ready int64 `cbor:"2,keyasint,omitempty"`
	// Marker is like a hook's id. From its first wait on, servers find the repository as they do one with hooks.
	Marker string `cbor:"3,keyasint,omitempty"`
	// Spent, from format 9 on, counts the refs that no landing needs any longer. See keptsource.go.
	Spent int64 `cbor:"1100,keyasint,omitempty"`
	// Deferred, from format 10 on, counts those for whose queues there is no room.
	Deferred int64 `cbor:"1200,keyasint,omitempty"`
}

// HasReadyLandings reports whether there is work for a server.
func (f *Facts) HasReadyLandings() bool {
	mayMove := func(q Queue) bool { return q.Next() != Move{} || q.HasCulprits() }
	return f.Life == Alive && (f.Gate.WaitCounts.Ready+f.Gate.WaitCounts.Spent > 0 || slices.ContainsFunc(f.Gate.Queues, mayMove))
}

func waitKey(source string) string   { return waitRows + source + "\x00" }
func commitKey(commit git.ID) string { return commitRows + string(commit.Bytes()) }
func branchKey(branch string) string { return branchRows + branch + "\x00" }
func readyKey(p Position) string     { return readyRows + positionKey(p) }
func positionKey(p Position) string  { return string(binary.BigEndian.AppendUint64(nil, uint64(p))) }

// Waits reads and changes a state's waiting landings.
type Waits struct{ state *State }

// Waits returns those of the state.
func (s *State) Waits() Waits { return Waits{s} }

// Scan yields those whose sources start with a prefix and sort after a name. An error ends it.
func (q Waits) Scan(prefix, after string) iter.Seq2[Wait, error] {
	return rowsOf[Wait](q.state, waitRows+prefix, waitKey(after)+"\x00")
}

// Get returns the landing of a source. Its position is zero if there is none.
func (q Waits) Get(source string) (Wait, error) {
	for w, err := range rowsOf[Wait](q.state, waitKey(source), "") {
		return w, err
	}
	return Wait{}, nil
}

// Ready returns up to limit of those whose checks have passed, and which began after a position, oldest first.
func (q Waits) Ready(after Position, limit int) ([]Wait, error) {
	return q.named(readyRows, readyKey(after+1), limit)
}

// named returns the landings whose sources some rows name.
func (q Waits) named(prefix, first string, limit int) (waits []Wait, _ error) {
	for source, err := range rowsOf[string](q.state, prefix, first) {
		if err != nil || len(waits) == limit {
			return waits, err
		}
		if w, err := q.Get(source); err != nil {
			return nil, err
		} else if w.Position != 0 {
			waits = append(waits, w)
		}
	}
	return waits, nil
}

// of returns the ready landing at which l is an attempt. Its position is zero if there is none.
func (q Waits) of(branch string, l *Landing) (Wait, error) {
	found, err := q.named(readyKey(l.Waited), "", 1)
	if len(found) == 0 || found[0].Commit != l.Source || found[0].Branch != branch {
		return Wait{}, err
	}
	return found[0], err
}

func (q Waits) count(prefix string) (n int, _ error) {
	for _, err := range rowsOf[cbor.RawMessage](q.state, prefix, "") {
		if err != nil {
			return 0, err
		}
		n++
	}
	return n, nil
}

func (q Waits) setReady(w Wait, ready bool) error {
	s, key := q.state, readyKey(w.Position)
	n, err := q.count(key)
	switch {
	case ready && n == 0:
		s.setRow(key, w.Source)
		s.Gate.WaitCounts.Ready++
	case !ready && n > 0:
		s.Refs.DeleteRow(key, uint64(s.Position))
		s.Gate.WaitCounts.Ready--
	}
	return err
}

// hasEnded is for a landing that was read earlier in an entry. In a queue, the end of one can decide another's.
func (q Waits) hasEnded(event *Event, w Wait) (bool, error) {
	if len(event.Waits) == 0 {
		return false, nil
	}
	now, err := q.Get(w.Source)
	return now.Position != w.Position, err
}

// end removes a landing, and has an event tell of that.
func (q Waits) end(event *Event, how WaitChange) error {
	s := q.state
	if gone, err := q.hasEnded(event, how.Wait); gone || err != nil {
		return err
	}
	s.Refs.DeleteRow(waitKey(how.Source), uint64(s.Position))
	for _, name := range how.names() {
		s.Refs.DeleteRow(commitKey(name)+positionKey(how.Position), uint64(s.Position))
	}
	s.Refs.DeleteRow(branchKey(how.Branch)+positionKey(how.Position), uint64(s.Position))
	s.Gate.WaitCounts.All--
	how.Order = nil
	event.Waits = append(event.Waits, how)
	q.spend(how.Wait)
	return cmp.Or(q.setReady(how.Wait, false), q.setDeferred(how.Wait, false), q.dequeue(event, how.Wait, how.Reason != ""))
}

// judge makes a landing ready or not, or drops it, as its checks now say.
func (q Waits) judge(event *Event, w Wait) error {
	if gone, err := q.hasEnded(event, w); gone || err != nil {
		return err
	}
	settings := q.state.Settings
	code, name, err := q.state.Checks().Judge(w.Branch, w.Commit)
	switch err := cmp.Or(err, q.setDeferred(w, false)); {
	case err != nil:
		return err
	case !w.LandedAs.IsZero():
		return q.setReady(w, true)
	case code == ChecksFailed:
		return q.end(event, WaitChange{Wait: w, Reason: "a check has failed: " + name})
	case !settings.HasQueue(w.Branch):
		return cmp.Or(q.setReady(w, code == Accepted), q.dequeue(event, w, false))
	}
	if refusal := settings.permit(Update{Name: w.Branch, Old: someID, New: otherID}, w.Actor, true); refusal != Accepted {
		return q.end(event, WaitChange{Wait: w, Reason: refusal.String()})
	} else if code != Accepted {
		return cmp.Or(q.setReady(w, false), q.dequeue(event, w, false))
	}
	return cmp.Or(q.setReady(w, false), q.enqueue(event, w))
}

// follow drops the landings that an update has overtaken. One whose branch is rewritten could bring back what was removed.
func (q Waits) follow(event *Event, u Update) error {
	w, err := q.Get(u.Name)
	if err == nil && w.Position != 0 && u.New != w.Commit {
		err = q.end(event, WaitChange{Wait: w, Reason: SourceMoved})
	}
	if rewritten := u.Forced || u.New.IsZero(); err != nil || !rewritten {
		return err
	}
	waits, err := q.named(branchKey(u.Name), "", math.MaxInt)
	for i := 0; i < len(waits) && err == nil; i++ {
		err = q.end(event, WaitChange{Wait: waits[i], Reason: "the target has been rewritten or deleted"})
	}
	return err
}

// review follows an event's change.
func (q Waits) review(event *Event) error {
	for _, u := range event.Updates {
		if err := q.follow(event, u); err != nil {
			return err
		}
	}
	if event.Kind == EventConfigure {
		before := *q.state // A scan must not see its own writes.
		before.Refs = before.Refs.Clone()
		for w, err := range before.Waits().Scan("", "") {
			if err == nil {
				err = q.judge(event, w)
			}
			if err != nil {
				return err
			}
		}
	}
	if event.Check == nil {
		return nil
	}
	waits, err := q.named(commitKey(event.Check.Commit), "", maxWaitsOnCommit)
	for i := 0; i < len(waits) && err == nil; i++ {
		err = q.judge(event, waits[i])
	}
	return err
}

// endLanded ends the landings whose changes other requests have landed. They could otherwise land again, over a revert.
func (q Waits) endLanded(event *Event) error {
	for i := 0; i < len(event.Landed) && q.state.Gate.WaitCounts.All > 0; i++ {
		l := event.Landed[i]
		for _, name := range l.names(event.Updates[0].Name) {
			waits, err := q.Of(name)
			for _, w := range waits {
				if err == nil && w.Branch == event.Updates[0].Name {
					err = q.end(event, WaitChange{Wait: w, New: l.New})
				}
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// answered ends the wait, if any, of a landing that a stack has tried.
func (q Waits) answered(event *Event, branch string, l *Landing) error {
	if l.Waited == 0 || l.Code == Withdrawn {
		return nil
	}
	w, err := q.of(branch, l)
	switch {
	case err != nil || w.Position == 0:
		return err
	case l.Code == Accepted:
		return q.end(event, WaitChange{Wait: w, New: l.New})
	case len(l.Refusal) == 0:
		return q.end(event, WaitChange{Wait: w, Reason: l.Code.String()})
	}
	reason := strings.Replace(string(l.Refusal), "\x00", ": ", 1)
	return q.end(event, WaitChange{Wait: w, Reason: strings.ReplaceAll(reason, "\x00", ", ")})
}

// accept records an event that may bear on waiting landings.
func (s *State) accept(e *Entry, event Event) (Verdict, error) {
	if s.Gate.WaitCounts.All > 0 {
		if err := s.Waits().endIncluded(&event, e.Push); err != nil {
			return Verdict{}, err
		}
		if err := s.Waits().review(&event); err != nil {
			return Verdict{}, err
		}
	}
	if isStep := e.Push != nil && e.Push.Queue != nil; !isStep {
		if err := s.reviewQueues(&event); err != nil {
			return Verdict{}, err
		}
	}
	if !e.Format.Legacy().NoSetbacks {
		if err := s.Waits().endLanded(&event); err != nil {
			return Verdict{}, err
		}
		s.noteSetbacks(&event)
	}
	if err := s.Waits().admitDeferred(&event); err != nil {
		return Verdict{}, err
	}
	if e.Format >= Format10 {
		s.recordEnds(&event)
	}
	s.record(e, event)
	return verdict(Accepted)
}

// BeginWait has a landing wait, in place of any that its source has.
type BeginWait struct {
	Wait Wait `cbor:"1,keyasint"`
	// Marker is empty if the repository had one. It is tied to a generation, as in a [Subscribe].
	Marker string `cbor:"2,keyasint,omitempty"`

	// Believed is as in a [Stack], for one that is part of a push. Later candidates need its objects.
	Believed bool `cbor:"-"`
}

func (b *BeginWait) valid(e *Entry) bool {
	w := b.Wait
	isOfFormat10 := !cmp.Or(w.Undoes, w.Origin, w.LandedAs).IsZero()
	return !w.Commit.IsZero() && (e.Format >= Format10 || !isOfFormat10) && e.fitsRow(2*len(w.Source)+len(w.Branch)+len(w.Order))
}

func (b *BeginWait) apply(s *State, e *Entry) (Verdict, error) {
	if !s.aliveSince(e.Since) {
		return verdict(NoRepository)
	}
	if code := s.admit(e.Request, nil); code != Accepted {
		return verdict(code)
	}
	v, err := b.attempt(s, e)
	if err == nil {
		s.answer(e, e.Request, Receipt{Verdict: v, NoChange: b.Wait.noChange()})
	}
	return v, err
}

func (b *BeginWait) attempt(s *State, e *Entry) (Verdict, error) {
	source, _, err := s.Refs.Get(b.Wait.Source)
	if err != nil {
		return Verdict{}, err
	}
	if code, err := b.check(s, e, source.ID); err != nil || code != Accepted {
		return Verdict{Code: code}, err
	}
	event := Event{Kind: EventWait}
	if err := b.begin(s, e, &event); err != nil {
		return Verdict{}, err
	}
	return s.accept(e, event)
}

func (b *BeginWait) begin(s *State, e *Entry, event *Event) error {
	q, w := s.Waits(), b.Wait
	w.Actor, w.Agent = e.Actor, e.Agent
	w.Position = s.Position
	if e.Format >= Format10 {
		s.Gate.Rules = Format10
	}
	replaced, err := q.Replaced(w)
	for i := 0; i < len(replaced) && err == nil; i++ {
		err = q.end(event, WaitChange{Wait: replaced[i], Reason: "a later landing of the source has replaced it"})
	}
	if err == nil && s.Gate.WaitCounts.Spent > 0 {
		_, err = q.unspend(w.Source)
	}
	if err != nil {
		return err
	}
	s.setRow(waitKey(w.Source), w)
	for _, name := range w.names() {
		s.setRow(commitKey(name)+positionKey(w.Position), w.Source)
	}
	s.setRow(branchKey(w.Branch)+positionKey(w.Position), w.Source)
	s.Gate.WaitCounts.All++
	if s.Gate.WaitCounts.Marker == "" {
		s.Gate.WaitCounts.Marker = b.Marker
	}
	w.Order = nil
	event.Waits = append(event.Waits, WaitChange{Wait: w})
	return q.judge(event, w)
}

// check is given the value that the source has, or is about to have.
func (b *BeginWait) check(s *State, e *Entry, source git.ID) (Code, error) {
	w := b.Wait
	replaced, errEarlier := s.Waits().Replaced(w)
	var (
		rivals    int
		errRivals error
	)
	for _, name := range w.names() {
		n, err := s.Waits().count(commitKey(name))
		rivals, errRivals = max(rivals, n), cmp.Or(errRivals, err)
	}
	checks, _, errChecks := s.Checks().Judge(w.Branch, w.Commit)
	marked := s.Gate.WaitCounts.Marker != "" || (b.Marker != "" && e.Generation == s.Generation)
	switch err := cmp.Or(errEarlier, errRivals, errChecks); {
	case err != nil:
		return 0, err
	case !marked:
		return Stale, nil
	case source != w.Commit:
		return Moved, nil
	case slices.ContainsFunc(replaced, func(earlier Wait) bool { return earlier.Position > e.Since }):
		return Superseded, nil
	case !e.Format.Legacy().NoSetbacks && s.mayHaveSetback(w, e.Since):
		return Stale, nil
	case checks == ChecksFailed && w.LandedAs.IsZero():
		return checks, nil
	case rivals >= maxWaitsOnCommit:
		return Full, nil
	}
	return Accepted, nil
}

// DropWait drops the landing that began to wait at a position. With no reason, it ends one that has [Wait.LandedAs].
type DropWait struct {
	Source   string   `cbor:"1,keyasint"`
	Position Position `cbor:"2,keyasint"`
	Reason   string   `cbor:"3,keyasint"`
}

func (d *DropWait) apply(s *State, e *Entry) (Verdict, error) {
	w, err := s.Waits().Get(d.Source)
	switch {
	case err != nil:
		return Verdict{}, err
	case !s.aliveSince(e.Since):
		return verdict(NoRepository)
	case w.Position == 0 || w.Position != d.Position:
		return verdict(Outdated)
	}
	event, how := Event{Kind: EventWait}, WaitChange{Wait: w, Reason: d.Reason}
	if d.Reason == "" && !w.LandedAs.IsZero() {
		branch, _, err := s.Refs.Get(w.Branch)
		if err != nil {
			return Verdict{}, err
		}
		how.New = branch.ID
	}
	if err := s.Waits().end(&event, how); err != nil {
		return Verdict{}, err
	}
	return s.accept(e, event)
}
