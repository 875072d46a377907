//go:build !linux

package rawtcp

import "net"

type socket struct{ *net.TCPConn }

func (s *socket) open(c *net.TCPConn) { s.TCPConn = c }

func (s *socket) offer([]byte) int { return 0 }

// Sweep is New here. Only Linux has a sweeper.
func Sweep(tcp *net.TCPConn) (*Conn, error) { return New(tcp).(*Conn), nil }
