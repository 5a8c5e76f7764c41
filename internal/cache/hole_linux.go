package cache

import (
	"os"

	"golang.org/x/sys/unix"
)

// punchHole gives a range of a file back to the disk. On a file system that cannot, the
// room comes back only with the whole file.
func punchHole(disk *os.File, offset, length int64) {
	_ = unix.Fallocate(int(disk.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
}
