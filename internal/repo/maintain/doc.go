// Package maintain keeps a repository fast and bounded: it folds pushes into
// packs, writes checkpoints, merges packs, collects garbage and sweeps the
// bucket.
//
// The work is driven by commits, on the server that is winning the swaps
// (schedule.go). Every result is published through the log and applies only if
// what it replaces is still there, so a rival or a paused primary wastes work
// and nothing more. No step relies on the one before it having been done by the
// same server, or lately.
//
// Two steps destroy anything, and each has one reason to be safe.
//
// A drop (collect.go) removes a condemned run of packs. Every push accepted
// after the run was condemned brings its own copy of what it needs from the
// run. So all that can ever need the run is visible in any state from then on,
// and the rescue, which is worked out from such a state, keeps it.
//
// A sweep (sweep.go) deletes keys of closed generations that one confirmed
// state does not name. Nothing of a closed generation is newly linked, so no
// later state names them either.
package maintain
