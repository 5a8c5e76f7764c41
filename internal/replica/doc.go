// Package replica keeps this server's replicas: its cached repositories. Start reading at
// [Set.Open] and [Replica.Confirm].
//
// A replica is a cache of the log, and is never assumed to be current. Every request first
// waits for a read of the index (confirm.go), brings the replica up to it (follower.go),
// and then works on an immutable [Snapshot] with no lock held. This package only reads
// logs. Package propose writes to them, and reads its verdicts back from here. Every byte of a replica
// is checked against a hash that chains from the index, so it may come from a peer, an old
// disk or the bucket (files.go, and package blocks).
//
// A replica of a busy repository has records streamed to it as they are written (feed.go),
// so the read usually finds nothing left to do. Applying a push inflates nothing and makes
// no file: its pack comes with its own index. Of a larger pack a replica has only the tail, which rides
// in the log. The rest is read in blocks, when something needs them (packs.go, storedpack.go).
//
// A replica that nobody uses is dropped, and then nothing of it remains.
package replica
