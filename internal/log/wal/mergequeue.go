package wal

import (
	"math"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/git"
)

// A branch with a merge queue takes only a commit that has itself passed the branch's checks.
//
// A waiting landing that has passed them alone is free. A server merges free ones into a candidate, on top of the last
// candidate, so the chain of them is tested side by side. The branch moves to the last that has passed. If the first fails,
// its members become a search, and those of the others are free again. A search tests the commits between its members,
// apart from the chain, so one culprit sets the chain back only once.
//
// The log draws every conclusion that needs no objects and no tokens, in the entry that brings the news. [Queue.Next]
// says what is left for a server, and a [QueueStep] is that. See journal/decisions/merge-queue.md.

// CandidatePrefix starts the name of each candidate's ref.
const CandidatePrefix = "refs/queue/"

// These decide verdicts, so their values are fixed.
const (
	// MaxMembers bounds the changes in a candidate, and maxChain the candidates in a chain.
	MaxMembers = 64
	maxChain   = 32
	// A queue has up to maxSearches at once, and each round of one splits its suspects searchWays ways.
	maxSearches = 16
	searchWays  = 4
	// maxQueues bounds a repository's branches whose queues are at work.
	maxQueues = 32
)

// A Queue is that of one branch, while it has anything in it. Its slices are shared between states.
type Queue struct {
	Branch string `cbor:"1,keyasint"`
	// Chain is candidates, each made on the one before, and the first on the branch.
	Chain []Candidate `cbor:"2,keyasint,omitempty"`
	// Searches each end in a commit that has failed, and were made on one that had not.
	Searches []Members `cbor:"3,keyasint,omitempty"`
	// Free counts the rows of that kind.
	Free int64 `cbor:"4,keyasint,omitempty"`
	// Untidy says that the branch's refs under [CandidatePrefix] are not those of [Queue.Commits].
	Untidy bool `cbor:"5,keyasint,omitempty"`
}

// A Candidate is some changes, merged.
type Candidate struct {
	Members Members    `cbor:"1,keyasint"`
	State   CheckState `cbor:"2,keyasint,omitempty"`
}

// A Member is the [Wait] that began at a position, and the commit that has it and the members before it.
type Member struct {
	_        struct{} `cbor:",toarray"`
	Position Position
	New      git.ID
	// IsSource says that New is the landing's own commit. That has passed, so CI is not asked again.
	IsSource bool
}

// Members are in the order in which they were merged.
type Members []Member

// Commit returns the one that has them all.
func (m Members) Commit() git.ID { return m[len(m)-1].New }

func (m Members) has(p Position) bool {
	return slices.ContainsFunc(m, func(one Member) bool { return one.Position == p })
}

// probes returns the lengths of the beginnings of some suspects that a round tests, the shortest first.
func (m Members) probes() (lengths []int) {
	for i := 1; i < searchWays; i++ {
		if n := i * len(m) / searchWays; n > 0 && !slices.Contains(lengths, n) {
			lengths = append(lengths, n)
		}
	}
	return lengths
}

// A Move is what a server is to do for a queue.
type Move struct {
	// Land is how many of the chain's candidates the branch is to take.
	Land int
	// Build asks for another candidate, and Tidy only for the right refs.
	Build, Tidy bool
}

// Next returns the zero Move if the queue can only wait.
func (q Queue) Next() Move {
	failed := false
	for i, c := range slices.Backward(q.Chain) {
		if c.State == CheckSuccess {
			return Move{Land: i + 1}
		}
		failed = failed || c.State == CheckFailure
	}
	// A lone change is tested at once. The longer the chain, the more changes another run of CI must be worth.
	depth := len(q.Chain)
	if !failed && depth < maxChain && q.Free >= int64(min(max(depth*depth, 1), MaxMembers)) {
		return Move{Build: true}
	}
	return Move{Tidy: q.Untidy}
}

// Tail returns the commit on which the next candidate is made, given the branch's value.
func (q Queue) Tail(tip git.ID) git.ID {
	if len(q.Chain) == 0 {
		return tip
	}
	return q.Chain[len(q.Chain)-1].Members.Commit()
}

// Commits returns those that need refs: the ones to be tested, and the ones that keep a search's objects.
func (q Queue) Commits() map[git.ID]bool {
	commits := make(map[git.ID]bool)
	add := func(m Members) {
		if !m[len(m)-1].IsSource {
			commits[m.Commit()] = true
		}
	}
	for _, c := range q.Chain {
		add(c.Members)
	}
	for _, suspects := range q.Searches {
		add(suspects)
		for _, n := range suspects.probes() {
			add(suspects[:n])
		}
	}
	return commits
}

// CandidateOf returns the next commit on which a waiting landing depends. It is zero if the landing is in no candidate.
func (q Queue) CandidateOf(p Position) git.ID {
	for _, c := range q.Chain {
		if c.Members.has(p) {
			return c.Members.Commit()
		}
	}
	for _, suspects := range q.Searches {
		for _, n := range append(suspects.probes(), len(suspects)) {
			if suspects[:n].has(p) {
				return suspects[n-1].New
			}
		}
	}
	return git.ID{}
}

// CandidateRef returns the name of a candidate's ref.
func CandidateRef(branch string, commit git.ID) string {
	return candidateFolder(branch) + commit.String()
}

func candidateFolder(branch string) string {
	return CandidatePrefix + strings.TrimPrefix(branch, "refs/heads/") + "/"
}

// HasQueue reports whether a protection gives a ref one.
func (s Settings) HasQueue(ref string) bool {
	return slices.ContainsFunc(s.Protections, func(p Protection) bool { return p.Queue && Matches(p.Pattern, ref) }) &&
		strings.HasPrefix(ref, "refs/heads/")
}

// HasQueues reports whether any protection asks for one.
func (s Settings) HasQueues() bool {
	return slices.ContainsFunc(s.Protections, func(p Protection) bool { return p.Queue })
}

// QueueOf returns that of a branch, which may be empty.
func (f *Facts) QueueOf(branch string) (_ Queue, isAtWork bool) {
	if i := slices.IndexFunc(f.Gate.Queues, func(q Queue) bool { return q.Branch == branch }); i >= 0 {
		return f.Gate.Queues[i], true
	}
	return Queue{Branch: branch}, false
}

// CandidateUpdates returns those that give a queue its refs. They delete only refs that are named for their own value,
// which includes the ones that a fork, an undelete or a restore has brought.
func (s *State) CandidateUpdates(q Queue) (updates []Update, _ error) {
	missing := q.Commits()
	for ref, err := range s.Refs.Scan(candidateFolder(q.Branch), "") {
		switch {
		case err != nil:
			return nil, err
		case ref.Name != CandidateRef(q.Branch, ref.ID):
		case missing[ref.ID]:
			delete(missing, ref.ID)
		default:
			updates = append(updates, Update{Name: strings.Clone(ref.Name), Old: ref.ID})
		}
	}
	for id := range missing {
		updates = append(updates, Update{Name: CandidateRef(q.Branch, id), New: id})
	}
	slices.SortFunc(updates, func(a, b Update) int { return strings.Compare(a.Name, b.Name) })
	return updates, nil
}

func freeKey(branch string) string   { return freeRows + branch + "\x00" }
func parkedKey(branch string) string { return parkedRows + branch + "\x00" }

// Free returns up to limit of a queue's landings that are in no candidate, and could be, oldest first.
func (q Waits) Free(branch string, limit int) ([]Wait, error) {
	return q.named(freeKey(branch), "", limit)
}

// At returns the landing on a branch that began to wait at a position. Its position is zero if there is none.
func (q Waits) At(branch string, p Position) (Wait, error) {
	found, err := q.named(branchKey(branch)+positionKey(p), "", 1)
	if len(found) == 0 {
		return Wait{}, err
	}
	return found[0], err
}

// A queueEdit changes one queue within an entry. It keeps its first error, and is over after [queueEdit.store].
type queueEdit struct {
	Queue
	state *State
	event *Event
	err   error
	// ended is the landings that have been taken out of the queue, and are to end once it is stored.
	ended []WaitChange
}

func (s *State) editQueue(event *Event, branch string) *queueEdit {
	q, _ := s.QueueOf(branch)
	q.Chain, q.Searches = slices.Clone(q.Chain), slices.Clone(q.Searches)
	return &queueEdit{Queue: q, state: s, event: event}
}

func (q *queueEdit) fail(err error) {
	if q.err == nil {
		q.err = err
	}
}

func (q *queueEdit) wait(p Position) Wait {
	w, err := q.state.Waits().At(q.Branch, p)
	q.fail(err)
	return w
}

func (q *queueEdit) hasRow(key string) bool {
	n, err := q.state.Waits().count(key)
	q.fail(err)
	return n > 0
}

func (q *queueEdit) deleteRow(key string) (existed bool) {
	existed = q.hasRow(key)
	if existed {
		q.state.Refs.DeleteRow(key, uint64(q.state.Position))
	}
	return existed
}

func (q *queueEdit) free(w Wait) {
	if w.Position != 0 {
		q.state.setRow(freeKey(q.Branch)+positionKey(w.Position), w.Source)
		q.Free++
	}
}

func (q *queueEdit) unfree(p Position) (wasFree bool) {
	wasFree = q.deleteRow(freeKey(q.Branch) + positionKey(p))
	if wasFree {
		q.Free--
	}
	return wasFree
}

func (q *queueEdit) release(members Members) {
	for _, m := range members {
		q.free(q.wait(m.Position))
	}
}

// unpark frees the landings that did not fit on the chain as it was.
func (q *queueEdit) unpark() {
	parked, err := q.state.Waits().named(parkedKey(q.Branch), "", math.MaxInt)
	q.fail(err)
	for _, w := range parked {
		q.deleteRow(parkedKey(q.Branch) + positionKey(w.Position))
		q.free(w)
	}
}

// cut gives up all of the chain but its first candidates.
func (q *queueEdit) cut(kept int) {
	for _, c := range q.Chain[kept:] {
		q.release(c.Members)
	}
	q.Chain = q.Chain[:kept]
	q.unpark()
}

// reset gives up every candidate.
func (q *queueEdit) reset() {
	q.cut(0)
	for _, suspects := range q.Searches {
		q.release(suspects)
	}
	q.Searches = nil
}

// remove takes a landing out of the queue, with every candidate that has it. It reports whether there was one.
func (q *queueEdit) remove(p Position) (wasMember bool) {
	if i := slices.IndexFunc(q.Chain, func(c Candidate) bool { return c.Members.has(p) }); i >= 0 {
		q.cut(i)
		wasMember = true
	}
	if i := slices.IndexFunc(q.Searches, func(suspects Members) bool { return suspects.has(p) }); i >= 0 {
		q.release(q.Searches[i])
		q.Searches = slices.Delete(q.Searches, i, i+1)
		wasMember = true
	}
	q.unfree(p)
	q.deleteRow(parkedKey(q.Branch) + positionKey(p))
	return wasMember
}

func (q *queueEdit) stateOf(commit git.ID) (_ CheckState, failed string) {
	code, name, err := q.state.Checks().Judge(q.Branch, commit)
	q.fail(err)
	switch code {
	case Accepted:
		return CheckSuccess, ""
	case ChecksFailed:
		return CheckFailure, name
	default:
		return CheckPending, ""
	}
}

// settle draws the conclusions of the checks, and stores the queue.
func (q *queueEdit) settle() error {
	for i := range q.Chain {
		q.Chain[i].State, _ = q.stateOf(q.Chain[i].Members.Commit())
	}
	q.narrowSearches()
	// A later candidate's failure may be an earlier one's fault.
	if len(q.Chain) > 0 && q.Chain[0].State == CheckFailure && q.Next().Land == 0 && len(q.Searches) < maxSearches {
		q.Searches = append(q.Searches, q.Chain[0].Members)
		q.Chain = q.Chain[1:]
		q.cut(0)
		q.narrowSearches()
	}
	updates, err := q.state.CandidateUpdates(q.Queue)
	q.fail(err)
	q.Untidy = len(updates) > 0
	return q.store()
}

func (q *queueEdit) narrowSearches() {
	var left []Members
	for _, suspects := range q.Searches {
		if suspects = q.narrow(suspects); suspects != nil {
			left = append(left, suspects)
		}
	}
	q.Searches = left
}

// narrow frees the suspects that the checks have cleared, and returns the rest, or nil once the search is over.
func (q *queueEdit) narrow(suspects Members) Members {
	state, failed := q.stateOf(suspects.Commit())
	if state != CheckFailure { // CI has taken its word back.
		q.release(suspects)
		return nil
	}
	if len(suspects) == 1 {
		reason := "a check has failed once it was merged with other changes, as " + suspects.Commit().String() + ": " + failed
		q.ended = append(q.ended, WaitChange{Wait: q.wait(suspects[0].Position), Reason: reason})
		return nil
	}
	passed, end := 0, len(suspects)
	for _, n := range suspects.probes() {
		state, _ := q.stateOf(suspects[n-1].New)
		if state == CheckPending {
			return suspects
		} else if state == CheckFailure {
			end = n
			break
		}
		passed = n
	}
	q.release(suspects[:passed])
	q.release(suspects[end:])
	return q.narrow(suspects[passed:end])
}

func (q *queueEdit) store() error {
	s := q.state
	queues := slices.DeleteFunc(slices.Clone(s.Gate.Queues), func(other Queue) bool { return other.Branch == q.Branch })
	if len(q.Chain) == 0 {
		q.Chain = nil // As it is after a checkpoint.
	}
	if len(q.Searches) == 0 {
		q.Searches = nil
	}
	if q.Chain != nil || q.Searches != nil || q.Free > 0 || q.Untidy {
		queues = append(queues, q.Queue)
	}
	s.Gate.Queues = nil
	if len(queues) > 0 {
		s.Gate.Queues = queues
	}
	for _, how := range q.ended {
		if how.Position != 0 && q.err == nil {
			q.fail(s.Waits().end(q.event, how))
		}
	}
	return q.err
}

// enqueue is for a landing that has passed its checks alone.
func (q Waits) enqueue(event *Event, w Wait) error {
	if _, isAtWork := q.state.QueueOf(w.Branch); !isAtWork && len(q.state.Gate.Queues) >= maxQueues {
		return q.end(event, WaitChange{Wait: w, Reason: "too many of the repository's branches have a merge queue at work"})
	}
	edit, place := q.state.editQueue(event, w.Branch), positionKey(w.Position)
	if edit.CandidateOf(w.Position).IsZero() && !edit.hasRow(freeKey(w.Branch)+place) && !edit.hasRow(parkedKey(w.Branch)+place) {
		edit.free(w)
	}
	return edit.store()
}

// dequeue takes a landing out of its branch's queue, if it is in one.
func (q Waits) dequeue(event *Event, w Wait) error {
	if _, isAtWork := q.state.QueueOf(w.Branch); !isAtWork {
		return nil
	}
	edit := q.state.editQueue(event, w.Branch)
	if edit.remove(w.Position) {
		return edit.settle()
	}
	return edit.store()
}

// reviewQueues follows an event that is no step. A candidate is worthless once its branch has moved, and without its ref it may lose its objects.
func (s *State) reviewQueues(event *Event) error {
	for _, before := range s.Gate.Queues {
		folder := candidateFolder(before.Branch)
		upsets := func(u Update) bool {
			return u.Old != u.New && (u.Name == before.Branch || strings.HasPrefix(u.Name, folder))
		}
		isUpset := slices.ContainsFunc(event.Updates, upsets)
		isChecked := event.Check != nil && before.Commits()[event.Check.Commit]
		if !isUpset && !isChecked && event.Kind != EventConfigure {
			continue
		}
		edit := s.editQueue(event, before.Branch)
		if isUpset {
			edit.reset()
		}
		if err := edit.settle(); err != nil {
			return err
		}
	}
	return nil
}
