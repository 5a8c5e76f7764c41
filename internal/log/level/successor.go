package level

import (
	"fmt"
	"strconv"
	"strings"

	"kedge.dev/kedge/internal/log/wal"
)

// Key is where the bucket has its level.
const Key = key

// CheckSuccessor fails unless the stored bytes next are a level, and not below that of old, if that is not nil.
func CheckSuccessor(old, next []byte) error {
	now, err := parse(next)
	if then, _ := parse(old); err == nil && now < max(then, wal.Format5) {
		return fmt.Errorf("it has gone down to %d", now)
	}
	return err
}

// Reaches reports whether stored bytes are a level that allows a format.
func Reaches(stored []byte, f wal.Format) bool {
	level, err := parse(stored)
	return err == nil && level >= f
}

func parse(data []byte) (wal.Format, error) {
	format, err := strconv.ParseUint(strings.TrimSpace(string(data)), 10, 8)
	if err == nil && format > uint64(wal.NewestFormat) {
		err = fmt.Errorf("%w: the bucket's format level is %d, and this build knows only %d; upgrade it", wal.ErrVersion, format, wal.NewestFormat)
	}
	return wal.Format(format), err
}
