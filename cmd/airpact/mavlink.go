package main

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/airpact/airpact/internal/mavlink"
)

func mavlinkCommand() *cobra.Command {
	var (
		o       operator
		bridge  mavlink.Bridge
		address string
	)
	cmd := &cobra.Command{
		Use:     "mavlink SYSTEM=FLIGHT...",
		Short:   "Report autopilots' positions to their flights, warn their pilots, and end each flight after its landing",
		Example: "  airpact mavlink 1=order-7 2=order-8\n  airpact mavlink 1=order-7 --link serial:/dev/ttyUSB0:57600",
		Args:    cobra.MinimumNArgs(1),
	}
	cmd.Flags().StringVar(&address, "link", "udpin:127.0.0.1:14445", "udpin:HOST:PORT or tcpin:HOST:PORT to listen, udpout:HOST:PORT or tcp:HOST:PORT to call, or serial:DEVICE:BAUD")
	cmd.Flags().BoolVar(&bridge.KeepOpen, "keep-open", false, "end no flight, so that its plan can be extended after the last landing")
	return o.command(cmd, func(ctx context.Context, args []string) (err error) {
		if bridge.Flights, err = flightsBySystem(args); err != nil {
			return err
		}
		port, err := mavlink.Open(address)
		if err != nil {
			return fmt.Errorf("--link: %w", err)
		}
		defer port.Close()
		bridge.Provider, bridge.Link = o.client, port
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
