package lfs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/browse"
	"kedge.dev/kedge/internal/repo/limit"
)

const (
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

// errGarbled means that it has, and that one read gave other bytes.
var errGarbled = fmt.Errorf("%w: a read gave wrong bytes", bucket.ErrUnavailable)

const purgedMessage = "the object has been purged; rewrite the commits that point to it"

const repairAdvice = "; anyone who has it can repair it with: git lfs push --all origin"

// A store is what a request needs to know of its repository, as of one confirmed position.
type store struct {
	maxBytes int64
	position wal.Position
	// growth is what the name's first push will add.
	growth limit.Amounts
	// isPurged is [wal.State.RefusesLFS].
	isPurged func(oid string, size int64) bool
	// tooSoon is [exchange.checkNotTooSoon].
	tooSoon error
	// hidden is [exchange.ownHidden] of a batch of uploads.
	hidden map[string]wal.LFSKey
	// awaited is [exchange.awaited] of one.
	awaited awaited
}

// An object is a stored key, whose bytes have not been checked.
type object struct {
	bucket bucket.Bucket
	key    wal.LFSKey
	size   int64
	// marked says that a reader found it damaged and stored a marker key. That is only a hint,
	// since a marker can land after a repair. It makes the next push send the object again.
	marked bool
	// hashed has the checkpoints of earlier reads.
	hashed *checkpointCache
}

func (x *exchange) storeOf(s *replica.Snapshot) store {
	found := store{maxBytes: cmp.Or(x.MaxObjectBytes, defaultMaxBytes), position: s.Position, growth: limit.Amounts{}}
	found.isPurged = s.RefusesLFS
	found.tooSoon = x.checkNotTooSoon(s.State)
	if s.Life != wal.Alive {
		found.growth[limit.Repositories] = 1
	} else if s.Settings.MaxPushBytes > 0 {
		found.maxBytes = min(found.maxBytes, s.Settings.MaxPushBytes)
	}
	return found
}

// snapshot returns the state that the request is answered from. The caller must release it.
func (x *exchange) snapshot(ctx context.Context) (*replica.Snapshot, error) {
	if x.uploading {
		return x.caller.ReadToUpload(ctx)
	}
	return x.caller.LFS().ReadForLFS(ctx)
}

func (x *exchange) keysOf(ctx context.Context, s *replica.Snapshot, oids ...string) (map[string]wal.LFSKey, error) {
	reader := replica.LFSReader{By: x.claimant(s), Uploads: x.uploading, SeesDeleted: !x.uploading && x.caller.Require(auth.Admin) == nil}
	reader.SeesWithheld = !x.uploading && x.caller.MayReadWithheld()
	return s.FindLFS(ctx, reader, validOIDs(oids))
}

// addReturning is for an administrator's batch of uploads, whose client may not have the content. It adds the keys of the withheld
// objects that a pointer would bring back. It offers them first, since that pointer may come in another's change.
func (x *exchange) addReturning(ctx context.Context, s *replica.Snapshot, keys map[string]wal.LFSKey, oids []string) error {
	unnamed := slices.DeleteFunc(validOIDs(oids), func(oid string) bool { return keys[oid].OID != "" })
	withheld, err := s.FindLFS(ctx, replica.LFSReader{By: x.claimant(s), Uploads: true, SeesWithheld: true, Points: true}, unnamed)
	if err != nil {
		return err
	}
	entries, err := s.OfferLFS(ctx, withheld)
	for i := 0; i < len(entries) && err == nil; i++ {
		var verdict wal.Verdict
		if verdict, err = x.caller.Propose(ctx, s.State, entries[i]); err == nil && verdict.Code != wal.Accepted {
			err = cost.ErrBusy // The client asks again.
		}
	}
	maps.Copy(keys, withheld)
	return err
}

func validOIDs(oids []string) []string {
	return slices.DeleteFunc(slices.Clone(oids), func(oid string) bool { return !wal.ValidOID(oid) })
}

// claimant says whose hidden or private uploads the request finds.
func (x *exchange) claimant(s *replica.Snapshot) wal.Uploader {
	if x.uploading && s.Life == wal.Alive && !s.UploadsArePrivate(x.caller.Format()) {
		return wal.Uploader{} // This upload is for all readers, so a hidden one cannot stand for it.
	}
	return x.caller.LFS().Uploader()
}

// findAll returns the object for each oid, or nil if it has none of the keys or the bucket has lost it.
func (x *exchange) findAll(ctx context.Context, keys map[string]wal.LFSKey, oids []string) ([]*object, error) {
	objects := make([]*object, len(oids))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(batchLookups)
	for i, oid := range oids {
		if key, named := keys[oid]; named {
			group.Go(func() (err error) {
				objects[i], err = x.stat(ctx, key)
				return err
			})
		}
	}
	return objects, group.Wait()
}

// stat returns the object with a key, or nil. One listing gives both its size and its marker.
func (h *Handler) stat(ctx context.Context, key wal.LFSKey) (*object, error) {
	listed, err := bucket.ListAll(ctx, h.Bucket, key.String())
	if err != nil {
		return nil, fmt.Errorf("look up %s: %w", key.OID, err)
	}
	var found *object
	for _, info := range listed {
		if info.Key == key.String() {
			found = &object{bucket: h.Bucket, key: key, size: info.Size, hashed: &h.hashed}
		} else if found != nil && info.Key == found.markKey().String() {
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

// put stores content whose hash has been checked. If the repository itself has had the
// object already it takes the same key, which repairs the object for its forks too.
func (x *exchange) put(ctx context.Context, s *replica.Snapshot, oid string, content io.ReaderAt, size int64) (wal.LFSKey, error) {
	wanted, err := x.awaited(ctx, s, pointer{oid, size})
	if err != nil {
		return wal.LFSKey{}, err
	} else if wanted.refuses(oid) {
		return wal.LFSKey{}, refuse(http.StatusUnprocessableEntity, unknownUploaderMessage, s.Position)
	}
	keys, err := x.keysOf(ctx, s, oid)
	key, named := keys[oid]
	isConfirmed := wanted.oids[oid] || (named && !key.Private.Unconfirmed && !s.LineageToPush()[0].LFS.Hides(key)) || x.caller.Format() < wal.Format10
	var o *object
	if err == nil && named && key.Repo == s.Repo && key.Born >= s.OldestLFSFolder() {
		o, err = x.stat(ctx, key)
	} else {
		key = s.LFSKeyFor(x.caller.LFS().Uploader(), oid)
		if s.UploadsArePrivate(x.caller.Format()) {
			key.Private = wal.PrivateLFS{Uploader: x.caller.LFS().Uploader(), Size: size}
		}
	}
	if err != nil {
		return key, err
	}
	key.Private.Unconfirmed = key.IsPrivate() && !isConfirmed
	// A whole one is left alone. Each write of it would hold up the record of any other upload that is ending.
	if o != nil && o.size == size && size <= maxCheckBytes && o.check(ctx) == nil {
		_, err = io.Copy(io.Discard, io.NewSectionReader(content, 0, size)) // A disk that damages uploads is still reported.
	} else {
		err = x.Bucket.Put(ctx, key.String(), content, size)
	}
	if err != nil {
		return key, fmt.Errorf("store %s: %w", oid, err)
	}
	if o != nil {
		o.setMark(ctx, false)
	}
	return key, nil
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
func (o *object) check(ctx context.Context) error {
	if err := o.copyTo(ctx, io.Discard, 0); !errors.Is(err, errGarbled) {
		return err
	}
	return nil
}

// copyTo writes an object to w from an offset on, until w says [browse.ErrEnough]. It returns errDamaged unless the hash
// proves all that it wrote, and writes the object's last piece only after that proof.
func (o *object) copyTo(ctx context.Context, w io.Writer, from int64) error {
	wasMarked := o.marked
	err := o.copyOnce(ctx, w, from)
	// A batch has no time to find that a large object's mark came of one bad read. Nor may this client wait for that.
	if errors.Is(err, errDamaged) && !wasMarked && o.copyOnce(context.WithoutCancel(ctx), io.Discard, 0) == nil {
		return errGarbled
	}
	return err
}

func (o *object) copyOnce(ctx context.Context, w io.Writer, from int64) error {
	defer cost.Of(ctx).Release(o.key.OID)
	d := newDigest(o.size, o.hashed.get(o.key, o.size))
	d.seek(from)
	// They are kept however the read ends, so that a client which gives up and asks again gets further.
	defer func() { o.hashed.put(o.key, o.size, d.checkpoints) }()
	// wanted is the offset from which w takes no more.
	wanted, pieceBytes := o.size, int64(minReadBytes)
	var piece []byte
	for last := false; !last; {
		at, begun := d.at, time.Now()
		var err error
		if piece, err = o.read(ctx, piece, at, min(pieceBytes, o.size-at)); err != nil {
			return err
		}
		reading := time.Since(begun)
		if _, err := cost.Writer(ctx, d).Write(piece); err != nil {
			return err
		}
		last = d.at == o.size
		if last {
			d.finish(o.key.OID)
			o.setMark(ctx, !d.proven)
			if !d.proven {
				return fmt.Errorf("%w: %s", errDamaged, o.key)
			}
		}
		begun = time.Now()
		if at < wanted {
			// A piece before the offset makes an empty write, which tells w of the progress.
			if _, err := w.Write(piece[min(max(from, at), d.at)-at:]); errors.Is(err, browse.ErrEnough) {
				wanted = d.at
			} else if err != nil {
				return err
			}
		}
		if d.agreed >= wanted && d.proven {
			return nil
		} else if d.agreed >= wanted && d.last() > d.at {
			d.seek(o.size - 1)
			d.agreed = 0
		}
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
	if err := bucket.Paced(o.bucket).ReadAt(ctx, o.key.String(), piece, at); err != nil {
		return nil, fmt.Errorf("read %s: %w", o.key, err)
	}
	return piece, nil
}
