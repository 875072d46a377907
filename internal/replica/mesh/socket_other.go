//go:build !linux

package mesh

import "net"

func quicken(c net.Conn) net.Conn { return c }
