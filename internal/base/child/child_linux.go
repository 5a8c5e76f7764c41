package child

import "syscall"

// attributes makes a child die with its parent, however that ends. A group
// of its own keeps the terminal's Ctrl-C from it, so that the parent can stop
// the children in order.
func attributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}
