package commit

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/fence"
	"kedge.dev/kedge/internal/log/wal"
)

// headerSlack is how much a header may have grown since it was last seen. It is the links of about a dozen records.
const headerSlack = 768

// ErrIncomplete means that the start of an index was not enough, so all of it must be asked for.
var ErrIncomplete = errors.New("the rest of the index is not at hand")

// A HeaderOnly reads only the header of an index, for a server that is sent each record before it is committed.
// It puts the records' bytes back from memory, so its heads are like any other. The zero value reads whole indexes.
type HeaderOnly struct {
	// Bytes is how many to ask for, or zero for all.
	Bytes int
	// Latest, unless nil, returns a head that an answer is likely to repeat. Reads overlap, so several bring each new version.
	Latest func() Head
	// Presuming makes the read itself with [bucket.Presuming].
	Presuming bool
	recall    func(wal.RecordRef) ([]byte, bool)
}

// HeaderAfter returns how to read the version that follows a head. If recall has that head's last record, it will probably have the next.
func HeaderAfter(h Head, recall func(wal.RecordRef) ([]byte, bool)) HeaderOnly {
	if !h.Known() || len(h.Index.Unsettled) == 0 {
		return HeaderOnly{}
	}
	if _, ok := recall(h.Index.Tail[len(h.Index.Tail)-1]); !ok {
		return HeaderOnly{}
	}
	return HeaderOnly{Bytes: h.headerBytes() + headerSlack, recall: recall}
}

// Read is [ReadHead]. It reads again if the header is not enough.
func (o HeaderOnly) Read(ctx context.Context, b bucket.Bucket, repo wal.Repo, known Head, opts ...bucket.Option) (Head, error) {
	call := fence.Of(b).Before(repo)
	head, err := o.read(ctx, b, repo, known, opts...)
	if err == nil {
		err = call.Found(ctx, head.Index)
	} else if errors.Is(err, wal.ErrHeld) {
		call.FoundHeld()
	}
	if err != nil {
		return Head{}, err
	}
	return head, nil
}

func (o HeaderOnly) read(ctx context.Context, b bucket.Bucket, repo wal.Repo, known Head, opts ...bucket.Option) (Head, error) {
	recognize := bucket.Recognize(func(data []byte) bool {
		decode := wal.DecodeIndex
		if o.Bytes > 0 {
			decode = wal.DecodeIndexHeader
		}
		index, err := decode(data)
		return err == nil && known.Known() && known.Index.Position > 0 && index.Includes(known.Index.Fingerprint())
	})
	if o.Presuming {
		ctx = bucket.Presuming(ctx)
	}
	data, info, err := b.Get(ctx, repo.IndexKey(), known.Version, append(opts, recognize, bucket.FirstBytes(o.Bytes))...)
	switch {
	case errors.Is(err, bucket.ErrUnchanged):
		return known, nil
	case errors.Is(err, bucket.ErrNotFound):
		return Head{Index: new(wal.Index)}, nil
	case o.Bytes > 0 && errors.Is(err, bucket.ErrMismatch): // The store refuses a range that ends beyond the object.
		return HeaderOnly{}.read(ctx, b, repo, known, opts...)
	case err != nil:
		return Head{}, fmt.Errorf("read index: %w", err)
	}
	head, err := o.decode(info.Version, data)
	if errors.Is(err, ErrIncomplete) {
		return HeaderOnly{}.read(ctx, b, repo, known, opts...)
	}
	if hold, isHeld := wal.DecodeHeldIndex(data); isHeld {
		err = hold.Err()
	}
	if err != nil {
		return Head{}, fmt.Errorf("index of %s: %w", repo, err)
	}
	head.Modified = info.Modified
	return head, nil
}

// Append is [Head.AppendTo], cut short as a read would be.
func (o HeaderOnly) Append(dst []byte, h Head) []byte {
	if o.Bytes > 0 && !h.Index.Abridged {
		h.encoded = h.encoded[:min(o.Bytes, len(h.encoded))]
	}
	return h.AppendTo(dst)
}

// Parse is the inverse of [HeaderOnly.Append]. It may fail with [ErrIncomplete].
func (o HeaderOnly) Parse(data []byte) (Head, error) {
	if len(data) == 0 {
		return Head{}, nil
	}
	version, encoded, err := wal.CutField(data)
	if err != nil {
		return Head{}, err
	}
	if len(version) == 0 {
		return Head{Index: new(wal.Index)}, nil
	}
	return o.decode(bucket.Version(version), encoded)
}

// decode never calls an index damaged unless all of it was asked for, since a store may give any part of a range.
func (o HeaderOnly) decode(version bucket.Version, data []byte) (Head, error) {
	if o.Latest != nil {
		if h := o.Latest(); h.Known() && h.Version == version && len(data) >= h.headerBytes() && bytes.HasPrefix(h.encoded, data) {
			return Head{Index: h.Index, Version: version, encoded: h.encoded}, nil
		}
	}
	if o.Bytes > 0 && len(data) == o.Bytes {
		index, stored, ok := wal.CompleteIndex(data, o.recall)
		if !ok {
			return Head{}, ErrIncomplete
		}
		return Head{Index: index, Version: version, encoded: stored}, nil
	}
	index, err := wal.DecodeIndex(data)
	switch {
	case err == nil:
		return Head{Index: index, Version: version, encoded: data}, nil
	case o.Bytes > 0:
		return Head{}, ErrIncomplete
	}
	return Head{}, err
}
