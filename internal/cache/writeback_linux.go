package cache

import (
	"os"

	"golang.org/x/sys/unix"
)

// startWriteBack has the kernel begin to write a range. A failure costs nothing,
// since the kernel writes it later in any case.
func startWriteBack(disk *os.File, offset, length int64) {
	_ = unix.SyncFileRange(int(disk.Fd()), offset, length, unix.SYNC_FILE_RANGE_WRITE)
}
