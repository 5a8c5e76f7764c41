package fence

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cluster"
)

const (
	resumedWord = " resumed "
	stoppedWord = " stopped"
)

// An ID is the content of [cluster.IDKey]: "NAME[ resumed TIME][ stopped]". A server of any build refuses to work once that
// has changed. So a stop binds them all, and one that was paused over both a stop and its end still learns of it.
type ID struct {
	// Cluster never changes.
	Cluster string
	// Resumed rises each time that the cluster is resumed.
	Resumed int64
	Stopped bool
}

// ParseID takes any text.
func ParseID(text string) (id ID) {
	text, id.Stopped = strings.CutSuffix(text, stoppedWord)
	id.Cluster, text, _ = strings.Cut(text, resumedWord)
	id.Resumed, _ = strconv.ParseInt(text, 10, 64)
	return id
}

func (id ID) String() string {
	text := id.Cluster
	if id.Resumed != 0 {
		text += fmt.Sprint(resumedWord, id.Resumed)
	}
	if id.Stopped {
		text += stoppedWord
	}
	return text
}

// ReadID returns the zero ID if no server has run on the bucket.
func ReadID(ctx context.Context, b bucket.Bucket) (ID, bucket.Version, error) {
	data, info, err := b.Get(ctx, cluster.IDKey, bucket.Absent)
	if errors.Is(err, bucket.ErrNotFound) {
		err = ctx.Err()
	}
	return ParseID(string(data)), info.Version, err
}

// CheckRunning fails with [ErrStopped] if the bucket's cluster is.
func CheckRunning(ctx context.Context, b bucket.Bucket) error {
	id, _, err := ReadID(ctx, b)
	if id.Stopped {
		return ErrStopped
	}
	return err
}
