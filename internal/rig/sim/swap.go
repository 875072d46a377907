package sim

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"

	"golang.org/x/sync/errgroup"
)

// swap calls give for each part, this one too, and take with what each part gives this one, all at once. The parts
// fetch from each other directly: at scale 20 they hold gigabytes in all, which
// would take minutes to pass through the first part's network card.
// Part n, counted from 0, listens n+1 ports above the meeting's.
func (m *meeting) swap(ctx context.Context, round string, give func(to int, w io.Writer) error, take func(from int, r io.Reader) error) error {
	listener, err := net.Listen("tcp", net.JoinHostPort(m.host, strconv.Itoa(m.port+1+m.part)))
	if err != nil {
		return fmt.Errorf("listen for the other parts: %w", err)
	}
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				var to uint16
				if binary.Read(conn, binary.BigEndian, &to) == nil && int(to) < m.parts {
					_ = give(int(to), conn) // The part that fetches reports a failure.
				}
			}()
		}
	}()
	addresses, err := exchange(ctx, m, "addresses for "+round, listener.Addr().String(), true)
	if err != nil {
		return err
	}
	fetching, untilFailure := errgroup.WithContext(ctx)
	for from, address := range addresses {
		fetching.Go(func() error {
			return m.fetch(untilFailure, address, func(r io.Reader) error { return take(from, r) })
		})
	}
	if err := fetching.Wait(); err != nil {
		return err
	}
	_, err = exchange(ctx, m, "fetched "+round, true, false)
	return err
}

func (m *meeting) fetch(ctx context.Context, address string, take func(io.Reader) error) error {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err == nil {
		defer conn.Close()
		defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
		err = errors.Join(binary.Write(conn, binary.BigEndian, uint16(m.part)), take(conn))
	}
	if err != nil {
		return fmt.Errorf("fetch from the part at %s: %w", address, err)
	}
	return nil
}
