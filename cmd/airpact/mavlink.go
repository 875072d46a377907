package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/airpact/airpact/internal/mavlink"
)

func mavlinkCommand() *cobra.Command {
	var (
		o                operator
		bridge           mavlink.Bridge
		address, keyFile string
		unsigned         bool
	)
	cmd := &cobra.Command{
		Use:     "mavlink SYSTEM=FLIGHT...",
		Short:   "Report autopilots' positions to their flights, and warn their pilots",
		Example: "  airpact mavlink 1=order-7 2=order-8\n  airpact mavlink 1=order-7 --link serial:/dev/ttyUSB0:57600",
		Args:    cobra.MinimumNArgs(1),
	}
	cmd.Flags().StringVar(&address, "link", "udpin:127.0.0.1:14445", "udpin:HOST:PORT or tcpin:HOST:PORT to listen, udpout:HOST:PORT or tcp:HOST:PORT to call, or serial:DEVICE:BAUD")
	cmd.Flags().StringVar(&keyFile, "signing-key-file", "", "a file with the drones' MAVLink 2 passphrase, or their key in hexadecimal; only frames that it signed are heard")
	// This serves autopilots that cannot sign. It is off because anyone who reaches the port could then speak for a drone. See journal/mavlink.md.
	cmd.Flags().BoolVar(&unsigned, "unsigned", false, "listen beyond loopback with no signing key, on a network that no stranger can reach")
	cmd.MarkFlagsMutuallyExclusive("signing-key-file", "unsigned")
	return o.command(cmd, func(ctx context.Context, args []string) (err error) {
		signal.Ignore(syscall.SIGPIPE) // Reports go on if whatever reads the output has gone.
		if bridge.Flights, err = flightsBySystem(args); err != nil {
			return err
		}
		var key *mavlink.Key
		if keyFile != "" {
			if key, err = readSigningKey(keyFile); err != nil {
				return fmt.Errorf("--signing-key-file: %w", err)
			}
		} else if !unsigned && mavlink.ListensBeyondLoopback(address) {
			return fmt.Errorf("anyone who reaches %s could speak for a drone: give --signing-key-file, or --unsigned if that network is private", address)
		}
		port, err := mavlink.Open(address, key)
		if err != nil {
			return fmt.Errorf("--link: %w", err)
		}
		defer port.Close()
		bridge.Provider, bridge.Link = o.client, port
		if cache, err := os.UserCacheDir(); err == nil { // With none, a drone's next flight may get a needless hazard.
			bridge.Claims = filepath.Join(cache, "airpact", "mavlink")
		}
		bridge.Say = func(flight, news string) {
			if now := time.Now().UTC(); o.asJSON {
				_ = o.json(map[string]any{"time": now, "flight": flight, "news": news}) // Reports go on without the output.
			} else {
				o.sayf("%s  %s  %s", now.Format(time.TimeOnly), flight, news)
			}
		}
		return bridge.Run(ctx)
	})
}

func readSigningKey(path string) (*mavlink.Key, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return mavlink.ParseKey(string(text))
}

func flightsBySystem(args []string) (map[byte]string, error) {
	flights, named := map[byte]string{}, map[string]bool{}
	for _, arg := range args {
		number, id, _ := strings.Cut(arg, "=")
		system, err := strconv.ParseUint(number, 10, 8)
		if err != nil || system == 0 || id == "" {
			return nil, fmt.Errorf("%q must be a system id from 1 to 255 and a flight's id, as in 1=order-7", arg)
		}
		if flights[byte(system)] != "" || named[id] {
			return nil, fmt.Errorf("%q repeats a system or a flight", arg)
		}
		flights[byte(system)], named[id] = id, true
	}
	return flights, nil
}
