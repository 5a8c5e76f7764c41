// Package legacy says how formats 4 to 7 differ from the later ones. Nothing writes them any more, but a logged entry
// keeps its verdict, and an idle repository keeps its format. Other packages ask [RulesOf], and compare no such format.
package legacy

const (
	// Oldest is the oldest format that is read. An entry or a server that names no format has this one.
	Oldest = 4
	// Unraised is the level of a bucket that is in use, and stores none.
	Unraised = 5
)

// Rules is where a format departs from format 8. Each field is false for that, and for every later one.
type Rules struct {
	// Format 4.

	// OldEncoding says that its files have fields in other shapes, which wal translates as it reads them.
	OldEncoding bool
	// NoNameClaims lets a repository be made without a claim on its name.
	NoNameClaims bool
	// NoPins says that forks have holds, and that its servers would collect the files of a pin.
	NoPins bool
	// KeysAgeByClocks has every entry forget idempotency keys, unless the servers' clocks call them young.
	KeysAgeByClocks bool
	// DeletionKeepsNoEvents leaves a deleted repository's events to last only until its name is used again.
	DeletionKeepsNoEvents bool
	// ErasureEndsHooks drops what a deleted repository's webhooks had yet to be told.
	ErasureEndsHooks bool

	// Formats 4 to 6.

	// LateChecksOutrank refuses a late report of a check only if the same reporter has said otherwise since.
	LateChecksOutrank bool
	// LateSharedHooks keeps no record of changes to an owner's hooks, and so refuses no late one.
	LateSharedHooks bool
	// NoSetbacks keeps no record of rewritten refs, and ends no wait whose commit another request has landed.
	NoSetbacks bool
	// NoFormerDefaults keeps no record of earlier default branches.
	NoFormerDefaults bool
	// NoErasedLineage keeps no record of where an erased repository came from.
	NoErasedLineage bool
	// NoEndedMirrors keeps no record of a name's earlier mirrors.
	NoEndedMirrors bool
	// UnboundMirrors lets a mirror's push name any ref, and pass as an ordinary one once its setting is gone.
	UnboundMirrors bool
	// InheritedBansBindName gives the bans that a fork inherits to every repository of its name.
	InheritedBansBindName bool
	// SilentUndeletes tells no webhook of an undelete.
	SilentUndeletes bool
	// SharedUploads gives an LFS object that was uploaded to a free name to whoever takes the name.
	SharedUploads bool
	// AnyAliases lets a writer make aliases of protected refs, and refs under refs/replace/.
	AnyAliases bool
	// DropsStamps says that its servers rewrite the cluster's keys without their stamps.
	DropsStamps bool

	// Format 7.

	// FewerAliases forbids only those that [HeadAliases], [AliasedBranch] and [AliasesOf] know, and only new ones.
	FewerAliases bool

	// Formats 4 to 7.

	// NoKeepNamesakes gives that push option no meaning.
	NoKeepNamesakes bool
	// NoListings keeps no record of whether the active view has always been whole.
	NoListings bool
	// NoCopiedPast ignores the copies of earlier events that come with new pins.
	NoCopiedPast bool
	// NoFingerprints says that its servers sweep a page without keeping the fingerprints of its records.
	NoFingerprints bool
}

// table is indexed by format. Its first row is for all that are not listed.
var table = [...]Rules{Oldest: rulesOf(4), 5: rulesOf(5), 6: rulesOf(6), 7: rulesOf(7)}

func rulesOf(format int) Rules {
	before5, before7 := format < 5, format < 7
	return Rules{
		OldEncoding: before5, NoNameClaims: before5, NoPins: before5, KeysAgeByClocks: before5,
		DeletionKeepsNoEvents: before5, ErasureEndsHooks: before5,

		LateChecksOutrank: before7, LateSharedHooks: before7, NoSetbacks: before7, NoFormerDefaults: before7,
		NoErasedLineage: before7, NoEndedMirrors: before7, UnboundMirrors: before7, InheritedBansBindName: before7,
		SilentUndeletes: before7, SharedUploads: before7, AnyAliases: before7, DropsStamps: before7,

		FewerAliases: format == 7,

		NoKeepNamesakes: true, NoListings: true, NoCopiedPast: true, NoFingerprints: true,
	}
}

// RulesOf returns a format's row of the table, which must not be changed.
func RulesOf(format uint8) *Rules {
	if int(format) >= len(table) {
		return &table[0]
	}
	return &table[format]
}
