package wal

import (
	"math/big"
	"math/bits"
	"slices"
	"strconv"
)

const (
	// MaxTallied is how many objects a [Tally] can name, however many have been added and taken out.
	MaxTallied = 32
	tallyPrime = 1<<61 - 1
)

// A Tally stands for a list of LFS objects, in a fixed size. Once all but a few have been taken out, it tells
// which are left. It is the first coefficients, after the 1, of the product of 1+xz for each object's [TagOf] x.
// A nil one is empty.
type Tally []uint64

// TagOf returns what stands for an oid in a [Tally]. It is never zero.
func TagOf(oid string) uint64 {
	start, _ := strconv.ParseUint(oid[:min(len(oid), 15)], 16, 64) // A key that is no oid is found by its hash.
	return start + 1
}

func timesPlus(a, b, c uint64) uint64 {
	high, low := bits.Mul64(a, b)
	return (bits.Rem64(high, low, tallyPrime) + c%tallyPrime) % tallyPrime
}

// With returns the tally with one more object.
func (t Tally) With(tag uint64) Tally {
	next, lower := make(Tally, MaxTallied+1), uint64(1)
	copy(next, t)
	for i, c := range next {
		next[i], lower = timesPlus(tag, lower, c), c
	}
	return next
}

// Without undoes With.
func (t Tally) Without(tag uint64) Tally {
	next, lower := make(Tally, MaxTallied+1), uint64(1)
	copy(next, t)
	for i, c := range next {
		lower = timesPlus(tallyPrime-tag%tallyPrime, lower, c)
		next[i] = lower
	}
	return next
}

// Names reports whether the tally can name the n objects that are left. It cannot if they are
// too many, or if it is not of n objects: some were never added, or were taken out without that.
func (t Tally) Names(n int64) bool {
	return n >= 1 && n <= MaxTallied && len(t) == MaxTallied+1 && t[n-1] != 0 && t[n] == 0
}

// MayHave reports whether an object may be among the n that are left. Any may be, if the tally cannot name them.
func (t Tally) MayHave(n int64, tag uint64) bool { return !t.Names(n) || t.Without(tag)[n] == 0 }

// WithStrays takes a tally that is counted as n objects. Strays were taken out of it that had never been added, and each hides one
// that is left. If there are under 16 of each kind, it returns the tally and the count of those left. Otherwise it changes nothing.
func (t Tally) WithStrays(n int64) (Tally, int64) {
	if len(t) != MaxTallied+1 {
		return t, n
	}
	// The tally is the quotient of the two products. Berlekamp and Massey's method finds the divisor.
	series := slices.Concat(Tally{1}, t)
	divisor, earlier := make(Tally, MaxTallied+3), make(Tally, MaxTallied+3)
	divisor[0], earlier[0] = 1, 1
	length := 0
	for i := range series {
		earlier = slices.Concat(Tally{0}, earlier[:len(earlier)-1])
		var miss uint64
		for k := range i + 1 {
			miss = timesPlus(divisor[k], series[i-k], miss)
		}
		last := slices.Clone(divisor)
		for k := range divisor {
			divisor[k] = timesPlus(tallyPrime-miss, earlier[k], divisor[k])
		}
		if miss != 0 && 2*length <= i {
			inverse := new(big.Int).ModInverse(new(big.Int).SetUint64(miss), big.NewInt(tallyPrime)).Uint64()
			for k := range earlier {
				earlier[k] = timesPlus(inverse, last[k], 0)
			}
			length = i + 1 - length
		}
	}
	strays := divisor[1:]
	// Any series has a longer divisor, so only a short one proves something.
	if left := t.Plus(strays); length <= MaxTallied/2 && left.degree()-strays.degree() == n {
		return left, left.degree()
	}
	return t, n
}

func (t Tally) degree() (n int64) {
	for i, c := range t {
		if c != 0 {
			n = int64(i + 1)
		}
	}
	return n
}

// Plus returns the tally of two lists.
func (t Tally) Plus(other Tally) Tally {
	sum := make(Tally, MaxTallied+1)
	copy(sum, t)
	for i := range sum {
		if i < len(other) {
			sum[i] = timesPlus(1, other[i], sum[i])
		}
		for k := range min(i, len(t)) {
			if i-1-k < len(other) {
				sum[i] = timesPlus(t[k], other[i-1-k], sum[i])
			}
		}
	}
	return sum
}

// WithoutRun takes a tally of n objects, which are too many to name. If enough of them stand together in tags to
// leave [MaxTallied], it returns the tally of the others.
func (t Tally) WithoutRun(n int64, tags []uint64) (_ Tally, found bool) {
	run := int(n - MaxTallied)
	for i := 0; i < len(tags) && run > 0; i++ {
		t = t.Without(tags[i])
		if i >= run {
			t = t.With(tags[i-run])
		}
		if i+1 >= run && t[MaxTallied-1] != 0 && t[MaxTallied] == 0 {
			return t, true
		}
	}
	return nil, false
}
