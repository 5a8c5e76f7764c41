package standin

import (
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/fxamacker/cbor/v2"
)

// objects maps keys to their values; nil is an object that does not exist.
type objects map[string]*object

// update changes some keys atomically and durably. It calls change with their
// values and stores what change leaves in the map, unless change fails.
// Concurrent updates of other keys share one fsync.
func (d *disk) update(keys []string, change func(objects) error) error {
	dropped, err := d.commit(keys, change)
	d.removeFiles(dropped)
	return err
}

// commit is update, but returns the files that fell out of use. They may be
// removed only after the claims are released, since readers see them until then.
func (d *disk) commit(keys []string, change func(objects) error) (dropped []piece, err error) {
	before := make(objects, len(keys))
	// Claiming in order avoids deadlock.
	for _, key := range slices.Compact(slices.Sorted(slices.Values(keys))) {
		before[key], err = d.claim(key)
		defer d.release(key)
		if err != nil {
			return nil, err
		}
	}
	after := maps.Clone(before)
	if err := change(after); err != nil {
		return nil, err
	}

	dropped = before.filesNotIn(after)
	if err := d.write(before, after, dropped); err != nil {
		return nil, err
	}
	return dropped, nil
}

// write stores the difference between before and after, and syncs it.
func (d *disk) write(before, after objects, dropped []piece) (err error) {
	batch := d.db.NewBatch()
	defer batch.Close()
	dead := 0
	for key, o := range after {
		switch old := before[key]; o {
		case old:
		case nil:
			dead += len(key) + len(old.ETag) + len(old.Data)
			err = errors.Join(err, batch.Delete([]byte(key), nil))
		default:
			value, encodeErr := cbor.Marshal(o)
			err = errors.Join(err, encodeErr, batch.Set([]byte(key), value, nil))
		}
	}
	for _, p := range after.filesNotIn(before) {
		err = errors.Join(err, batch.Set([]byte(fileSpace+p.File), nil, nil))
	}
	for _, p := range dropped {
		err = errors.Join(err, batch.Delete([]byte(fileSpace+p.File), nil))
	}
	if err != nil {
		return err
	}
	defer d.deadBytes.Add(int64(dead))
	return batch.Commit(pebble.Sync)
}

func (m objects) filesNotIn(other objects) (only []piece) {
	shared := map[string]bool{}
	for _, o := range other {
		for _, p := range o.pieces() {
			shared[p.File] = true
		}
	}
	for _, o := range m {
		for _, p := range o.pieces() {
			if !shared[p.File] {
				only = append(only, p)
			}
		}
	}
	return only
}
