//go:build !linux

package api

import "net"

// hungUp cannot tell here, which leaves it to the request's context.
func hungUp(net.Conn) bool { return false }
