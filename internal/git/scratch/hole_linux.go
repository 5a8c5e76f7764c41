package scratch

import (
	"os"

	"golang.org/x/sys/unix"
)

// PunchHole gives a range of a file back to the disk. On a file system that cannot, it
// reports false, and the room comes back only with the whole file.
func PunchHole(disk *os.File, offset, length int64) bool {
	return unix.Fallocate(int(disk.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length) == nil
}
