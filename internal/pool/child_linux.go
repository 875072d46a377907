package pool

import "syscall"

// childAttributes keeps a terminal's Ctrl-C from the nodes, so that their parent
// stops them, and leaves no orphans if the parent is killed.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
