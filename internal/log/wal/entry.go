package wal

import (
	"encoding/binary"
	"errors"
	"slices"

	"kedge.dev/kedge/internal/git"
)

// An EntryID makes an entry apply at most once, however often it is logged.
type EntryID struct {
	_ struct{} `cbor:",toarray"`
	// Stamp is a position that the log had reached when the entry was made, plus a push's lead.
	// The entry is void if it lands more than [Window] after it.
	Stamp Position
	Nonce Nonce
}

// key begins with the stamp, so that the rows of recent entries lie together.
func (id EntryID) key() (key RequestID) {
	binary.BigEndian.PutUint32(key[:], uint32(id.Stamp))
	copy(key[4:], id.Nonce[:])
	return key
}

// An Entry proposes one change to a repository. Exactly one of its operations
// is set.
//
// An entry can land at any later time, so it says what it was prepared from:
//
//	field       guards against                                        verdict
//	ID.Stamp    applying twice, after its first verdict is forgotten  Void
//	Generation  naming objects that collection has since removed      Stale
//	After       a log that an older index has put in place of its own Stale
//	Since       a later repository of the name, or refs that have     Stale for a push,
//	            changed and changed back                              else a refusal
//	Since       a later [Restore]                                     Stale
//
// [Void] and [Stale] are not refusals. A proposer whose client is still waiting may prepare
// the entry again, with later values, if nothing that it changes has changed since. Seen and Dates guard nothing.
type Entry struct {
	ID EntryID `cbor:"1,keyasint"`
	// Generation is that of the state against which the entry was prepared.
	Generation Generation `cbor:"2,keyasint,omitempty"`
	// UnixMillis is by the proposer's clock. It is only shown.
	UnixMillis int64 `cbor:"3,keyasint"`
	// Actor is the subject of the proposer's token, and Agent its agent. No verdict depends on the agent.
	Actor string `cbor:"4,keyasint,omitempty"`
	Agent string `cbor:"21,keyasint,omitempty"`
	// RequestName is what the logs of the proposer call the request. It is only shown, and is set from format 9 on.
	RequestName string `cbor:"73,keyasint,omitempty"`
	// Seen is a time mark for a position of the log that After identifies.
	Seen TimeMark `cbor:"5,keyasint,omitzero"`
	// Dates are of that log too.
	Dates Dates `cbor:"100,keyasint,omitempty"`
	// ExpiredKeys is the position of that log up to which keys have had their [KeyLifetime].
	ExpiredKeys Position `cbor:"101,keyasint,omitempty"`
	// Tails has the tails of the packs that the entry links, by the names
	// of their links. They are in the bucket too, and are repeated here to save every
	// replica a read.
	Tails map[string][]byte `cbor:"6,keyasint,omitempty"`
	// After is the log that the proposer had applied. The entry is stale in any
	// log that does not continue it.
	After Fingerprint `cbor:"7,keyasint,omitzero"`
	// Since is the position of the log when the change was requested. The entry does not
	// apply if the repository has been deleted since, or one of its refs has changed.
	Since Position `cbor:"8,keyasint,omitempty"`
	// Format is that of the rules by which the entry is judged. Its proposer sets it from the bucket's level.
	Format Format `cbor:"9,keyasint,omitempty"`
	// Request is the one that a [Push], a [BeginWait] or a [Refuse] answers. A [Check] or a [ShareHook] has only its Since.
	Request Request `cbor:"20,keyasint,omitzero"`
	// Needs and NeedsTag told committers of formats 5 to 8 which files to read back. See [Proposal.RecordsToFind].
	Needs    []string `cbor:"90,keyasint,omitempty"`
	NeedsTag string   `cbor:"143,keyasint,omitempty"`
	// Attach names the shared hooks that are to get the entry's event, and all later ones.
	Attach []string `cbor:"171,keyasint,omitempty"`

	Push      *Push      `cbor:"10,keyasint,omitempty"`
	Touch     *Touch     `cbor:"11,keyasint,omitempty"`
	Create    *Create    `cbor:"12,keyasint,omitempty"`
	Configure *Configure `cbor:"13,keyasint,omitempty"`
	Delete    *Delete    `cbor:"14,keyasint,omitempty"`
	Purge     *Purge     `cbor:"15,keyasint,omitempty"`
	Repack    *Repack    `cbor:"16,keyasint,omitempty"`
	Condemn   *Condemn   `cbor:"17,keyasint,omitempty"`
	Intend    *Intend    `cbor:"18,keyasint,omitempty"`
	Revoke    *Revoke    `cbor:"19,keyasint,omitempty"`

	Fork        *Fork        `cbor:"30,keyasint,omitempty"`
	Repin       *Repin       `cbor:"140,keyasint,omitempty"`
	Hold        *Hold        `cbor:"31,keyasint,omitempty"`
	Release     *Release     `cbor:"32,keyasint,omitempty"`
	Subscribe   *Subscribe   `cbor:"33,keyasint,omitempty"`
	Unsubscribe *Unsubscribe `cbor:"34,keyasint,omitempty"`
	Acknowledge *Acknowledge `cbor:"35,keyasint,omitempty"`
	ShareHook   *ShareHook   `cbor:"172,keyasint,omitempty"`
	Forget      *Forget      `cbor:"36,keyasint,omitempty"`
	Restore     *Restore     `cbor:"37,keyasint,omitempty"`
	Derive      *Derive      `cbor:"38,keyasint,omitempty"`
	Refuse      *Refuse      `cbor:"39,keyasint,omitempty"`
	Ask         *Ask         `cbor:"45,keyasint,omitempty"`
	Consent     *Consent     `cbor:"46,keyasint,omitempty"`
	Abandon     *Abandon     `cbor:"47,keyasint,omitempty"`

	AddLFS     *AddLFS     `cbor:"110,keyasint,omitempty"`
	RewriteLFS *RewriteLFS `cbor:"111,keyasint,omitempty"`
	Skip       *Skip       `cbor:"102,keyasint,omitempty"`

	BeginUpload  *BeginUpload  `cbor:"50,keyasint,omitempty"`
	FinishUpload *FinishUpload `cbor:"51,keyasint,omitempty"`

	Claim *Claim `cbor:"130,keyasint,omitempty"`
	Ban   *Ban   `cbor:"180,keyasint,omitempty"`

	ForgetDropped *ForgetDropped `cbor:"920,keyasint,omitempty"`
	Withhold      *Withhold      `cbor:"1312,keyasint,omitempty"`
	Seal          *Seal          `cbor:"970,keyasint,omitempty"`

	Check     *Check     `cbor:"22,keyasint,omitempty"`
	BeginWait *BeginWait `cbor:"23,keyasint,omitempty"`
	DropWait  *DropWait  `cbor:"24,keyasint,omitempty"`

	// Inline is the pack of a push that is small enough to ride in the record.
	Inline []byte `cbor:"-"`
	// Stored has the keys that were written for it, and that its other fields do not show to be new. It is not logged.
	Stored []string `cbor:"-"`
	// Own has the files that were written for it, and whose bytes last until its verdict. It is not logged.
	Own []OwnFile `cbor:"-"`
	// Appendix, unless nil, has that pack instead, and Prefixes is then its [pack.File.AppendPrefixes].
	Appendix *Appendix `cbor:"-"`
	Prefixes []byte    `cbor:"-"`
}

// An operation is what an entry does. It changes the repository only if it accepts.
// An error means that the state could not be read, and is no verdict.
type operation interface {
	apply(s *State, e *Entry) (Verdict, error)
}

// operation returns the one that is set, or nil if there are none or several. Every replica asks twice for each entry, so it allocates nothing.
func (e *Entry) operation() (only operation) {
	all := [...]operation{
		ifSet(e.Push), ifSet(e.Restore), ifSet(e.Ask), ifSet(e.Consent), ifSet(e.Touch), ifSet(e.Refuse), ifSet(e.Abandon),
		ifSet(e.Create), ifSet(e.Configure), ifSet(e.Delete), ifSet(e.Purge), ifSet(e.Forget), ifSet(e.Claim), ifSet(e.Skip),
		ifSet(e.Repack), ifSet(e.Seal), ifSet(e.Condemn), ifSet(e.Intend), ifSet(e.Revoke), ifSet(e.Derive), ifSet(e.Ban), ifSet(e.ForgetDropped),
		ifSet(e.Withhold), ifSet(e.Fork), ifSet(e.Repin), ifSet(e.Hold), ifSet(e.Release),
		ifSet(e.Subscribe), ifSet(e.Unsubscribe), ifSet(e.Acknowledge), ifSet(e.ShareHook),
		ifSet(e.Check), ifSet(e.BeginWait), ifSet(e.DropWait),
		ifSet(e.AddLFS), ifSet(e.RewriteLFS), ifSet(e.BeginUpload), ifSet(e.FinishUpload),
	}
	for _, op := range &all {
		if op != nil && only != nil {
			return nil
		}
		if op != nil {
			only = op
		}
	}
	return only
}

func ifSet[T any, P interface {
	*T
	operation
}](op P) operation {
	if op == nil {
		return nil
	}
	return op
}

// ChangesRefs reports whether the entry would give refs values that rest on stored objects.
func (e *Entry) ChangesRefs() bool { return e.Push != nil || e.Restore != nil }

// closesGeneration depends on the entry's form alone and not on its verdict,
// so that a committer can keep the index's generation without any state.
func (e *Entry) closesGeneration() bool {
	return e.Condemn != nil || e.Delete != nil || e.Purge != nil || e.Ban != nil || e.Restore != nil
}

// outlastsDeletion reports whether the entry is about the log's files or keys, which
// all the repositories of one name share.
func (e *Entry) outlastsDeletion() bool {
	return e.Abandon != nil || e.Hold != nil || e.Release != nil || e.Revoke != nil || e.Refuse != nil || e.Forget != nil || e.Skip != nil || e.Ban != nil
}

// packs returns those that a push links. It may be nil.
func (p *Push) packs() (packs []*Pack) {
	if p != nil && p.Stack != nil {
		packs = slices.Clip(p.Stack.Uploads)
	}
	if p != nil && p.Pack != nil {
		packs = append(packs, p.Pack)
	}
	return packs
}

// packBytes returns the size of the packs that a client's entry links.
func (e *Entry) packBytes() (total int64) {
	for _, p := range e.Push.packs() {
		total += p.Link.Size
	}
	if e.Restore != nil {
		for _, p := range e.Restore.Packs {
			total += p.Link.Size
		}
	}
	return total
}

func (e *Entry) publishes() bool {
	return e.settings().PublicRead
}

// settings returns those that the entry proposes, if any.
func (e *Entry) settings() Settings {
	switch {
	case e.Create != nil:
		return e.Create.Settings
	case e.Configure != nil:
		return e.Configure.Settings
	case e.Fork != nil:
		return e.Fork.Settings
	}
	return Settings{}
}

// addsHooksOrExpiry reports whether the entry asks for work in the background.
func (e *Entry) addsHooksOrExpiry() bool {
	return e.Subscribe != nil || len(e.Attach) > 0 || e.BeginWait != nil || (e.Push != nil && e.Push.Wait != nil) ||
		(e.Fork != nil && (len(e.Fork.Hooks) > 0 || e.Fork.LifetimeSeconds > 0)) || len(e.settings().Expiries) > 0 ||
		e.settings().Mirror.source().LifetimeSeconds > 0
}

func (e *Entry) validate() error {
	switch {
	case e.operation() == nil:
		return errors.New("an entry must have one operation")
	case len(e.Inline) > MaxInlinePackBytes:
		return errors.New("inline pack is too large")
	case len(e.Inline) > 0 && (e.Push == nil || e.Push.Pack != nil):
		return errors.New("an inline pack must be its push's only pack")
	case e.Push != nil && e.Push.Pack != nil && !e.Push.Pack.valid():
		return errors.New("push has a malformed pack")
	case e.Push != nil && slices.ContainsFunc(e.Push.Updates, func(u Update) bool { return len(u.Name) > git.MaxRefNameBytes }):
		return errors.New("push names a ref that no checkpoint could store")
	case e.Push != nil && e.Push.Stack != nil && !e.Push.validStack():
		return errors.New("stack is malformed")
	case e.Push != nil && e.Push.isServers() && !e.Push.validServers(e):
		return errors.New("a push of the servers' own refs is malformed")
	case e.Push != nil && !e.Push.validIncluded(e):
		return errors.New("a push's included landings are malformed")
	case e.Format < Format9 && e.settings().HasQueues():
		return errors.New("a merge queue needs format 9")
	case e.Repack != nil && slices.ContainsFunc(e.Repack.Outputs, func(p *Pack) bool { return !p.valid() }):
		return errors.New("repack has a malformed output")
	case e.Repack != nil && e.Repack.Run != nil && (e.Format < Format9 || len(e.Repack.Inputs) != 1):
		return errors.New("repack has a malformed run")
	case e.Withhold != nil && !e.Withhold.valid(e):
		return errors.New("withheld pack is malformed")
	case e.Seal != nil && !e.Seal.valid():
		return errors.New("segment is malformed")
	case e.Format < Format9 && e.namesSHA256():
		return errors.New("an id of SHA-256 needs format 9")
	case e.Skip.by() > MaxSkip:
		return errors.New("skip is too long")
	case e.Fork != nil && !e.Fork.valid():
		return errors.New("fork is malformed")
	case e.AddLFS != nil && !ValidOID(e.AddLFS.Key.OID):
		return errors.New("LFS object is malformed")
	case e.Check != nil && !e.Check.valid(e):
		return errors.New("check is malformed")
	case e.BeginWait != nil && !e.BeginWait.valid(e):
		return errors.New("waiting landing is malformed")
	case e.Derive != nil && !e.Derive.valid():
		return errors.New("derived file is malformed")
	case e.Restore != nil && !e.Restore.valid():
		return errors.New("restore is malformed")
	}
	return nil
}
