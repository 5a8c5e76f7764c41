package commit

import (
	"context"
	"errors"
	"strings"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

// A Head is one version of a repository's index. The zero Head is "not known".
// A log that does not exist yet has an empty Index and the version Absent.
type Head struct {
	Index   *wal.Index
	Version bucket.Version
	// Modified is by the bucket's clock. It is zero unless the head came from a
	// read of the bucket.
	Modified time.Time

	encoded []byte
	// took is how long its swap did, if this server made that or asked for it.
	took time.Duration
	// held is how long the committer had the parcel to which the head is its answer. An older server does not say.
	held time.Duration
}

// Took returns how long the swap did, if [Service.Submit] has returned the head.
func (h Head) Took() time.Duration { return h.took }

// Held is Took with the wait for that swap.
func (h Head) Held() time.Duration { return max(h.held, h.took) }

// Known reports whether h is a head at all.
func (h Head) Known() bool { return h.Index != nil }

// After reports whether h is a later version than other, or the same with its carried record known to be durable.
func (h Head) After(other Head) bool {
	if !h.Known() || !other.Known() {
		return h.Known()
	}
	return h.Index.Swaps > other.Index.Swaps || (h.Version == other.Version && other.carries() && !h.carries())
}

// Within reports whether h has no entry and no checkpoint that is later than other's, if the two are of one log.
func (h Head) Within(other Head) bool {
	return h.Index.Position <= other.Index.Position && h.Index.Checkpoint.Position <= other.Index.Checkpoint.Position
}

func (h Head) carries() bool { return h.Index.Stored() < h.Index.Position }

// stored returns the head for someone who knows that its carried record, if any, is durable.
func (h Head) stored() Head {
	if abridged := h.Index.WithoutCarried(); abridged != h.Index {
		h.Index, h.encoded = abridged, abridged.Encode()
	}
	return h
}

// Size returns the length of the stored index.
func (h Head) Size() int { return len(h.encoded) }

func (h Head) headerBytes() int { return h.Size() - h.Index.CarriedBytes() }

// ReadHead reads a repository's index. If known is still the present version,
// nothing is downloaded and known is returned.
func ReadHead(ctx context.Context, b bucket.Bucket, repo wal.Repo, known Head, opts ...bucket.Option) (Head, error) {
	return HeaderOnly{}.Read(ctx, b, repo, known, opts...)
}

// ReadUnsettled returns the bytes of a record from the present index, if that has them.
func ReadUnsettled(ctx context.Context, b bucket.Bucket, repo wal.Repo, link bucket.Link) ([]byte, bool) {
	head, err := ReadHead(ctx, b, repo, Head{})
	if err != nil {
		return nil, false
	}
	for _, record := range head.Index.Tail {
		if record.Carried != nil && record.Link(repo).Name() == link.Name() {
			return record.Carried, true
		}
	}
	return nil, false
}

// AppendTo appends the head in the form that peers exchange.
func (h Head) AppendTo(dst []byte) []byte {
	if !h.Known() {
		return dst
	}
	return append(wal.AppendField(dst, []byte(h.Version)), h.encoded...)
}

// ParseHead is the inverse of [Head.AppendTo].
func ParseHead(data []byte) (Head, error) { return HeaderOnly{}.Parse(data) }

// CheckFormat fails with [wal.ErrOldVersion] if a bucket was written by a build whose
// logs this one cannot read. It writes nothing. No build adds to a bucket that fails
// the check, so it is enough to read one index.
func CheckFormat(ctx context.Context, b bucket.Bucket) error {
	first, err := b.List(ctx, wal.IndexPrefix, "", 1)
	if err != nil || len(first) == 0 {
		return err
	}
	_, err = ReadHead(ctx, b, wal.Repo(strings.TrimPrefix(first[0].Key, wal.IndexPrefix)), Head{})
	if errors.Is(err, wal.ErrFormat) && !errors.Is(err, wal.ErrOldVersion) {
		return nil // That concerns one repository, and not the bucket.
	}
	return err
}
