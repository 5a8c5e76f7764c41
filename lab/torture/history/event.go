// Package history is the record that a torture run leaves: what each client
// sent, what it got back and when, and which faults were in force. A history
// is a file of JSON lines in any order, so the files of several machines can be
// checked together, and a script can describe the faults that it injects.
package history

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// Time is nanoseconds since 1970.
type Time int64

var started = time.Now()

// Now is the wall clock at the program's start plus the monotonic time since,
// so that a step of the machine's clock cannot reorder events.
func Now() Time { return Time(started.UnixNano()).Add(time.Since(started)) }

// Add returns the time d after t.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns how long after u t is.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }

func (t Time) String() string { return time.Unix(0, int64(t)).UTC().Format("15:04:05.000000") }

// Kind is what an event records.
type Kind string

// The kinds of event. All but Fault and Delivery are requests of clients.
const (
	Push  Kind = "push"
	List  Kind = "list"
	Fetch Kind = "fetch"
	Fault Kind = "fault"
	// Past is a listing at an earlier position.
	Past Kind = "past"
	// Feed is a page of the change feed, and Delivery one that a webhook got.
	Feed     Kind = "feed"
	Delivery Kind = "delivery"
	// Policy reads or changes whether a repository's refs are locked.
	Policy Kind = "policy"
	// Revoke ends a token, and Use tries it or one narrowed from it.
	Revoke Kind = "revoke"
	Use    Kind = "use"
	// Call is any other request. Its answer is judged by the recorder alone.
	Call Kind = "call"
)

var kinds = []Kind{Push, List, Fetch, Fault, Past, Feed, Delivery, Policy, Revoke, Use, Call}

// Outcome is what a client learned.
type Outcome string

const (
	// OK is an acknowledged push, a listing, or a fetch with all its objects.
	OK Outcome = "ok"
	// Conflict is a push refused for a wrong old value.
	Conflict Outcome = "conflict"
	// Missing is a refusal because the server does not have an object.
	Missing Outcome = "missing"
	// Denied is a push that policy forbids, or a token that is not accepted.
	Denied Outcome = "denied"
	// Refused is any other refusal, or a request that was never sent.
	Refused Outcome = "refused"
	// Unknown is an answer that was cut off or never came. Such a push may
	// apply later, until a push that began after this answer changes one of its refs.
	Unknown Outcome = "unknown"
	// Wrong is an answer that claimed success and is malformed, incomplete or
	// contradicts itself.
	Wrong Outcome = "wrong"
)

// Effect is what a fault entitles its servers to. No effect excuses a wrong answer.
type Effect string

const (
	// Harmless faults, such as lost gossip, may only make servers slower.
	Harmless Effect = "harmless"
	// Impaired servers may fail requests or leave them unanswered.
	Impaired Effect = "impaired"
	// CutOff servers cannot reach storage, and must say so in time.
	CutOff Effect = "cut-off"
)

// Promise names what a script knows of an answer beforehand, from its own
// earlier requests to a repository that nobody else uses.
type Promise string

// The promises that scripts check. lab/torture.md says what each means.
const (
	Incarnation   Promise = "incarnation"
	Abandoned     Promise = "abandoned"
	NoEarlyExpiry Promise = "no-early-expiry"
	Intact        Promise = "intact"
	NoDiscard     Promise = "no-discard"
	DefaultBranch Promise = "default-branch"
	SameAnswer    Promise = "same-answer"
	Deepens       Promise = "deepens"
	ForkedLFS     Promise = "forked-lfs"
	Collected     Promise = "collected"
	Exact         Promise = "exact"
	Revoked       Promise = "revoked"
	Landed        Promise = "landed"
	Listed        Promise = "listed"
	Private       Promise = "private"
	Undeleted     Promise = "undeleted"
	Copied        Promise = "copied"
	Mirrored      Promise = "mirrored"
	OwnKeys       Promise = "own-keys"
)

// Span is the time in which something happened.
type Span struct {
	Start Time `json:"start"`
	End   Time `json:"end"`
}

// Update is one ref's part of a push. An empty value means no ref.
type Update struct {
	Ref string `json:"ref"`
	Old string `json:"old,omitempty"`
	New string `json:"new,omitempty"`
}

// Ref is one line of a listing.
type Ref struct {
	Name  string `json:"n"`
	Value string `json:"v"`
}

// Change is one event of the change feed. Only pushes have updates.
type Change struct {
	Position uint64   `json:"position"`
	Updates  []Update `json:"updates,omitempty"`
}

// Origin is the request that made a fork.
type Origin struct {
	Parent   string `json:"parent"`
	Position uint64 `json:"position"`
	Start    Time   `json:"start"`
	End      Time   `json:"end"`
}

// Event is one operation or one fault.
type Event struct {
	Kind Kind `json:"kind"`
	// Start is before the first byte was sent or the fault injected, and End
	// after the last byte was read or the fault healed.
	Start Time `json:"start"`
	End   Time `json:"end"`
	// Resumed is when a client that had stopped reading by choice went on.
	Resumed Time `json:"resumed,omitempty"`
	// Server is a base URL. A fault without one strikes every server.
	Server string `json:"server,omitempty"`
	// How names the kind of request or fault, for people and for counts.
	How     string  `json:"how,omitempty"`
	Client  string  `json:"client,omitempty"`
	Repo    string  `json:"repo,omitempty"`
	Outcome Outcome `json:"outcome,omitempty"`
	Message string  `json:"message,omitempty"`

	// Raw marks an answer that was cut off in a body that has no place for a message.
	Raw bool `json:"raw,omitempty"`

	// Updates are a push's. All belong to one family.
	Updates []Update `json:"updates,omitempty"`
	// Refs are a listing's, sorted by name. It claims to hold every ref that
	// starts with one of Prefixes.
	Refs     []Ref    `json:"refs,omitempty"`
	Prefixes []string `json:"prefixes,omitempty"`
	// Want is the commit that a fetch asked for.
	Want string `json:"want,omitempty"`
	// Seen is when the stored commits that a fetch or push relies on were last
	// known to be a ref's value. They are promised for the retention from then.
	// It is zero for a push that carries all that it needs.
	Seen Time `json:"seen,omitempty"`
	// Listed is when the listing of a push began, if that was before its Start.
	Listed Time `json:"listed,omitempty"`
	// Needs are the stored commits that a push relies on.
	Needs []string `json:"needs,omitempty"`
	// Parents has the parent of each commit that a push names or carries, or "" for a root.
	Parents map[string]string `json:"parents,omitempty"`

	// Position is the place in the log that an answer of the API named.
	Position uint64 `json:"position,omitempty"`
	// Key is a push's idempotency key, or the id of the token to be revoked.
	Key string `json:"key,omitempty"`
	// Changes claim to be all that lie after After, up to and including Through.
	Changes []Change `json:"changes,omitempty"`
	After   uint64   `json:"after,omitempty"`
	Through uint64   `json:"through,omitempty"`
	// Locked is what the policy has been since the position Revision.
	Locked   bool   `json:"locked,omitempty"`
	Revision uint64 `json:"revision,omitempty"`
	// Origin marks a listing of a fork that nobody has pushed to.
	Origin *Origin `json:"origin,omitempty"`

	// Promise is broken by any outcome but OK, Refused and Unknown.
	Promise Promise `json:"promise,omitempty"`

	Effect Effect `json:"effect,omitempty"`
	// Backup marks a fault that put Repo, or the whole bucket if there is none,
	// back to how it was at some moment of this span.
	Backup *Span `json:"backup,omitempty"`
	// A fault was certainly in force from Active to Healing.
	Active  Time `json:"active,omitempty"`
	Healing Time `json:"healing,omitempty"`
}

// Family names the set of refs that one push may update together with ref: its
// folder, such as refs/heads/a/, or the ref alone if it is directly under
// refs/heads/ or the like.
func Family(ref string) string {
	if strings.Count(ref, "/") < 3 {
		return ref
	}
	return ref[:strings.LastIndexByte(ref, '/')+1]
}

// Covers reports whether a listing claims to show all of a family.
func (e *Event) Covers(family string) bool {
	return slices.ContainsFunc(e.Prefixes, func(p string) bool { return strings.HasPrefix(family, p) })
}

// Value returns what a listing shows for a ref.
func (e *Event) Value(ref string) string {
	i, found := slices.BinarySearchFunc(e.Refs, ref, func(r Ref, name string) int { return strings.Compare(r.Name, name) })
	if !found {
		return ""
	}
	return e.Refs[i].Value
}

// WaitingSince is when the client began to wait for the end of its answer.
func (e *Event) WaitingSince() Time { return max(e.Start, e.Resumed) }

// MayApply reports whether the event is a push that was not refused.
func (e *Event) MayApply() bool {
	return e.Kind == Push && (e.Outcome == OK || e.Outcome == Unknown || e.Outcome == Wrong)
}

// Strikes reports whether a fault concerns an operation's server and repository.
func (e *Event) Strikes(operation *Event) bool {
	sameServer := e.Server == "" || e.Server == operation.Server
	sameRepo := e.Repo == "" || e.Repo == operation.Repo
	return sameServer && sameRepo
}

func (e *Event) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%v +%v %s (%s) %s/%s", e.Start, e.End.Sub(e.Start).Round(time.Microsecond), e.Kind, e.How, e.Server, e.Repo)
	for _, u := range e.Updates {
		fmt.Fprintf(&b, " %s:%.8s>%.8s", u.Ref, u.Old, u.New)
	}
	if e.Want != "" {
		fmt.Fprintf(&b, " %s", e.Want)
	}
	if e.Key != "" {
		fmt.Fprintf(&b, " key %s", e.Key)
	}
	if e.Kind == Feed || e.Kind == Delivery {
		fmt.Fprintf(&b, " (%d, %d]", e.After, e.Through)
	}
	if e.Position != 0 {
		fmt.Fprintf(&b, " at %d", e.Position)
	}
	fmt.Fprintf(&b, ": %s%s", e.Outcome, e.Effect)
	if e.Message != "" {
		fmt.Fprintf(&b, " %q", e.Message)
	}
	return b.String()
}
