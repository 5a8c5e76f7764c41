// Package bucketcopy keeps a second bucket on which servers can start. It only reads the source.
//
// After each of its writes, the copy is a sound bucket:
//
//   - A repository's index is written last, after its files (files.go), its audit trail (trail.go), its format's level (level.go)
//     and the pins that keep what it borrows (claims.go). So no repository depends on when another was copied.
//   - An index is replaced only by one whose log continues it (continues.go), and any other key only by sound bytes
//     that follow from its own (held.go). The way back from a loss is in takeback.go.
//   - Each index ends in a [wal.Skip], and a name with no index begins far ahead (serve.go). So no position
//     that the source went on to use is used again.
//   - A file is deleted only if the source has long lacked it (prune.go) or has purged it (purge.go), and no index in the copy needs it.
//   - The first server claims the copy's marker (marker.go). A key is replaced only by a swap, of a version
//     that was read before the marker was last found unclaimed. So nothing that a server wrote is replaced.
//
// A pass (pass.go) lists both buckets, and copies each repository (repo.go) whose pair of versions it does not remember (memo.go).
package bucketcopy
