package wal

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"
)

// FingerprintPrefix has the [FingerprintRun] of each stretch of a log whose pages have been swept.
const FingerprintPrefix = "fingerprints/"

const magicFingerprints = "KFPR"

// A FingerprintRun says that each of some logs continues the next. That stays true whatever index is put back, so no log links one.
type FingerprintRun struct {
	// Sums has those of consecutive fingerprints, newest first.
	Sums []uint64 `cbor:"1,keyasint"`
	// Oldest has the last of them.
	Oldest Fingerprint `cbor:"2,keyasint"`
}

// Add extends the run back by one record.
func (r *FingerprintRun) Add(f Fingerprint) {
	r.Sums = append(r.Sums, f.Sum)
	r.Oldest = f
}

// Has needs no position, since a sum depends on that of each record.
func (r *FingerprintRun) Has(f Fingerprint) bool { return slices.Contains(r.Sums, f.Sum) }

// Encode returns the run as it is stored.
func (r *FingerprintRun) Encode() []byte { return seal(magicFingerprints, r) }

// DecodeFingerprintRun is the inverse of [FingerprintRun.Encode].
func DecodeFingerprintRun(data []byte) (*FingerprintRun, error) {
	r := new(FingerprintRun)
	return r, unseal(magicFingerprints, data, r)
}

// FingerprintPrefix is where the repository's runs are, in order of position.
func (r Repo) FingerprintPrefix() string { return FingerprintPrefix + string(r) + "/" }

// NewFingerprintKey returns one for a run whose newest fingerprint is f.
func (r Repo) NewFingerprintKey(f Fingerprint) string {
	return fmt.Sprintf("%s%020d-%016x-%s", r.FingerprintPrefix(), f.Position, f.Sum, NewNonce())
}

// ParseFingerprintKey reports false for any other key.
func (r Repo) ParseFingerprintKey(key string) (f Fingerprint, ok bool) {
	var nonce string
	_, err := fmt.Sscanf(strings.TrimPrefix(key, r.FingerprintPrefix()), "%20d-%16x-%s", &f.Position, &f.Sum, &nonce)
	return f, err == nil && isNonce(nonce)
}

// BeforeTail returns the fingerprint at which the index's pages end.
func (ix *Index) BeforeTail() Fingerprint { return ix.rewind(0) }

// Fingerprints yields that of the index, and then the one before each record, newest first.
func (ix *Index) Fingerprints(ctx context.Context, fetch ReadFile) iter.Seq2[Fingerprint, error] {
	return func(yield func(Fingerprint, error) bool) {
		at := ix.Fingerprint()
		if !yield(at, nil) {
			return
		}
		for record, err := range ix.backward(ctx, fetch) {
			if err == nil {
				at = at.without(record)
			}
			if !yield(at, err) {
				return
			}
		}
	}
}
