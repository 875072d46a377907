package echo

// This file runs the server as a process of its own, so that its work is not counted as the generator's.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"time"

	"github.com/airpact/airpact/internal/base/rawtcp"
)

// Command is the hidden command of airpact that calls Main.
const Command = "echo-server"

// order is what the process is told.
type order struct {
	Nodes int
	Delay time.Duration
}

// Start runs this program as a server on loopback, and returns a URL for each node.
func Start(ctx context.Context, nodes int, delay time.Duration) (urls []string, stop func(), err error) {
	self, err := os.Executable()
	if err != nil {
		return nil, nil, err
	}
	child := exec.CommandContext(ctx, self, Command)
	child.Stderr = os.Stderr
	in, inErr := child.StdinPipe()
	out, outErr := child.StdoutPipe()
	if err := errors.Join(inErr, outErr, child.Start()); err != nil {
		return nil, nil, fmt.Errorf("start the echo server: %w", err)
	}
	stop = func() { _, _ = in.Close(), child.Wait() } // It has nothing to save.
	if err := errors.Join(json.NewEncoder(in).Encode(order{nodes, delay}), json.NewDecoder(out).Decode(&urls)); err != nil {
		stop()
		return nil, nil, fmt.Errorf("start the echo server: %w", err)
	}
	return urls, stop, nil
}

// Main is the process that Start runs. It serves until its input ends.
func Main(in io.Reader, out io.Writer) error {
	var o order
	if err := json.NewDecoder(in).Decode(&o); err != nil {
		return err
	}
	rawtcp.ReserveFiles()
	server := &Server{Delay: o.Delay}
	var urls []string
	for range o.Nodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return err
		}
		urls = append(urls, "http://"+listener.Addr().String())
		go func() { _ = server.Serve(listener) }() // If it stops, the generator's requests fail.
	}
	if err := json.NewEncoder(out).Encode(urls); err != nil {
		return err
	}
	_, err := io.Copy(io.Discard, in)
	return err
}
