// Package wal defines a repository's log: what is in the bucket, and what it
// means. It does no I/O of its own. Start reading at [State.Apply].
//
// The [Index] is the one mutable object. It lists the newest records, links
// back through [Page]s to older ones, and names the latest [Checkpoint]. A
// record is a run of [Entry]s, each of which takes one [Position].
//
// An entry is a proposal, not a result. [State.Apply] gives it a [Verdict], and
// is a pure function of the log before it, so every server reaches the same
// one. This is why a record can be written before its place is known, why a
// lost swap rewrites nothing, and why the committer needs no state but the
// index. An entry that is logged twice applies once.
//
// Every immutable object's key holds the [Generation] in which it was written,
// and nothing from a closed generation is ever newly linked. So an object of a
// closed generation that the log does not name now will never be named, and
// can be deleted however long its writer has been paused.
package wal
