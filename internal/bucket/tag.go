package bucket

import (
	"context"
	"strings"
	"sync/atomic"
)

// A Tag tells one attempt at a Put from its retries and its twin, which have the same key and bytes.
// It is stored as the object's metadata. An object has none if an earlier build wrote it, or if its store keeps no metadata.
type Tag string

const (
	tagName   = "write"
	tagHeader = "X-Amz-Meta-Write"
)

// parseTag takes what is not a [crypto/rand.Text] for no tag. The store has altered it, so it would never be the one that was written.
func parseTag(value string) Tag {
	const minChars, alphabet = 26, "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567"
	if len(value) < minChars || strings.Trim(value, alphabet) != "" {
		return ""
	}
	return Tag(value)
}

type tagKey struct{}

// Tagged makes calls for one key, and returns the tag of a write that they have made or read.
func Tagged(ctx context.Context, call func(context.Context) error) (Tag, error) {
	var noted atomic.Value
	err := call(context.WithValue(ctx, tagKey{}, &noted))
	tag, _ := noted.Load().(Tag)
	return tag, err
}

// NoteTag is how a Bucket tells [Tagged] of a write that has landed.
func NoteTag(ctx context.Context, tag Tag) {
	if noted, ok := ctx.Value(tagKey{}).(*atomic.Value); ok {
		noted.Store(tag)
	}
}
