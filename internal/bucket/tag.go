package bucket

import (
	"context"
	"sync/atomic"
)

// A Tag tells one attempt at a Put from its retries and its twin, which have the same key and bytes.
// It is stored as the object's metadata. An object has none if an earlier build wrote it, or if its store keeps no metadata.
type Tag string

const (
	tagName   = "write"
	tagHeader = "X-Amz-Meta-Write"
)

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
