package sim

import (
	"context"
	"fmt"
	"io"
	"net"
	"strconv"
)

// swap gives data to every other part, and calls take with each one's. The parts
// fetch from each other directly: at scale 20 they hold gigabytes in all, which
// would take minutes to pass through the first part's network card.
// Part n, counted from 0, listens n+1 ports above the meeting's.
func (m *meeting) swap(ctx context.Context, data []byte, take func(io.Reader) error) error {
	listener, err := net.Listen("tcp", net.JoinHostPort(m.host, strconv.Itoa(m.port+1+m.part)))
	if err != nil {
		return fmt.Errorf("listen for the other parts: %w", err)
	}
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				_, _ = conn.Write(data) // The part that fetches reports a failure.
			}()
		}
	}()
	addresses, err := exchange(ctx, m, "addresses", listener.Addr().String(), true)
	for step := 1; step < len(addresses) && err == nil; step++ {
		err = fetch(ctx, addresses[(m.part+step)%len(addresses)], take)
	}
	if err != nil {
		return err
	}
	_, err = exchange(ctx, m, "fetched", true, false)
	return err
}

func fetch(ctx context.Context, address string, take func(io.Reader) error) error {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err == nil {
		defer conn.Close()
		defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
		err = take(conn)
	}
	if err != nil {
		return fmt.Errorf("fetch from the part at %s: %w", address, err)
	}
	return nil
}
