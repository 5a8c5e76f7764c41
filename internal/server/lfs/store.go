package lfs

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

const (
	oidDigits       = 64
	defaultMaxBytes = 64 << 30
	// These bound one read of the bucket, and so a reader's memory. Reads grow until
	// the client takes clientShare times as long over a piece as the bucket does.
	minReadBytes = 128 << 10
	maxReadBytes = 8 << 20
	clientShare  = 4
	// maxCheckBytes bounds what one request reads only to verify it. A client receives
	// nothing meanwhile, and gives up after 30 s.
	maxCheckBytes = 256 << 20
)

// errDamaged means that a stored object does not have the hash in its key.
var errDamaged = errors.New("the stored object is damaged")

const repairAdvice = "; anyone who has it can repair it with: git lfs push --all origin"

func validOID(oid string) bool {
	return len(oid) == oidDigits && strings.Trim(oid, "0123456789abcdef") == ""
}

// A store is a repository's objects, as of one confirmed position.
type store struct {
	bucket bucket.Bucket
	// lineage is where to look. It is empty if the repository does not exist.
	lineage  []wal.Ancestor
	maxBytes int64
	position wal.Position
	// everDeleted says that a repository of this name has been deleted.
	everDeleted bool
}

// An object is a stored key, whose bytes have not been checked.
type object struct {
	bucket bucket.Bucket
	key    wal.LFSKey
	size   int64
	// marked says that a reader found it damaged and stored a marker key. That is only a hint,
	// since a marker can land after a repair. It makes the next push send the object again.
	marked bool
}

func (x *exchange) emptyStore(s *replica.Snapshot) store {
	return store{bucket: x.Bucket, maxBytes: cmp.Or(x.MaxObjectBytes, defaultMaxBytes), position: s.Position, everDeleted: s.Deleted > 0}
}

func (x *exchange) storeOf(s *replica.Snapshot) store {
	found := x.emptyStore(s)
	found.lineage = s.Lineage()
	if limit := s.Settings.MaxPushBytes; limit > 0 {
		found.maxBytes = min(found.maxBytes, limit)
	}
	return found
}

func (x *exchange) storeToRead(ctx context.Context) (store, error) {
	s, err := x.caller.ReadEvenDeleted(ctx)
	if err != nil {
		return store{}, err
	}
	defer s.Release()
	return x.storeOf(s), nil
}

func (x *exchange) storeToWrite(ctx context.Context) (store, error) {
	s, err := x.caller.ReadToWrite(ctx)
	if err != nil {
		return store{}, err
	}
	defer s.Release()
	if s.Life != wal.Alive {
		return x.emptyStore(s), nil
	}
	return x.storeOf(s), nil
}

// FirstMissing returns the first of some oids that a repository with that lineage does not serve, or "".
func FirstMissing(ctx context.Context, b bucket.Bucket, lineage []wal.Ancestor, oids []string) (string, error) {
	objects, err := store{bucket: b, lineage: lineage}.findAll(ctx, oids)
	if i := slices.Index(objects, nil); i >= 0 && err == nil {
		return oids[i], nil
	}
	return "", err
}

// findAll returns the object for each oid, or nil.
func (s store) findAll(ctx context.Context, oids []string) ([]*object, error) {
	objects := make([]*object, len(oids))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(batchLookups)
	for i, oid := range oids {
		if validOID(oid) {
			group.Go(func() (err error) {
				objects[i], err = s.find(ctx, oid)
				return err
			})
		}
	}
	return objects, group.Wait()
}

// find returns the object that the repository serves under an oid, or nil.
func (s store) find(ctx context.Context, oid string) (*object, error) {
	for _, a := range s.lineage {
		if o, err := s.findIn(ctx, a, oid); o != nil || err != nil {
			return o, err
		}
	}
	return nil, nil
}

// findIn takes the key with the earliest position. Uploads that race can leave later ones too.
func (s store) findIn(ctx context.Context, a wal.Ancestor, oid string) (found *object, err error) {
	listed, err := bucket.ListAll(ctx, s.bucket, a.LFSPrefix()+oid)
	if err != nil {
		return nil, fmt.Errorf("look up %s: %w", oid, err)
	}
	for _, info := range listed {
		switch key, ok := a.Has(info.Key); {
		case found == nil && ok:
			found = &object{bucket: s.bucket, key: key, size: info.Size}
		case found != nil && info.Key == found.markKey().String():
			found.marked = true
		}
	}
	return found, nil
}

func (o *object) markKey() wal.LFSKey {
	key := o.key
	key.Damaged = true
	return key
}

// put stores content whose hash has been checked. If the repository itself has the
// object already it takes the same key, which repairs the object for its forks too.
func (s store) put(ctx context.Context, oid string, stamp wal.Position, content io.ReaderAt, size int64) (key string, err error) {
	o, err := s.findIn(ctx, s.lineage[0], oid)
	if err != nil {
		return "", err
	}
	// A whole one is left alone. Each write of it would hold up the record of any other upload that is ending.
	whole := o != nil && o.size == size && size <= maxCheckBytes && o.check(ctx) == nil
	if o == nil {
		o = &object{bucket: s.bucket, key: wal.LFSKey{Incarnation: s.lineage[0].Incarnation, OID: oid, Stamp: stamp}}
	}
	if whole {
		_, err = io.Copy(io.Discard, io.NewSectionReader(content, 0, size)) // A disk that damages uploads is still reported.
	} else {
		err = s.bucket.Put(ctx, o.key.String(), content, size)
	}
	if err != nil {
		return "", fmt.Errorf("store %s: %w", oid, err)
	}
	if err := s.bucket.Put(ctx, o.key.NoteKey(), strings.NewReader(""), 0); err != nil {
		return "", fmt.Errorf("note %s: %w", oid, err)
	}
	o.setMark(ctx, false)
	return o.key.String(), nil
}

// setMark ignores a failure, since the next reader will try again.
func (o *object) setMark(ctx context.Context, damaged bool) {
	switch {
	case damaged == o.marked:
	case damaged:
		_ = o.bucket.Put(ctx, o.markKey().String(), strings.NewReader(""), 0)
	default:
		_ = o.bucket.Delete(ctx, o.markKey().String())
	}
	o.marked = damaged
}

// check reads the whole object, and returns errDamaged unless it has its hash.
func (o *object) check(ctx context.Context) error { return o.copyTo(ctx, io.Discard, 0) }

// copyTo writes an object to w from an offset on. It writes the last piece only if
// the whole object has its hash, and otherwise returns errDamaged. The exception is a
// download that resumes past the first piece: the client must check that.
func (o *object) copyTo(ctx context.Context, w io.Writer, from int64) error {
	at, checked := int64(0), from < minReadBytes
	if !checked {
		at = from
	}
	defer cost.Of(ctx).Release(o.key.OID)
	hash, pieceBytes := sha256.New(), int64(minReadBytes)
	var piece []byte
	for last := false; !last; {
		begun := time.Now()
		var err error
		if piece, err = o.read(ctx, piece, at, min(pieceBytes, o.size-at)); err != nil {
			return err
		}
		reading := time.Since(begun)
		if _, err := cost.Writer(ctx, hash).Write(piece); err != nil {
			return err
		}
		end := at + int64(len(piece))
		last = end == o.size
		if last && checked {
			damaged := hex.EncodeToString(hash.Sum(nil)) != o.key.OID
			o.setMark(ctx, damaged)
			if damaged {
				return fmt.Errorf("%w: %s", errDamaged, o.key)
			}
		}
		begun = time.Now()
		if _, err := w.Write(piece[max(from-at, 0):]); err != nil {
			return err
		}
		at = end
		// Large reads are only for a client that would otherwise wait for the bucket.
		if time.Since(begun) < clientShare*reading {
			pieceBytes = min(2*pieceBytes, maxReadBytes)
		} else {
			pieceBytes = max(pieceBytes/2, minReadBytes)
		}
	}
	return nil
}

// read returns some bytes of the object, in the last piece's buffer if that has their size.
func (o *object) read(ctx context.Context, piece []byte, at, size int64) ([]byte, error) {
	if int64(len(piece)) != size {
		// The purpose is the object's own, since a batch reads several at once.
		cost.Of(ctx).Release(o.key.OID)
		if err := cost.Of(ctx).Reserve(o.key.OID, size); err != nil {
			return nil, err
		}
		piece = make([]byte, size)
	}
	if err := o.bucket.ReadAt(ctx, o.key.String(), piece, at); err != nil {
		return nil, fmt.Errorf("read %s: %w", o.key, err)
	}
	return piece, nil
}
