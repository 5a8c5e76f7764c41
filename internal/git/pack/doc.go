// Package pack reads and writes stored packs, and looks objects up in lists of
// them. Start with File, which is one pack, and Set, which is a list of packs.
//
// A stored pack is one byte string: a Git pack (version 2, possibly thin),
// then an index that is searched where it lies.
//
//	pack     header, entries, trailer
//	rows     42 bytes for each object (54 with SHA-256), in pack order, then the trailer's offset
//	buckets  a hash table from id to row, 64-byte aligned; absent in tiny packs
//	graph    the pack's commit graph, which package graph reads; absent in a pack as it was pushed
//	filter   a Bloom filter of the ids, so that a miss reads no bucket; absent with them
//	sums     the SHA-256 of each 256 KiB of all the above; absent in a pack of no more than that
//	footer   the lengths of the pack and the graph, the object count, the table's salt, a version
//
// The disk may corrupt any byte, so each entry, row and block has a CRC-32C
// that is checked whenever it is used. Damage yields ErrCorrupt, never a wrong
// object and never a false "absent".
//
// A large pack is read on demand, from a [Source]. Its "tail" is at least its filter, its sums and its
// footer. The log pins the tail by a hash, and the tail pins each block, so any block can be
// read and checked alone. A push's large blobs are written first, so that its tail can be all the rest.
//
// # The order rule
//
// An object may be stored several times, whole or as a delta. Each of these is a
// "form" of the object. A delta may have its base in another pack, so two packs
// could each define an object by the other. The order rule prevents that: in a
// repository's list of packs, some form of a delta's base lies strictly before the
// delta. So the base's first form does, and a chain of first forms always ends.
//
// The rule says nothing of how the base is stored. A repack may therefore turn deltas
// round, without regard to the pushes that are in flight. A Set that is no such list,
// as when it has packs from before and after a repack, is read by trying other forms
// where the first lead nowhere.
package pack
