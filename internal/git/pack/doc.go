// Package pack reads and writes stored packs, and looks objects up in lists of
// them.
//
// A stored pack is one byte string: a Git pack (version 2, possibly thin),
// then an index that is searched where it lies.
//
//	pack     header, entries, SHA-1 trailer
//	rows     42 bytes for each object, in pack order, then the trailer's offset
//	buckets  a hash table from id to row, 64-byte aligned; absent in tiny packs
//	footer   the pack's length, the object count, the table's salt, a version
//
// The bytes may rot at any time, so each entry, row and bucket has a CRC-32C
// that is checked whenever it is used. Damage yields ErrCorrupt, never a wrong
// object and never a false "absent".
//
// Large whole blobs, the freight, are written first. What follows them is the
// pack's skeleton, which can be opened alone and fetches them as they are read.
//
// # The depth rule
//
// An object may be stored several times, and a delta may have its base in
// another pack, so two packs could each define an object by the other. To rule
// that out every stored form has a Depth. A whole object has depth 0, and a
// delta of depth d promises that some form of its base has a depth below d.
// Readers follow only such forms, so every chain ends within MaxDepth steps.
// Whoever replaces packs keeps the promises by never making an object deeper
// than the shallowest of its forms that goes away.
package pack
