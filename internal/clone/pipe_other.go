//go:build !linux

package clone

import "os"

func widen(*os.File) {}
