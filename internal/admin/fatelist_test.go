package admin_test

// A fate says which of the five ways of carrying a repository over keep a part of its stored state as it was.
type fate uint8

const (
	inFork fate = 1 << iota
	// inUndelete is under another name.
	inUndelete
	inCopy
	inRepair
	// inExport includes the import that follows.
	inExport

	// never is for what nothing rests on, or what is made again from the rest.
	never fate = 0
	// ofLog stays with the log, or with the one repository that now has its name. A new repository has its own, or none.
	ofLog = inCopy | inRepair
	// ofRepository comes back with a deleted repository, but is no part of what others are given.
	ofRepository = ofLog | inUndelete
	// ofFiles goes wherever the stored files do.
	ofFiles = ofRepository | inFork
	// ofGit is part of a plain bare repository too.
	ofGit = ofFiles | inExport
)

// fieldFates has a row for each field of [wal.Facts], or for each field of that. A list's first item stands for all.
var fieldFates = map[string]fate{
	"Generation": ofLog,
	"Life":       ofGit,
	"Born":       ofLog,
	"Changed":    ofLog,
	"Expired":    ofLog,

	"ObjectHash":     ofGit,
	"OpenHash":       ofFiles,
	"DefaultBranch":  ofGit,
	"FormerDefaults": ofRepository,
	"Past":           ofLog, // An undelete adds to it.
	"Listings":       ofRepository,
	"Withheld":       ofRepository,

	"Submodules.Never":    ofFiles,
	"Submodules.Complete": ofFiles,
	"Submodules.Names":    ofFiles,
	"Submodules.Lapsed":   ofLog,

	"Dropped.From":      ofRepository,
	"Dropped.Forgotten": ofLog,

	"LFS.Tables":     ofFiles,
	"LFS.Recent":     ofFiles,
	"LFS.Folder":     ofLog,
	"LFS.Partial":    ofFiles,
	"LFS.Unclaimed":  ofFiles,
	"LFS.HasPrivate": ofFiles,
	"LFS.Purged":     ofFiles,

	"Log.Deleted":          ofLog,
	"Log.Forked":           ofLog,
	"Log.Purged":           ofLog,
	"Log.Intents":          ofLog,
	"Log.Holds":            ofLog,
	"Log.Recoverable":      ofLog,
	"Log.ForgottenRefusal": ofLog,
	"Log.Skipped":          inRepair, // A copy adds to it.
	"Log.Parting":          ofLog,
	"Log.PendingLFS":       ofLog,
	"Log.Claim":            ofLog,
	"Log.Erased":           ofLog,
	"Log.ErasedGap":        ofLog,
	"Log.ErasedLenders":    ofLog,
	"Log.EndedMirrors":     ofLog,

	"Log.Banned.Objects":    ofGit,
	"Log.Banned.Position":   ofLog,
	"Log.Banned.Inherited":  ofLog | inFork,
	"Log.Banned.Lenders":    ofLog,
	"Log.Banned.Pointers":   ofLog,
	"Log.Banned.Generation": ofLog,

	"PackList.Packs.Link":       ofFiles,
	"PackList.Packs.Tail":       ofFiles,
	"PackList.Packs.Repacked":   ofFiles,
	"PackList.Packs.Verbatim":   ofFiles,
	"PackList.Packs.LargeBlobs": ofFiles,
	"PackList.Packs.Reversed":   ofFiles,
	"PackList.Packs.Sealing":    ofFiles,
	"PackList.Packs.Condemned":  ofLog,
	"PackList.Packs.Newest":     ofLog,

	"PackList.Derived":   ofFiles,
	"PackList.Closed":    ofLog,
	"PackList.Closings":  ofLog,
	"PackList.Collected": ofLog,

	"Webhooks.Hooks.ID":      ofLog,
	"Webhooks.Hooks.URL":     ofRepository,
	"Webhooks.Hooks.Secret":  ofRepository,
	"Webhooks.Hooks.Pattern": ofRepository,
	"Webhooks.Hooks.Cursor":  ofLog,
	"Webhooks.Hooks.Quiet":   ofLog,
	"Webhooks.Hooks.Until":   ofLog,
	"Webhooks.Hooks.Oldest":  ofLog,
	"Webhooks.Hooks.Missed":  ofLog,
	"Webhooks.Hooks.Shared":  ofLog,
	"Webhooks.Hooks.Born":    ofLog,
	"Webhooks.Hooks.Parent":  ofLog,

	"Webhooks.HooksChanged":  ofLog,
	"Webhooks.KeptForHooks":  ofLog,
	"Webhooks.Shared":        ofLog,
	"Webhooks.SharedChanges": ofLog,

	"RefStats.Count":             ofGit,
	"RefStats.BranchesAndTags":   ofGit,
	"RefStats.TagsVersion":       ofLog,
	"RefStats.ForgottenDeletion": ofLog,

	"Pushes.LostStack": ofLog,
	"Pushes.Lead":      ofLog,
	"Pushes.Idle":      ofLog,

	"Restores.Last":    ofLog,
	"Restores.Waiting": ofLog,
	"Restores.Made":    ofRepository,
	"Restores.Backup":  ofRepository,

	"Descent.Ancestors":       ofLog, // A fork and an undelete add to it.
	"Descent.Pins":            ofLog,
	"Descent.Inherited":       ofLog,
	"Descent.LifetimeSeconds": ofLog, // Or it would be deleted again.
	"Descent.LifetimeFrom":    ofLog,

	"Gate.Reports":          ofRepository,
	"Gate.WaitCounts":       ofLog, // No waiting landing outlasts a deletion.
	"Gate.ForgottenSetback": ofLog,
	"Gate.SuccessorsFrom":   ofLog,
	"Gate.Queues":           ofLog,
	"Gate.Rules":            ofLog,

	"Uploads4.Unfinished": ofLog, // A fork and an undelete reach these through their ancestors.
	"Uploads4.Finished":   ofLog,

	"Settings.Revision":        ofLog,
	"Settings.DefaultBranch":   ofFiles,
	"Settings.PublicRead":      ofRepository,
	"Settings.ListAllOnPush":   ofRepository,
	"Settings.MaxPushBytes":    ofRepository,
	"Settings.MaxObjectBytes":  ofRepository,
	"Settings.Protections":     ofRepository,
	"Settings.Expiries":        ofRepository,
	"Settings.ActiveByDefault": ofRepository,
	"Settings.Pinned":          ofRepository,
	"Settings.ExternalLFS":     ofFiles,
	"Settings.Mirror":          ofRepository,
}

// keyFates has a row for each kind of file and key in internal/log/FORMAT.md. A fork or an undelete keeps a file by linking it.
// A repair is `kedge repair`; what only `kedge bucket take-back` puts back is in a copy alone.
var keyFates = map[string]fate{
	"record":   ofFiles, // They link the packs in it.
	"page":     ofLog,
	"pack":     ofFiles,
	"manifest": ofLog,
	"refs":     ofFiles,
	"memory":   ofLog,
	"history":  ofRepository,
	"receipts": ofLog,
	"lfs":      ofFiles,
	"snapshot": ofFiles,
	"paths":    ofFiles,
	"graph":    ofFiles,
	"trunk":    ofFiles,
	"rollup":   never,

	"lfs/":     ofGit,
	"pins/":    ofLog,
	"answers/": never,
	"dates/":   never,
	"stopped/": never,

	"members/":      ofLog,
	"forks/":        inCopy,
	"expiring/":     inCopy,
	"holds/":        inCopy,
	"announce/":     never,
	"hooks/":        inCopy,
	"revoked/":      inCopy,
	"cluster/":      never,
	"keys/data":     inCopy,
	"limits/table":  inCopy,
	"maintain/":     inCopy, // But for the progress of its work.
	"format/level":  inCopy,
	"purged/":       inCopy,
	"names/":        inCopy,
	"erased/":       inCopy,
	"fingerprints/": never,
	"audit/":        ofLog,
	"trail/":        ofLog,
	"copy/":         never,
}

// unneededLinks has, with a reason, the places in a manifest where a link need not be among the repository's [wal.Needs].
var unneededLinks = map[string]string{
	"Facts.Log.Recoverable.Fork.Tables":       "it is empty until an undelete: DeletedTables has them",
	"Facts.Log.Erased.LFS.Tables.Link":        "that repository has been given up",
	"Facts.Descent.Ancestors.LFS.Tables.Link": "it is empty: the fork's own catalog has them",
}
