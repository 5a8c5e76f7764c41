package wal

import (
	"math"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/git"
)

// FailedMerged starts the reason for dropping a search's culprit.
const FailedMerged = "a check has failed once it was merged with other changes, as "

// A queueEdit changes one queue within an entry. It keeps its first error, and is over after [queueEdit.store].
type queueEdit struct {
	Queue
	state *State
	event *Event
	err   error
	// ended is the landings that have been taken out of the queue, and are to end once it is stored.
	ended []WaitChange
	// blamed is that of the entry's [QueueStep].
	blamed []git.ID
}

func (s *State) editQueue(event *Event, branch string) *queueEdit {
	q, _ := s.QueueOf(branch)
	q.Chain, q.Searches = slices.Clone(q.Chain), slices.Clone(q.Searches)
	q.Cleared = slices.Concat(q.Cleared, make([][]Position, len(q.Searches)-len(q.Cleared)))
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
	q.Searches, q.Cleared = nil, nil
}

func (q *queueEdit) endSearch(i int) {
	q.release(q.Searches[i])
	q.Searches, q.Cleared = slices.Delete(q.Searches, i, i+1), slices.Delete(q.Cleared, i, i+1)
}

// endSearchesOn gives up those whose commits have a landing that was cleared, and will not land. Their suspects may have failed only beside it.
func (q *queueEdit) endSearchesOn(p Position) (ended bool) {
	for i := len(q.Searches) - 1; i >= 0; i-- {
		if slices.Contains(q.Cleared[i], p) {
			q.endSearch(i)
			ended = true
		}
	}
	return ended
}

// remove takes a landing out of the queue, with every candidate that has it. It reports whether there was one.
func (q *queueEdit) remove(p Position) (wasMember bool) {
	if i := slices.IndexFunc(q.Chain, func(c Candidate) bool { return c.Members.has(p) }); i >= 0 {
		q.cut(i)
		wasMember = true
	}
	if i := slices.IndexFunc(q.Searches, func(suspects Members) bool { return suspects.has(p) }); i >= 0 {
		q.endSearch(i)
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
		q.Searches, q.Cleared = append(q.Searches, q.Chain[0].Members), append(q.Cleared, nil)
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
	searches, cleared := q.Searches, q.Cleared
	q.Searches, q.Cleared = nil, nil
	for i, before := range searches {
		suspects, failed := q.narrow(before)
		if suspects == nil {
			continue
		}
		for _, m := range before {
			if m.Position == suspects[0].Position || q.state.Gate.Rules < Format10 {
				break
			}
			cleared[i] = append(slices.Clip(cleared[i]), m.Position)
		}
		// Only a server can see whether the cleared landings may still land.
		if len(suspects) == 1 && (len(cleared[i]) == 0 || slices.Contains(q.blamed, suspects.Commit())) {
			reason := FailedMerged + suspects.Commit().String() + ": " + failed
			q.ended = append(q.ended, WaitChange{Wait: q.wait(suspects[0].Position), Reason: reason})
			continue
		}
		q.Searches, q.Cleared = append(q.Searches, suspects), append(q.Cleared, cleared[i])
	}
}

// narrow frees the suspects that the checks have cleared, and returns the rest, if any, and the check that those have failed.
func (q *queueEdit) narrow(suspects Members) (_ Members, failed string) {
	state, failed := q.stateOf(suspects.Commit())
	if state != CheckFailure { // CI has taken its word back.
		q.release(suspects)
		return nil, ""
	}
	if len(suspects) == 1 {
		return suspects, failed
	}
	passed, end := 0, len(suspects)
	for _, n := range suspects.probes() {
		state, _ := q.stateOf(suspects[n-1].New)
		if state == CheckPending {
			return suspects, failed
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
	if !slices.ContainsFunc(q.Cleared, func(cleared []Position) bool { return cleared != nil }) {
		q.Cleared = nil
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
		if q.state.Gate.Rules >= Format10 {
			return q.setDeferred(w, true)
		}
		return q.end(event, WaitChange{Wait: w, Reason: "too many of the repository's branches have a merge queue at work"})
	}
	edit, place := q.state.editQueue(event, w.Branch), positionKey(w.Position)
	if edit.CandidateOf(w.Position).IsZero() && !edit.hasRow(freeKey(w.Branch)+place) && !edit.hasRow(parkedKey(w.Branch)+place) {
		edit.free(w)
	}
	return edit.store()
}

// dequeue takes a landing out of its branch's queue, if it is in one.
func (q Waits) dequeue(event *Event, w Wait, isDropped bool) error {
	if _, isAtWork := q.state.QueueOf(w.Branch); !isAtWork {
		return nil
	}
	edit := q.state.editQueue(event, w.Branch)
	if wasBeneath := isDropped && edit.endSearchesOn(w.Position); edit.remove(w.Position) || wasBeneath {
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
