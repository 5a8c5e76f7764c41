package wal

import "kedge.dev/kedge/internal/git"

// Facts is the part of a state that a manifest stores as it is. Its slices are
// shared between states, so they are replaced or appended to, never edited.
//
// Its parts are stored as one map, so their fields share one range of keys. See [storedFacts].
type Facts struct {
	// Generation and Log outlast each repository that has the name.
	Generation Generation `cbor:"1,keyasint,omitempty"`
	Log        LogFacts   `cbor:"-"`

	PackList
	Webhooks
	RefStats RefStats `cbor:"-"`
	Pushes   Pushes   `cbor:"-"`
	Restores Restores `cbor:"-"`
	Descent  Descent  `cbor:"-"`
	Gate     Gate     `cbor:"-"`
	Uploads4 Uploads4 `cbor:"-"`

	Life Life `cbor:"2,keyasint,omitempty"`
	// Born is where the repository was last created. A name can be used again
	// after a deletion, and nothing from before then belongs to it.
	Born Position `cbor:"3,keyasint,omitempty"`
	// ObjectHash is the hash of all its objects. While OpenHash is set it has none, and the first push chooses. See objecthash.go.
	ObjectHash git.Hash `cbor:"710,keyasint,omitempty"`
	OpenHash   bool     `cbor:"711,keyasint,omitempty"`
	// Changed is the position of the last [Event]. While there is no repository, it is
	// that of the last [Refuse].
	Changed Position `cbor:"4,keyasint,omitempty"`
	// DefaultBranch is the full name of the default branch, or empty before there is one.
	DefaultBranch string   `cbor:"7,keyasint,omitempty"`
	Settings      Settings `cbor:"8,keyasint,omitzero"`
	// FormerDefaults is the earlier default branches, oldest first.
	FormerDefaults []FormerDefault `cbor:"300,keyasint,omitempty"`
	// Expired is the position up to which events are no longer retained.
	Expired Position `cbor:"12,keyasint,omitempty"`
	// Past has the retained events before Born, if the repository was undeleted.
	Past     Past     `cbor:"120,keyasint,omitempty"`
	Listings Listings `cbor:"410,keyasint,omitempty"`

	Dropped Dropped `cbor:"920,keyasint,omitzero"`
	// Withheld, from format 10 on, has what only those values reach. See [Withhold].
	Withheld *Pack `cbor:"1312,keyasint,omitempty"`

	LFS Catalog `cbor:"110,keyasint,omitzero"`

	Submodules Submodules `cbor:"961,keyasint,omitzero"`
}

// LogFacts belong to the log, and so outlast each repository that has its name.
type LogFacts struct {
	// Deleted is the position of the last accepted [Delete], even of an earlier repository.
	Deleted Position `cbor:"40,keyasint,omitempty"`
	// Forked is the position of the last accepted [Fork], even of an earlier repository.
	Forked Position `cbor:"21,keyasint,omitempty"`
	// Purged is the position of the last purge. No verdict from before it is
	// remembered, so a tombstone needs nothing beside its index.
	Purged  Position `cbor:"11,keyasint,omitempty"`
	Intents []Intent `cbor:"10,keyasint,omitempty"`
	// Holds is what format 4's forks use of this log's files, even an earlier repository's.
	Holds []Share `cbor:"22,keyasint,omitempty"`
	// Recoverable is the deleted repositories of the name that can be undeleted, oldest first.
	Recoverable []DeletedRepo `cbor:"24,keyasint,omitempty"`
	// ForgottenRefusal is the position of the last refusal that has given way to another.
	ForgottenRefusal Position `cbor:"88,keyasint,omitempty"`
	// Skipped is the positions that the latest imports left to other logs.
	Skipped Gaps `cbor:"101,keyasint,omitempty"`
	// Parting is the hooks of the name's earlier repositories that still have events to deliver.
	Parting []Hook `cbor:"87,keyasint,omitempty"`
	// PendingLFS is what has been uploaded since the name became free. It goes to the next repository, unless a purge comes first.
	PendingLFS Catalog `cbor:"111,keyasint,omitzero"`
	// Claim says which spelling of the name may be created.
	Claim Claim `cbor:"130,keyasint,omitzero"`
	// Erased is the lineage of the last repository that a [Purge] has erased, unless that came before format 7, or before format 10 and its [Line] was gapped.
	Erased []Ancestor `cbor:"240,keyasint,omitempty"`
	// ErasedGap and ErasedLenders are what such a line has beside its lineage.
	ErasedGap     uint64 `cbor:"1511,keyasint,omitempty"`
	ErasedLenders []Repo `cbor:"1512,keyasint,omitempty"`
	// Banned is what no repository of the name may be given again.
	Banned Bans `cbor:"180,keyasint,omitzero"`
	// EndedMirrors keeps a mirror that is started again from taking the name back.
	EndedMirrors []EndedMirror `cbor:"220,keyasint,omitempty"`
}

// RefStats is what is known of all the refs together, without a reading of them.
type RefStats struct {
	Count int64 `cbor:"6,keyasint,omitempty"`
	// BranchesAndTags is how many of the refs are either.
	BranchesAndTags int64 `cbor:"60,keyasint,omitempty"`
	// TagsVersion takes a random value whenever refs/tags/ changes.
	TagsVersion uint64 `cbor:"5,keyasint,omitempty"`
	// ForgottenDeletion is the position of the last deletion of a ref whose name is
	// no longer remembered.
	ForgottenDeletion Position `cbor:"41,keyasint,omitempty"`
}

// Pushes is what the latest pushes tell the servers that prepare the next.
type Pushes struct {
	// LostStack is the last that was refused for its old value.
	LostStack LostStack `cbor:"70,keyasint,omitzero"`
	// Lead is that of the last push.
	Lead Position `cbor:"75,keyasint,omitempty"`
	// Idle has a hash of each of the last that had no id and moved no ref. See idlepush.go.
	Idle []uint64 `cbor:"1401,keyasint,omitempty"`
}

// Restores is the last [Restore], and the one that waits for consent.
type Restores struct {
	// Last is its position, whether or not it was accepted.
	Last    Position       `cbor:"44,keyasint,omitempty"`
	Waiting WaitingRestore `cbor:"45,keyasint,omitzero"`
	// Made and Backup, from format 10 on, are the position and the backup of the last that was accepted.
	Made   Position `cbor:"1310,keyasint,omitempty"`
	Backup string   `cbor:"1311,keyasint,omitempty"`
}

// Descent is what a repository has from being a fork.
type Descent struct {
	// Ancestors is what it was forked from, its parent first.
	Ancestors []Ancestor `cbor:"20,keyasint,omitempty"`
	// Pins is where it has its claims on their files.
	Pins []Membership `cbor:"141,keyasint,omitempty"`
	// Inherited is the highest version that a ref from its parent can have.
	Inherited uint64 `cbor:"42,keyasint,omitempty"`
	// LifetimeSeconds is that of [Fork].
	LifetimeSeconds int64 `cbor:"142,keyasint,omitempty"`
	// LifetimeFrom, unless zero, is where a mirror gave it. It then counts from there, and not from Born.
	LifetimeFrom Position `cbor:"221,keyasint,omitempty"`
}

// Gate sums up the checks that have been reported, and the landings that wait for them.
type Gate struct {
	Reports    Reports    `cbor:"170,keyasint,omitzero"`
	WaitCounts WaitCounts `cbor:"172,keyasint,omitzero"`
	// ForgottenSetback is the position of the last that is no longer remembered. See setback.go.
	ForgottenSetback Position `cbor:"200,keyasint,omitempty"`
	// SuccessorsFrom is the position of the first event of format 9, from which landings record their successors.
	SuccessorsFrom Position `cbor:"540,keyasint,omitempty"`
	// Queues, from format 9 on, is the merge queues that are at work.
	Queues []Queue `cbor:"1100,keyasint,omitempty"`
	// Rules, unless zero, is the format by whose rules queues are run. The first wait of format 10 sets it.
	Rules Format `cbor:"1200,keyasint,omitempty"`
}

// Uploads4 is what format 4 knew of LFS uploads.
type Uploads4 struct {
	// Unfinished is the stamps of those that never finished.
	Unfinished []Position `cbor:"26,keyasint,omitempty"`
	// Finished counts those that did, with a key of their own.
	Finished int64 `cbor:"93,keyasint,omitempty"`
}

// storedFacts points at each part of a [Facts]. The encoder merges only embedded fields into one map.
type storedFacts struct {
	*plainFacts
	*LogFacts
	*RefStats
	*Pushes
	*Restores
	*Descent
	*Gate
	*Uploads4
}

// plainFacts lacks the methods, which would call themselves.
type plainFacts Facts

func (f *Facts) stored() storedFacts {
	return storedFacts{(*plainFacts)(f), &f.Log, &f.RefStats, &f.Pushes, &f.Restores, &f.Descent, &f.Gate, &f.Uploads4}
}

// MarshalCBOR implements [cbor.Marshaler].
func (f Facts) MarshalCBOR() ([]byte, error) { return encoding.Marshal(f.stored()) }

// UnmarshalCBOR implements [cbor.Unmarshaler].
func (f *Facts) UnmarshalCBOR(data []byte) error { return decoding.Unmarshal(data, new(f.stored())) }
