package bucketcopy

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// ownPrefix has the keys that only a copy has.
	ownPrefix = "copy/"
	markerKey = ownPrefix + "marker"
)

// ErrRefused means that a pass would do harm, so it is no use to try again.
var ErrRefused = errors.New("cannot copy")

// A marker says that a bucket is a copy, or began as one. One that was resumed after a rollback has only a Floor, and is Claimed and Whole.
type marker struct {
	// Source is the id of the source's cluster, if it has one.
	Source string `json:"source"`
	// Writer is a nonce of the copier that began last. Any other must stop.
	Writer string `json:"writer"`
	// AsOf is when the last pass that had no failure began.
	AsOf time.Time `json:"as_of,omitzero"`
	// Floor is above every position that the source can give a name which the copy lacks.
	Floor wal.Position `json:"floor"`
	// Claimed says that the copy has been promoted, so that servers may use it. No copier may then write.
	Claimed bool `json:"claimed,omitempty"`
	// Rehearsal says that the source was itself a copy. The cluster that made the webhooks is then taken to be running.
	Rehearsal bool `json:"rehearsal,omitempty"`
	// Whole says that the last pass had no failure, and that none has begun since. So no file still waits for its index.
	Whole bool `json:"whole,omitempty"`
	// Stamped says that the cluster's keys were copied at format level 7, so no server that drops their stamps can have written since.
	Stamped bool `json:"stamped,omitempty"`

	// served is set by [identify], if a server has run on the bucket.
	served bool
}

// readMarker returns the zero marker if there is none.
func readMarker(ctx context.Context, b bucket.Bucket) (marker, error) {
	data, _, err := readIfAny(ctx, b, markerKey)
	if err != nil {
		return marker{}, err
	}
	return decodeMarker(data)
}

func decodeMarker(data []byte) (m marker, _ error) {
	if err := json.Unmarshal(data, &m); data != nil && err != nil {
		return m, fmt.Errorf("%s is damaged: %w", markerKey, err)
	}
	return m, nil
}

// updateMarker returns the marker as it has left it.
func updateMarker(ctx context.Context, b bucket.Bucket, change func(*marker) error) (m marker, err error) {
	err = update(ctx, b, markerKey, func(data []byte) ([]byte, error) {
		old, err := decodeMarker(data)
		if err != nil {
			return nil, err
		}
		m = old
		if err := change(&m); err != nil || m == old {
			return nil, err
		}
		return json.Marshal(m)
	})
	return m, err
}

// isUnusedCopy reports whether the bucket is a copy that nothing but a copier has changed.
func (m marker) isUnusedCopy() bool { return m.Writer != "" && !m.Claimed }

// makesRehearsals reports whether a copy of the bucket is one.
func (m marker) makesRehearsals() bool { return m.isUnusedCopy() || m.Rehearsal }

// allows fails unless a copier may write.
func (m marker) allows(writer string) error {
	switch {
	case m.Claimed:
		return fmt.Errorf("%w: the copy has been promoted, and is a cluster's own bucket; copy to an empty one", ErrRefused)
	case m.Writer != writer:
		return fmt.Errorf("%w: another kedge bucket copy has taken the copy over, or it has been emptied", ErrRefused)
	}
	return nil
}
