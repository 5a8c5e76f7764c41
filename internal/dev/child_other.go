//go:build !linux

package dev

import "syscall"

// childAttributes leaves a child in its parent's process group. The kernel here
// cannot end it with its parent, but closing the terminal then does.
func childAttributes() *syscall.SysProcAttr { return nil }
