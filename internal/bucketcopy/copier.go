package bucketcopy

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/fence"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/trail"
)

const lead = wal.CopyLead

// cacheBytes bounds the files that are kept on the disk for each bucket.
const cacheBytes = 8 << 30

// Config is what a Copier depends on.
type Config struct {
	From, To bucket.Bucket
	// Dir is an empty folder, for the ref tables that it reads.
	Dir string
	// Keep is how long a key stays in the copy, at least, once the source has deleted it.
	Keep time.Duration
	// Accept has the keys that the first pass makes as the source has them, even if that is lost or worse than the copy's. It never takes damage.
	Accept []string
	// Log is told of each failure.
	Log *slog.Logger
}

// A Copier keeps one copy. It makes one pass at a time.
type Copier struct {
	Config
	writer string
	opened time.Time
	// sourceFloor is that of the source's marker, if it has one.
	sourceFloor wal.Position
	// isOfCopy says that only a copier has written the source.
	isOfCopy bool
	// marker is the copy's, as this copier last wrote it.
	marker atomic.Pointer[marker]
	memo   *memo
	// audited has the files that an audit has found sound in the source, or unneeded.
	audited *memo
	// auditing is the audit whose end no pass has seen yet, and lastAudit the one before. Either may be nil.
	auditing, lastAudit *audit
	// source reads the logs of From, and copy those of To.
	source, copy *logs
	// accepted is [Config.Accept] until a pass has used it.
	accepted atomic.Pointer[[]string]
	level    copiedLevel
	// takesBack says that To is the bucket of which From is the copy.
	takesBack bool
	// prunedAt is when the last pruning was, in nanoseconds, if that is known.
	prunedAt int64

	// memory bounds the bytes of the files that are on their way.
	memory *semaphore.Weighted
	// watching is held for reading while a busy repository is copied apart from a pass.
	watching sync.RWMutex
	// flights lets those who need the same key share the work.
	flights singleflight.Group
	// borrowed has the files that this pass has found or put in the copy for forks, and pins has a *pin for each that it has read.
	borrowed, pins sync.Map
	// lfsSearches has an [lfsSearch] for each repository that has lost LFS objects, and auditSearches for those that the copy has.
	lfsSearches, auditSearches sync.Map
	checked                    checkedLinks
	written                    atomic.Int64
}

// Open takes a copy over from any earlier copier, or begins one in an empty bucket.
func Open(ctx context.Context, config Config) (_ *Copier, err error) {
	if config.From, err = cluster.Pin(ctx, config.From); err != nil {
		return nil, fmt.Errorf("read the source: %w", err)
	}
	source, err := identify(ctx, config.From)
	if err == nil && fence.ParseID(source.Source).Stopped {
		err = fence.ErrStopped
	}
	if err != nil {
		return nil, fmt.Errorf("read the source: %w", err)
	}
	c := &Copier{Config: config, writer: rand.Text(), opened: time.Now(), sourceFloor: source.Floor, memory: semaphore.NewWeighted(memoryBytes)}
	c.isOfCopy = source.isUnusedCopy()
	c.accepted.Store(&config.Accept)
	if err := c.checkAccept(ctx); err != nil {
		return nil, err
	}
	err = c.mark(ctx, func(m *marker) error {
		if err := c.mayTakeOver(ctx, *m, source); err != nil {
			return err
		}
		m.Rehearsal = source.makesRehearsals()
		m.Source = source.Source
		m.Writer = c.writer
		return nil
	})
	if err != nil {
		return nil, err
	}
	if c.memo, err = loadMemo(ctx, c.To, memoKey); err != nil {
		return nil, err
	}
	if c.audited, err = loadMemo(ctx, c.To, auditMemoKey); err != nil {
		return nil, err
	}
	return c, c.openLogs()
}

func (c *Copier) openLogs() (err error) {
	if c.source, err = openLogs(c.From, c.Dir+"/source"); err != nil {
		return err
	}
	if c.copy, err = openLogs(c.To, c.Dir+"/compare"); err != nil {
		c.source.close()
	}
	return err
}

// checkAccept refuses a mistyped key.
func (c *Copier) checkAccept(ctx context.Context) error {
	for _, key := range c.Accept {
		if key == cluster.IDKey {
			continue
		}
		sign, mayBeHeld := key, prefixAmong(neverDeleted, key) != ""
		if strings.HasPrefix(key, trail.Prefix) {
			sign, mayBeHeld = trail.NoteOf(key), true
		}
		if err := bucket.Look(ctx, c.To, sign); errors.Is(err, bucket.ErrNotFound) || !mayBeHeld {
			return fmt.Errorf("cannot accept %q: the copy holds no such key; give it as a pass has named it, such as index/acme/web", key)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// ClusterOf returns the id of the cluster whose data a bucket has, or nothing if no server has run on it or on its source.
func ClusterOf(ctx context.Context, b bucket.Bucket) (string, error) {
	id, _, err := readIfAny(ctx, b, cluster.IDKey)
	if err != nil || len(id) > 0 {
		return fence.ParseID(string(id)).Cluster, err
	}
	m, err := readMarker(ctx, b)
	return fence.ParseID(m.Source).Cluster, err
}

// identify returns the marker of a source, with its cluster's id. A copy on which no server has run has that of its own source.
func identify(ctx context.Context, b bucket.Bucket) (marker, error) {
	id, _, err := readIfAny(ctx, b, cluster.IDKey)
	if err != nil {
		return marker{}, err
	}
	m, err := readMarker(ctx, b)
	m.Source, m.served = cmp.Or(string(id), m.Source), id != nil
	if err == nil && m.Source == "" {
		var indexes []bucket.Info
		if indexes, err = b.List(ctx, wal.IndexPrefix, "", 1); err == nil && len(indexes) == 0 {
			err = errors.New("it has no repository, and no server has run on it")
		}
	}
	if err != nil {
		return m, err
	}
	return m, commit.CheckFormat(ctx, b)
}

func (c *Copier) mayTakeOver(ctx context.Context, m, source marker) error {
	if m.Writer == "" {
		for o, err := range bucket.Objects(ctx, c.To, "", "") {
			if err != nil {
				return err
			}
			if !bucket.IsProbeKey(o.Key) {
				return fmt.Errorf("%w: the destination is not empty, and is not a copy: it has %s", ErrRefused, o.Key)
			}
		}
		return bucket.Probe(ctx, c.To)
	}
	isOther := m.Source != "" && fence.ParseID(m.Source).Cluster != fence.ParseID(source.Source).Cluster
	isBehind := source.AsOf.Before(m.AsOf) || (source.AsOf.Equal(m.AsOf) && source.Rehearsal && !m.Rehearsal)
	switch {
	case m.Claimed:
	case isOther && !c.accepts(cluster.IDKey):
		return fmt.Errorf("%w: the destination is a copy of another cluster's bucket. If instead the source has lost or changed %[2]s, "+
			"run: kedge bucket take-back COPY SOURCE %[2]s. To go on with its new id, copy once with --accept %[2]s", ErrRefused, cluster.IDKey)
	case source.Writer != "" && !source.served && isBehind:
		return fmt.Errorf("%w: the source is itself a copy, and no later than the destination; are the two the wrong way round?", ErrRefused)
	}
	return m.allows(m.Writer)
}

// mark changes the copy's marker, and raises its floor.
func (c *Copier) mark(ctx context.Context, change func(*marker) error) error {
	m, err := updateMarker(ctx, c.To, func(m *marker) error {
		m.Floor = max(m.Floor, max(c.sourceFloor, wal.PositionNotReachedBy(time.Now(), 0))+lead)
		return change(m)
	})
	if err == nil {
		c.marker.Store(&m)
	}
	return err
}

// checkMarker fails if this copier may no longer write.
func (c *Copier) checkMarker(ctx context.Context) error {
	if c.takesBack {
		return nil
	}
	m, err := readMarker(ctx, c.To)
	return cmp.Or(err, m.allows(c.writer))
}

// AsOf returns a time up to which the copy has every acknowledged change, or zero.
func (c *Copier) AsOf() time.Time { return c.marker.Load().AsOf }

// WrittenBytes counts the bytes that this copier has copied.
func (c *Copier) WrittenBytes() int64 { return c.written.Load() }

// Save spares the next copier the work of finding out what this one has copied.
func (c *Copier) Save(ctx context.Context) error {
	if err := c.checkMarker(ctx); err != nil {
		return err
	}
	return cmp.Or(c.memo.save(ctx, c.To, 0), c.audited.save(ctx, c.To, 0))
}

// Close writes nothing.
func (c *Copier) Close() {
	c.source.close()
	c.copy.close()
}

// logs reads a bucket's repositories as a server does.
type logs struct {
	*replica.Set
	cache *cache.Cache
}

func openLogs(b bucket.Bucket, dir string) (*logs, error) {
	files, err := cache.Open(dir, cacheBytes)
	if err != nil {
		return nil, err
	}
	return &logs{replica.New(replica.Config{Bucket: b, Cache: files}), files}, nil
}

func (l *logs) close() {
	l.Close()
	_ = l.cache.Close() // Nothing in it is needed again.
}
