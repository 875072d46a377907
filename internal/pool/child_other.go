//go:build !linux

package pool

import "syscall"

// childAttributes leaves the nodes in their parent's process group, so that
// closing the terminal ends them too.
func childAttributes() *syscall.SysProcAttr { return nil }
