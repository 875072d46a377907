//go:build !linux

package api

import (
	"net"
	"time"
)

// hungUp cannot tell here, which leaves it to the request's context.
func hungUp(net.Conn) bool { return false }

// silentFor cannot tell here, so a request counts as arriving when it is read.
func silentFor(net.Conn) time.Duration { return 0 }
