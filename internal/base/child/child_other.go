//go:build !linux

package child

import "syscall"

// attributes leaves a child in its parent's process group. The kernel here
// cannot end it with its parent, but closing the terminal then does.
func attributes() *syscall.SysProcAttr { return nil }
