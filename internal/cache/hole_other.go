//go:build !linux

package cache

import "os"

// punchHole does nothing, so an evicted block's room comes back only with its whole file.
func punchHole(*os.File, int64, int64) {}
