//go:build !linux

package scratch

import "os"

// PunchHole does nothing, so the room of a range comes back only with its whole file.
func PunchHole(*os.File, int64, int64) bool { return false }
