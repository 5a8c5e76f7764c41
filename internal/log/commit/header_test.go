package commit

import (
	"bytes"
	"context"
	"errors"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
)

type countedGets struct {
	bucket.Bucket
	bytes int
}

func (c *countedGets) Get(ctx context.Context, key string, known bucket.Version, opts ...bucket.Option) ([]byte, bucket.Info, error) {
	data, info, err := c.Bucket.Get(ctx, key, known, opts...)
	c.bytes += len(data)
	return data, info, err
}

func TestReadOfTheHeaderAlwaysGivesTheWholeIndex(t *testing.T) {
	record, data := wal.NewRecord(0, []wal.Proposal{newPush(50_000, nil)})
	index := new(wal.Index).Next()
	index.Carry(record, data)
	header := len(index.Encode()) - len(data)
	url, _ := buckettest.StartStandin(t)
	for store, b := range map[string]bucket.Bucket{"memory": buckettest.NewMemory(), "S3": buckettest.Open(t, url, "header")} {
		must(b.Swap(t.Context(), testRepo.IndexKey(), bucket.Absent, index.Encode()))
		for name, c := range map[string]struct {
			bytes    int
			recalled []byte
			enough   bool
		}{
			"the record is at hand":   {header + headerSlack, data, true},
			"just the header":         {header, data, true},
			"the header has grown":    {header - 1, data, false},
			"the record has not come": {header + headerSlack, nil, false},
			"a peer sent other bytes": {header + headerSlack, make([]byte, len(data)), false},
		} {
			o := HeaderOnly{Bytes: c.bytes, recall: func(wal.RecordRef) ([]byte, bool) { return c.recalled, c.recalled != nil }}
			counted := &countedGets{Bucket: b}
			head, err := o.Read(t.Context(), counted, testRepo, Head{})
			if err != nil || !bytes.Equal(head.encoded, index.Encode()) || (counted.bytes == c.bytes) != c.enough {
				t.Fatalf("%s, %s: %d bytes were read, for an index of %d: %v", store, name, counted.bytes, head.Size(), err)
			}
			if again, err := o.Read(t.Context(), b, testRepo, head); err != nil || again.Version != head.Version {
				t.Errorf("%s, %s: an unchanged index gave %v", store, name, err)
			}
			if _, err := o.Parse(o.Append(nil, head)); errors.Is(err, ErrIncomplete) == c.enough {
				t.Errorf("%s: a peer's answer gave %v", name, err)
			}
		}
	}
}

func TestDamageAnywhereInAnIndexIsFound(t *testing.T) {
	index := new(wal.Index).Next()
	index.Carry(wal.NewRecord(0, []wal.Proposal{newPush(100, nil)}))
	for i := range index.Encode() {
		data := index.Encode()
		_, errCut := wal.DecodeIndex(data[:i])
		data[i] ^= 1
		if _, err := wal.DecodeIndex(data); !errors.Is(err, wal.ErrFormat) || !errors.Is(errCut, wal.ErrFormat) {
			t.Errorf("at byte %d a flipped bit gave %v, and a cut %v", i, err, errCut)
		}
	}
}

// rangesAs answers a read of an object's start in its own way, given the whole object.
type rangesAs struct {
	bucket.Bucket
	answer func(whole []byte) ([]byte, error)
}

func (b rangesAs) Get(ctx context.Context, key string, known bucket.Version, opts ...bucket.Option) ([]byte, bucket.Info, error) {
	n := bucket.OptionsOf(opts).FirstBytes
	if n == 0 {
		return b.Bucket.Get(ctx, key, known)
	}
	data, info, err := b.Bucket.Get(ctx, key, bucket.Absent) // It ignores the condition too.
	if err == nil {
		data, err = b.answer(data)
	}
	return data, info, err
}

func TestStoreThatMishandlesARangeGivesTheWholeIndex(t *testing.T) {
	record, data := wal.NewRecord(0, []wal.Proposal{newPush(100, nil)})
	index := new(wal.Index).Next()
	index.Carry(record, data)
	memory := buckettest.NewMemory()
	must(memory.Swap(t.Context(), testRepo.IndexKey(), bucket.Absent, index.Encode()))
	present := must(ReadHead(t.Context(), memory, testRepo, Head{}))
	o := HeaderAfter(present, func(wal.RecordRef) ([]byte, bool) { return data, true })
	for name, answer := range map[string]func([]byte) ([]byte, error){
		"ignores it":                 func(whole []byte) ([]byte, error) { return whole, nil },
		"gives a part of it":         func(whole []byte) ([]byte, error) { return whole[:len(whole)-1], nil },
		"refuses one beyond the end": func([]byte) ([]byte, error) { return nil, bucket.ErrMismatch },
	} {
		for _, known := range []Head{{}, present} {
			head, err := o.Read(t.Context(), rangesAs{memory, answer}, testRepo, known)
			if err != nil || head.Version != present.Version || !bytes.Equal(head.encoded, index.Encode()) {
				t.Errorf("a store that %s gave %d bytes of %d: %v", name, head.Size(), present.Size(), err)
			}
		}
	}
}
