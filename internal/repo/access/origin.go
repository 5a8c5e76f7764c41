package access

import "kedge.dev/kedge/internal/log/wal"

// An Origin says when a request began, which may be long before it arrived. Its transport makes it once, and
// gives it to [Caller.Begin]. The zero value says that the request began when it arrived.
type Origin struct {
	Kind OriginKind
	// Since is a position that the log had reached by then. A false one can only get the request refused.
	Since wal.Position
	// Label, unless empty, is random, and tells a copy of a [Listed] request from a rival's with the same body.
	Label string
}

// An OriginKind says what the position of an [Origin] is.
type OriginKind int

// The kinds.
const (
	// Arrived has no position.
	Arrived OriginKind = iota
	// Named is for the repository exactly as it was at that position, in whatever the request changes.
	Named
	// Listed is a push whose client was shown its refs at that position or later.
	Listed
	// Lost is a push that came without the position of its listing. All that is known is that it was sent
	// after that position. If that is zero, it may be as old as the retention window.
	Lost
	// LostWithLabel is Lost from a client that is given a label with its position, and may have posted it before.
	LostWithLabel
)

// NamedAt returns the origin of a request that has named a position.
func NamedAt(since wal.Position) Origin { return Origin{Kind: Named, Since: since} }

// IsListed reports whether the origin is a [Listed].
func (o Origin) IsListed() bool { return o.Kind == Listed }

func (o Origin) isLost() bool { return o.Kind == Lost || o.Kind == LostWithLabel }

// named returns zero unless the client has named a position.
func (o Origin) named() wal.Position {
	if o.Kind != Named {
		return 0
	}
	return o.Since
}

// Begin says when the caller's request began. It comes before the request's first snapshot.
func (c *Caller) Begin(o Origin) {
	c.origin = o
	if o.Kind == Named {
		c.door.bind(o.Since)
	}
}

// Identity returns what the log is to know of the caller's push, from its origin and its first update.
func (c *Caller) Identity(first wal.Update) wal.Request {
	switch o := c.origin; {
	case !o.IsListed():
		return wal.Request{}
	case o.Label == "":
		return wal.Request{Since: &o.Since}
	default:
		return wal.LabelledRequest(c.Actor(), o.Label, o.Since, first)
	}
}

// Since returns the position to which the request is bound. It must have had a snapshot.
func (c *Caller) Since() wal.Position { return c.door.since }
