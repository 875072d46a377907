//go:build !linux

package rawtcp

import "net"

type socket struct{ *net.TCPConn }

func (s *socket) open(c *net.TCPConn) { s.TCPConn = c }

func (s *socket) offer([]byte) int { return 0 }
