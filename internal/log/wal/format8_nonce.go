package wal

// Servers of formats 5 to 8 end a small record's object with a nonce, where no link reaches. It
// begins with a zero byte, as no proposal does, so a record can still be read without its link.
func isWriteNonce(rest []byte) bool { return len(rest) == 1+len(Nonce{}) && rest[0] == 0 }

// WithoutWriteNonce returns the record in an object.
func WithoutWriteNonce(object []byte) []byte {
	if hasAppendix(object) {
		return object
	}
	rest := object[min(headerBytes, len(object)):]
	for len(rest) > 0 && !isWriteNonce(rest) {
		e, after, err := cutEntry(rest)
		if err == nil && isWriteNonce4(e) {
			break
		}
		rest = after
	}
	return object[:len(object)-len(rest)]
}
