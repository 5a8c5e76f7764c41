// Package pack reads and writes stored packs, and looks objects up in lists of
// them. Start with File, which is one pack, and Set, which is a list of packs.
//
// A stored pack is one byte string: a Git pack (version 2, possibly thin),
// then an index that is searched where it lies.
//
//	pack     header, entries, SHA-1 trailer
//	rows     42 bytes for each object, in pack order, then the trailer's offset
//	buckets  a hash table from id to row, 64-byte aligned; absent in tiny packs
//	footer   the pack's length, the object count, the table's salt, a version
//
// The disk may corrupt any byte, so each entry, row and bucket has a CRC-32C
// that is checked whenever it is used. Damage yields ErrCorrupt, never a wrong
// object and never a false "absent".
//
// Large blobs that are not deltas are written first. What follows them is the
// partial pack, which can be opened alone and fetches a large blob when it is read.
//
// # The depth rule
//
// An object may be stored several times, whole or as a delta. Each of these is a
// "form" of the object. A delta may have its base in another pack, so two packs
// could each define an object by the other. To rule that out, every form has a
// Depth. A whole object has depth 0, and a delta of depth d guarantees that some
// form of its base has a depth below d. Readers follow only such forms, so every
// chain ends within MaxDepth steps. Code that replaces packs keeps the guarantee
// by never making an object deeper than the shallowest form that it removes.
package pack
