package level

import (
	"fmt"
	"strconv"
	"strings"

	"kedge.dev/kedge/internal/log/legacy"
	"kedge.dev/kedge/internal/log/wal"
)

// Key is where the bucket has its level.
const Key = key

// CheckSuccessor fails unless the stored bytes next are a level, and not below that of old, if that is not nil.
func CheckSuccessor(old, next []byte) error {
	now, err := parse(next)
	if then, _ := parse(old); err == nil && now < max(then, legacy.Unraised) {
		return fmt.Errorf("it has gone down to %d", now)
	}
	return err
}

// Parse returns the level that stored bytes give. Bytes that are none give that of a bucket which stores none.
func Parse(stored []byte) wal.Format {
	if level, err := parse(stored); err == nil {
		return max(level, legacy.Unraised)
	}
	return legacy.Unraised
}

func parse(data []byte) (wal.Format, error) {
	format, err := strconv.ParseUint(strings.TrimSpace(string(data)), 10, 8)
	if err == nil && format > uint64(wal.NewestFormat) {
		err = fmt.Errorf("%w: the bucket's format level is %d, and this build knows only %d; upgrade it", wal.ErrVersion, format, wal.NewestFormat)
	}
	if err == nil && format < legacy.Oldest { // As when "10" has been cut short.
		err = fmt.Errorf("%d is no format level", format)
	}
	return wal.Format(format), err
}
