package standin

import (
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	memtableBytes   = 16 << 20
	blockCacheBytes = 256 << 20
	maxOpenTables   = 4096
	maxCompactions  = 4
)

// A disk is a durable, linearizable map from keys to objects.
//
// Pebble shows a write to readers before its fsync has finished, so a reader
// could see what a power loss then takes back. Making readers wait would put
// an fsync into the latency of every read of a busy key. Instead each key being
// written has a claim, which excludes other writers and shows readers the
// key's last durable value. A write takes effect when its claim is released.
type disk struct {
	fs       vfs.FS
	db       *pebble.DB
	filesDir string
	files    vfs.File // filesDir, held open for syncing

	run      string // starts the name of each file made since opening
	lastFile atomic.Int64

	deadBytes atomic.Int64 // deleted from the database since it was compacted

	mu     sync.Mutex
	claims map[string]*claim
}

type claim struct {
	released chan struct{}
	// loaded is set, under disk.mu, before anything is written to the key.
	loaded  bool
	durable *object
}

func openDisk(fs vfs.FS, dir string) (*disk, error) {
	options := &pebble.Options{
		FS:                          fs,
		FormatMajorVersion:          pebble.FormatNewest,
		Logger:                      pebbleLogger{},
		CacheSize:                   blockCacheBytes,
		MaxOpenFiles:                maxOpenTables,
		MemTableSize:                memtableBytes,
		MemTableStopWritesThreshold: 3,
		L0StopWritesThreshold:       64,
		CompactionConcurrencyRange:  func() (int, int) { return 1, maxCompactions },
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	disablePreallocation(options)
	db, err := pebble.Open(fs.PathJoin(dir, "db"), options)
	if err != nil {
		return nil, fmt.Errorf("open %s (is another store using it?): %w", dir, err)
	}
	d := &disk{fs: fs, db: db, filesDir: fs.PathJoin(dir, "files"), run: rand.Text()[:10], claims: map[string]*claim{}}
	if d.files, err = makeDir(fs, d.filesDir); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return d, nil
}

func (d *disk) close() error { return errors.Join(d.files.Close(), d.db.Close()) }

// get returns the durable object under key, or nil.
func (d *disk) get(key string) (*object, error) {
	o, err := d.load(key)
	// Whoever wrote o claimed the key first. Unless the claim is still there,
	// o is durable.
	d.mu.Lock()
	defer d.mu.Unlock()
	if c := d.claims[key]; c != nil && c.loaded {
		return c.durable, nil
	}
	return o, err
}

func (d *disk) load(key string) (*object, error) {
	value, closer, err := d.db.Get([]byte(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer closer.Close()
	return decodeObject(value)
}

// scan visits in order, until visit returns false, the keys that start with
// prefix and sort after the key after. It sees one instant of the map.
func (d *disk) scan(prefix, after string, visit func(key string, h header) bool) error {
	// Keys are UTF-8, so none has the byte 0xff.
	lower, upper := max(prefix, after+"\x00"), prefix+"\xff"
	if lower >= upper {
		return nil
	}
	it, err := d.db.NewIter(&pebble.IterOptions{LowerBound: []byte(lower), UpperBound: []byte(upper)})
	if err != nil {
		return err
	}
	d.awaitClaims(prefix)
	for ok := it.First(); ok; ok = it.Next() {
		h, err := decodeHeader(it.Value())
		if err != nil || !visit(string(it.Key()), h) {
			return errors.Join(err, it.Close())
		}
	}
	return it.Close()
}

// awaitClaims returns once all that is now visible under prefix is durable.
func (d *disk) awaitClaims(prefix string) {
	var pending []*claim
	d.mu.Lock()
	for key, c := range d.claims {
		if strings.HasPrefix(key, prefix) {
			pending = append(pending, c)
		}
	}
	d.mu.Unlock()
	for _, c := range pending {
		<-c.released
	}
}

// claim waits until no one else is writing key, and returns its value. The
// caller must release the key, even after an error.
func (d *disk) claim(key string) (*object, error) {
	c := &claim{released: make(chan struct{})}
	d.mu.Lock()
	for other := d.claims[key]; other != nil; other = d.claims[key] {
		d.mu.Unlock()
		<-other.released
		d.mu.Lock()
	}
	d.claims[key] = c
	d.mu.Unlock()

	o, err := d.load(key)
	d.mu.Lock()
	defer d.mu.Unlock()
	c.loaded, c.durable = err == nil, o
	return o, err
}

func (d *disk) release(key string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	close(d.claims[key].released)
	delete(d.claims, key)
}

// pebbleLogger keeps Pebble's routine reports out of the store's output.
type pebbleLogger struct{}

func (pebbleLogger) Infof(format string, args ...any) {
	slog.Debug(fmt.Sprintf(format, args...))
}

func (pebbleLogger) Errorf(format string, args ...any) { slog.Error(fmt.Sprintf(format, args...)) }

func (l pebbleLogger) Fatalf(format string, args ...any) {
	l.Errorf(format, args...)
	os.Exit(1)
}
