// Package maintain keeps a repository fast and its storage bounded. Its steps are:
//
//	fold        combine the small packs of recent pushes into one (merge.go)
//	merge       combine packs into larger ones, and in a small repository turn their deltas round (merge.go)
//	seal        move what the default branch reaches into segments (seal.go)
//	slim        make deltas of the versions of a file that are stored whole (slim.go)
//	condemn     mark the packs that have garbage for removal, after copying what is live (survey.go, keep.go, collect.go)
//	drop        rescue what is still needed from those packs, and remove them (collect.go)
//	sweep       delete from the bucket the keys that nothing names (sweep.go)
//
// Start with planGC in gc.go, which runs every step in order. A job (job.go) can only take steps
// and write to the log; each kind of work is a type around one.
//
// [Next] says what runs when. A trigger only notes what has happened in a repository's state (triggers.go, state.go), and wakes
// its scheduler (scheduler.go), which starts what Next returns (work.go). A job then waits for a slot (pools.go), and keeps out
// of the others' packs (claims.go).
//
// Every result is published through the log and applies only if
// what it replaces is still there, so a competing or paused primary can only waste
// work. No step assumes that the one before it ran on the same server, or recently.
//
// Every new pack is made by a rewriter (rewriter.go), which searches for deltas and then
// rebuilds each object from the result, before the pack can replace anything.
//
// Only two steps destroy anything.
//
// A drop is safe because every push accepted after the packs were condemned brings
// its own copy of what it needs from them. So all that can ever need them is
// visible in any later state, and the rescue is computed from such a state.
//
// A sweep is safe because each key carries the generation in which it was written,
// and the log accepts no new link to a key of a closed generation. So if one
// confirmed state does not name such a key, no later state does.
package maintain
