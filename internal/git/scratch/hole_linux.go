package scratch

import (
	"os"

	"golang.org/x/sys/unix"
)

// PunchHole gives a range of a file back to the disk. On a file system that cannot, it
// reports false, and the room comes back only with the whole file.
// The file may be closed meanwhile.
func PunchHole(disk *os.File, offset, length int64) (punched bool) {
	if raw, err := disk.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			punched = unix.Fallocate(int(fd), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length) == nil
		})
	}
	return punched
}
