// Package random makes the random choices that steer a server: how long to back
// off, and which peer to ask.
//
// It draws on crypto/rand, as nonces do. That source can be seeded by a test and
// math/rand's cannot, so one seed decides everything that a simulation does.
package random

import (
	"crypto/rand"
	"encoding/binary"
	"math/bits"
)

// Below returns a value from 0 up to, but not including, n, which is positive.
func Below[N ~int | ~int64](n N) N {
	var b [8]byte
	rand.Read(b[:])
	high, _ := bits.Mul64(binary.LittleEndian.Uint64(b[:]), uint64(n))
	return N(high)
}
