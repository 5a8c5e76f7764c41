package packer

import "kedge.dev/kedge/internal/git/pack"

const (
	// minRedeltaBytes is the least that a stored entry must take for a new delta to be tried.
	minRedeltaBytes = 80
	// Entries that might have shrunk may take freeWasteBytes of a pack, and one part in wasteShare of the rest.
	freeWasteBytes = 1 << 10
	wasteShare     = 8
	// After maxMisses tries in a row that gain nothing, what was passed over is no longer taken for waste.
	maxMisses = 8
	// The tries of one request may read freeTryBytes, and tryBytesPerByte for each stored byte that they could save.
	freeTryBytes    = 64 << 20
	tryBytesPerByte = 32
)

// A thrift decides which entries get a new delta, of those that could also be sent as they are stored.
// It keeps the pack near its least size, and the work in proportion to what copying would have sent.
type thrift struct {
	// leastBytes is what the whole pack takes at least, if that is known before it is written.
	leastBytes                         int64
	wastedBytes, triedBytes, readBytes int64
	misses                             int
}

// isWorthTrying is given the length of a stored entry, and that of the pack so far.
func (t *thrift) isWorthTrying(length, sentBytes int64) bool {
	if length < minRedeltaBytes {
		return false
	}
	if t.wastedBytes+length <= freeWasteBytes+max(t.leastBytes, sentBytes-t.wastedBytes)/wasteShare {
		t.wastedBytes += length
		return false
	}
	t.triedBytes += length
	return true
}

func (t *thrift) isSpent() bool { return t.readBytes > freeTryBytes+tryBytesPerByte*t.triedBytes }

// note takes the outcome of a try.
func (t *thrift) note(gained bool) {
	t.misses++
	if gained {
		t.misses = 0
	}
	if t.misses >= maxMisses {
		t.wastedBytes = 0
	}
}

// isIncompressible reports whether a whole object is large and did not compress. Such
// files, archives and media above all, are seldom like their previous versions.
func isIncompressible(whole pack.Object) bool {
	return whole.Size > 8<<10 && whole.Length > whole.Size-whole.Size/16
}

// mayShrink reports whether a delta is likely to pay for a whole object.
func mayShrink(whole pack.Object) bool {
	const minBytes = 256
	return whole.Length >= minBytes && !isIncompressible(whole)
}
