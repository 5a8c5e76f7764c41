package wal

import (
	"iter"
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
// The log draws every conclusion that needs no objects and no tokens, in the entry that brings the news. [Queue.Next] and
// [Queue.Culprits] say what is left for a server, and a [QueueStep] is that. See journal/decisions/merge-queue.md.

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
	// Cleared, from format 10 on, has for each search the landings that are no longer suspects, and that its commits still have. It may be nil.
	Cleared [][]Position `cbor:"1200,keyasint,omitempty"`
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

// Next returns the zero Move if the chain can only wait.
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

// Culprits returns the commits of the searches that have one suspect left, each with the landings that it has cleared.
// That suspect may have failed only beside those, so it is dropped once a step says that they may all still land.
func (q Queue) Culprits() iter.Seq2[git.ID, []Position] {
	return func(yield func(git.ID, []Position) bool) {
		for i, cleared := range q.Cleared {
			if len(q.Searches[i]) == 1 && !yield(q.Searches[i].Commit(), cleared) {
				return
			}
		}
	}
}

// HasCulprits reports whether a server is to ask that.
func (q Queue) HasCulprits() bool {
	return slices.ContainsFunc(q.Searches, func(suspects Members) bool { return len(suspects) == 1 })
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

// FailureOf returns the failed commit for which a waiting landing is under suspicion, or zero.
func (q Queue) FailureOf(p Position) git.ID {
	for _, c := range q.Chain {
		if c.State == CheckFailure && c.Members.has(p) {
			return c.Members.Commit()
		}
	}
	for _, suspects := range q.Searches {
		if suspects.has(p) {
			return suspects.Commit()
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
