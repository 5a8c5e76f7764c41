package wal

import "time"

// Window is how many positions past its stamp an entry may land. It bounds the
// memory of ids, and is counted in positions so that no clock is involved.
const Window Position = 8192

// A busy log passes a window in a second or two. So a push is stamped ahead of the log, by up to maxLead,
// and the state remembers that much more. Any lead is safe: it only decides how often a push is tried again.
const maxLead Position = 16 * Window

// LeadFor returns the lead that would let an entry land within d, at the log's recent pace.
func (s *State) LeadFor(d time.Duration) Position {
	recent := s.Position - s.Timeline.Ago(d)
	return min(recent-min(recent, Window), maxLead)
}

// IsFast reports whether the last push's receiver saw the log take over about 1,400 entries a second.
func (s *State) IsFast() bool { return s.Pushes.Lead > Window }

// reach returns the earliest position from which an entry may still be landing.
func (s *State) reach() Position { return s.Position - min(s.Position, Window+s.Pushes.Lead) }

// A Code says what became of an entry.
type Code uint8

// The codes are stored in checkpoints, so their values are fixed.
const (
	Accepted Code = iota
	// Void: the entry did not land within its window. Propose it anew.
	Void
	// Stale: the entry was prepared against a state that no longer serves, such as
	// one of a closed generation. Prepare it anew.
	Stale
	NoRepository
	Exists
	// Moved: a ref did not have the expected old value.
	Moved
	// Clash: one ref would be a folder of another, like x and x/y.
	Clash
	ProtectedFromWriter
	ProtectedFromForce
	ProtectedFromDelete
	// Outdated: the packs or settings that the entry replaces have changed.
	Outdated
	// Full: the entry would pass a bound on the state's size.
	Full
	// Repeated: the [Request] already has a [Receipt].
	Repeated
	// NotForward: an update that is [Update.ForwardOnly] needs force.
	NotForward
	// NoRoomForKey: the key's receipt would be more than its accounts may hold.
	NoRoomForKey
	// Refused is only found in the receipt of a [Refuse].
	Refused
	// DeletesDefault: the push deletes the default branch, and is not an administrator's.
	DeletesDefault
	// ProtectedFromPush: the ref takes only landings.
	ProtectedFromPush
	// The next three are only found in the answer to a [Landing].
	Conflict
	// Unlandable: the landing cannot be made as it was asked for.
	Unlandable
	// Withdrawn: the landing was not tried, and its request has no answer.
	Withdrawn
	// ProtectedFromShadow: the ref and another would be taken for each other, and one is protected. See [Namesakes].
	ProtectedFromShadow
	// TooOld: the log may have refused the [Request], and forgotten that.
	TooOld
	// Mirrored: the ref belongs to another host. See [Mirror].
	Mirrored
	// ChecksPending and ChecksFailed: a commit lacks a success for a [RequiredCheck].
	ChecksPending
	ChecksFailed
	// Superseded: the entry would undo a change of checks, waiting landings or shared hooks that is newer than its request.
	Superseded
	// ProtectedFromReplacement: the ref is under refs/replace/, and so could change what Git shows of a protected one.
	ProtectedFromReplacement
	// OtherHash: the entry's ids are not of the repository's hash.
	OtherHash
	// Queued: the ref takes only the candidates of its [Queue], or is in their folder.
	Queued
)

var codeText = map[Code]string{
	Accepted:                 "accepted",
	Void:                     "waited too long to be committed",
	Stale:                    "overtaken by a collection or another change",
	NoRepository:             "repository not found",
	Exists:                   "repository already exists",
	Moved:                    "ref does not have the expected value",
	Clash:                    "ref name clashes with another",
	ProtectedFromWriter:      "protected ref: you are not among its writers",
	ProtectedFromForce:       "protected ref: force-pushes are not allowed",
	ProtectedFromDelete:      "protected ref: it may not be deleted",
	Outdated:                 "overtaken by another change",
	Full:                     "the repository is at a limit",
	Repeated:                 "already answered",
	DeletesDefault:           "only an administrator may delete the default branch",
	NotForward:               "the update is not a fast-forward, or moves a tag: it needs force",
	NoRoomForKey:             "too many idempotency keys in the last hour; try again later",
	Refused:                  "refused",
	ProtectedFromPush:        "protected ref: it takes landings only, so push to refs/for/BRANCH",
	ProtectedFromReplacement: "refs are protected here, so only an administrator, or a writer whom a protection names for it, may write under refs/replace/",
	ProtectedFromShadow:      "a protected branch or tag may not share a name by which Git finds it with another ref: choose another name, or delete the other ref; an administrator can create the protected one with the push option keep-namesakes",
	TooOld:                   "the push began over an hour ago, and the repository has refused too many since to tell its copies; push again, or in parts",
	Mirrored:                 "the ref is mirrored from another host: push it there",
	ChecksPending:            "protected ref: the commit has yet to pass a required check",
	ChecksFailed:             "protected ref: the commit has failed a required check",
	Superseded:               "a later request has changed that since this one was made; read it before you try again",
	OtherHash:                "one of the repository and the change has the object format sha1, and the other sha256",
	Queued:                   "protected ref: only the merge queue may write it; have the change wait (-o wait to refs/for/BRANCH, wait_for_checks, or kedge revert --wait); to restore or delete the branch, first turn its queue off",
	Conflict:                 "the change conflicts with the branch",
	Unlandable:               "the change cannot be landed",
	Withdrawn:                "the server could not get to the change; try again shortly",
}

func (c Code) String() string { return codeText[c] }

// A Verdict is the log's answer to an entry.
type Verdict struct {
	_    struct{} `cbor:",toarray"`
	Code Code
	// Update is the index of the ref update that caused a push to be refused.
	Update   uint32
	Position Position
}

// An Outcome is how much a state knows about an entry.
type Outcome uint8

const (
	// Pending means the entry has not landed, and still may.
	Pending Outcome = iota
	// Decided means the verdict is final.
	Decided
	// Forgotten means the log has moved on so far that it may have applied the entry
	// and forgotten it. The proposer must claim neither success nor failure.
	Forgotten
)

// Outcome returns what has become of the entry with the given id.
func (s *State) Outcome(id EntryID) (Outcome, Verdict) {
	if first, ok := s.receipts.row(id.key()); ok {
		return Decided, first.verdict
	}
	switch {
	case id.Stamp < s.memoryFloor():
		return Forgotten, Verdict{}
	case s.Position >= id.Stamp+Window:
		return Decided, Verdict{Code: Void, Position: s.Position}
	}
	return Pending, Verdict{}
}

// OutcomeSince is Outcome for the proposer, who sent the entry when the log had reached a position. A purge
// forgets even the verdicts whose stamps lie ahead of it. Such an entry is stale if it lands again, but that is not its answer.
func (s *State) OutcomeSince(id EntryID, sent Position) (Outcome, Verdict) {
	if s.Log.Purged > sent {
		return Forgotten, Verdict{}
	}
	return s.Outcome(id)
}

// OutcomeOf is OutcomeSince for a proposal, of which the state can sometimes tell more. A push, a creation or a fork
// that is accepted leaves a repository, which must be deleted before it is purged. So with no deletion since, no purge has forgotten that.
func (s *State) OutcomeOf(p Proposal, sent Position) (Outcome, Verdict) {
	if !p.leavesAlive || s.Log.Purged <= sent || s.Log.Deleted > min(sent, p.after.Position) {
		return s.OutcomeSince(p.ID, sent)
	}
	if p.ID.Stamp < s.Log.Purged {
		return Decided, Verdict{Code: Void, Position: s.Position}
	}
	return s.Outcome(p.ID)
}

// memoryFloor is the least stamp of which every verdict is remembered. Ids are
// kept for a second window after they turn void, so that a proposer who is slow
// to look can still tell "void" from "applied long ago".
func (s *State) memoryFloor() Position {
	return max(s.Log.Purged, s.Position-min(s.Position, 2*Window))
}
