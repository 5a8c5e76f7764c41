package wal

import (
	"math/bits"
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

// MayHave reports whether an object may be among the n that are left. Any may be, if they are
// too many, or if the tally is not of n objects: some were never added, or were taken out without that.
func (t Tally) MayHave(n int64, tag uint64) bool {
	if n < 1 || n > MaxTallied || len(t) != MaxTallied+1 || t[n-1] == 0 || t[n] != 0 {
		return true
	}
	return t.Without(tag)[n] == 0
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
