package lfs

import (
	"crypto/sha256"
	"encoding"
	"encoding/hex"
	"hash"
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru"

	"kedge.dev/kedge/internal/log/wal"
)

const (
	// An object has at most maxCheckpoints, at least minStrideBytes apart. So those of cachedObjects take up to 8 MiB.
	minStrideBytes = 512 << 10
	maxCheckpoints = 256
	cachedObjects  = 256
)

// checkpoints are the states that an object's SHA-256 had at equal strides, from offset 0 on.
// With them, a part of the object can be checked without reading all the rest again.
type checkpoints struct {
	states []string
	// proven says that they led to the object's id.
	proven bool
}

// A checkpointCache has the checkpoints of the objects that were read last. The zero one is ready.
type checkpointCache struct {
	once    sync.Once
	objects *lru.Cache
}

func (c *checkpointCache) open() *lru.Cache {
	c.once.Do(func() { c.objects, _ = lru.New(cachedObjects) }) // It fails only for a size of zero.
	return c.objects
}

type sizedKey struct {
	key  wal.LFSKey
	size int64
}

func (c *checkpointCache) get(key wal.LFSKey, size int64) (known checkpoints) {
	if size > minStrideBytes {
		cached, _ := c.open().Get(sizedKey{key, size})
		known, _ = cached.(checkpoints)
	}
	return known
}

// put keeps those that are proven, since they hold whatever becomes of the stored bytes.
func (c *checkpointCache) put(key wal.LFSKey, size int64, found checkpoints) {
	if size > minStrideBytes && !c.get(key, size).proven {
		c.open().Add(sizedKey{key, size}, found)
	}
}

type resumableHash interface {
	hash.Hash
	encoding.BinaryMarshaler
	encoding.BinaryUnmarshaler
}

// A digest hashes an object, and can pass over what has been hashed before.
type digest struct {
	checkpoints
	hash       resumableHash
	at, stride int64
	// agreed is the last offset at which the hash had the state of an earlier read.
	agreed int64
}

func newDigest(size int64, known checkpoints) *digest {
	d := &digest{checkpoints: known, stride: max(minStrideBytes, size/maxCheckpoints+1)}
	d.hash, _ = sha256.New().(resumableHash) // The package promises that.
	if len(d.states) == 0 {
		d.compare()
	}
	return d
}

// seek moves to the last checkpoint that is not beyond an offset.
func (d *digest) seek(offset int64) {
	i := min(offset/d.stride, int64(len(d.states)-1))
	d.at = i * d.stride
	_ = d.hash.UnmarshalBinary([]byte(d.states[i])) // It wrote them itself.
}

// last returns the offset of the last checkpoint.
func (d *digest) last() int64 { return int64(len(d.states)-1) * d.stride }

func (d *digest) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		n := min(int64(len(rest)), d.stride-d.at%d.stride)
		d.hash.Write(rest[:n])
		rest = rest[n:]
		d.at += n
		if d.at%d.stride == 0 {
			d.compare()
		}
	}
	return len(p), nil
}

// compare records the state at a stride's end. If that is news, the later checkpoints do not follow from it, and go.
func (d *digest) compare() {
	state, _ := d.hash.MarshalBinary() // SHA-256 never fails to.
	if i := int(d.at / d.stride); i < len(d.states) && d.states[i] == string(state) {
		d.agreed = d.at
	} else {
		d.checkpoints = checkpoints{states: append(slices.Clip(d.states[:i]), string(state))}
	}
}

func (d *digest) sum() string { return hex.EncodeToString(d.hash.Sum(nil)) }

// finish is called at the object's end.
func (d *digest) finish(oid string) {
	d.proven = d.sum() == oid
	if !d.proven {
		d.states = nil
	}
}
