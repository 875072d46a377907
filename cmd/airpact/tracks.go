package main

// This file feeds an ADS-B receiver's aircraft to a provider.

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/adsb"
)

const (
	// Tracks are sent every tracksEvery. A round is given up after tracksWait, since newer tracks have come by then.
	tracksEvery, tracksWait = 500 * time.Millisecond, 5 * time.Second
	// A receiver sends an empty line each minute, so a connection that is silent for receiverSilence has died.
	receiverSilence = 90 * time.Second
)

// receiver is where tracks come from: the address of BaseStation lines, or else the path or URL of an aircraft.json.
type receiver struct {
	sbs, json string
	heard     adsb.SBS
}

func tracksCommand() *cobra.Command {
	var (
		o    operator
		from receiver
	)
	cmd := &cobra.Command{
		Use:   "tracks",
		Short: "Feed in crewed aircraft from an ADS-B receiver",
		Long: `Feed in crewed aircraft from dump1090 or readsb, until interrupted. The sky just ahead of each is closed,
and drones there are flagged. It needs a credential issued with --crewed, or the provider's own, which is the default.`,
		Example: "  airpact tracks --aircraft-json /run/readsb/aircraft.json\n  airpact tracks --sbs 127.0.0.1:30003 --below 1500",
		Args:    cobra.NoArgs,
	}
	cmd.Flags().StringVar(&from.json, "aircraft-json", "", "the receiver's aircraft.json: a `FILE` or a URL")
	cmd.Flags().StringVar(&from.sbs, "sbs", "", "the `HOST:PORT` of its BaseStation output, which is usually port 30003")
	belowM := cmd.Flags().Float64("below", 3000, "leave out aircraft that are higher than so many `metres`, which would only use up the quota")
	once := cmd.Flags().Bool("once", false, "send what the aircraft.json holds now, and stop")
	cmd.MarkFlagsOneRequired("aircraft-json", "sbs")
	cmd.MarkFlagsMutuallyExclusive("aircraft-json", "sbs")
	cmd.MarkFlagsMutuallyExclusive("once", "sbs")
	return o.providerCommand(cmd, func(ctx context.Context, _ []string) error {
		warn := func(err error) { fmt.Fprintln(cmd.ErrOrStderr(), "airpact:", err) }
		ctx, stop := context.WithCancel(ctx)
		defer stop()
		if from.sbs != "" {
			go from.listen(ctx, warn)
		}
		for ticks, first := time.Tick(tracksEvery), true; ; first = false {
			err := o.feedRound(ctx, &from, *belowM)
			switch status := client.StatusOf(err); {
			case ctx.Err() != nil:
				return nil
			case *once, status == http.StatusUnauthorized, status == http.StatusForbidden:
				return err
			case first && errors.Is(err, os.ErrNotExist):
				return err
			case err != nil:
				warn(err)
			}
			<-ticks
		}
	})
}

// feedRound sends the receiver's latest tracks, and prints each that has a new envelope. Its error lists those that failed.
func (o *operator) feedRound(ctx context.Context, from *receiver, belowM float64) error {
	ctx, cancel := context.WithTimeout(ctx, tracksWait)
	defer cancel()
	tracks, failures := from.tracks(ctx)
	tracks = slices.DeleteFunc(tracks, func(t client.Track) bool { return t.AltitudeM > belowM })
	for some := range slices.Chunk(tracks, client.MaxTracks) {
		results, err := o.client.FeedTracks(ctx, some)
		if err != nil {
			return err
		}
		for i, r := range results {
			if why := whyNotShown(r, time.Since(some[i].Time)); why != "" {
				failures = errors.Join(failures, fmt.Errorf("aircraft %q is not shown: %s", some[i].ID, why))
			} else if r.Outcome == client.TrackPublished {
				o.sayf("%s  aircraft %s has the sky ahead of it, as restriction %s", time.Now().UTC().Format("15:04:05Z"), some[i].ID, r.Restriction)
			}
		}
	}
	return failures
}

// whyNotShown returns "" unless something is wrong. age is the track's, by this machine's clock.
func whyNotShown(r client.TrackResult, age time.Duration) string {
	switch {
	case r.Error != nil:
		return r.Error.Message
	case r.Outcome == client.TrackIgnored && r.Restriction == "" && age < tracksWait:
		return "the provider finds a new track too old, so this machine's clock is behind"
	}
	return ""
}

func (r *receiver) tracks(ctx context.Context) ([]client.Track, error) {
	if r.sbs != "" {
		return r.heard.Take(time.Now()), nil
	}
	file, err := r.openJSON(ctx)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return adsb.ReadJSON(file, time.Now())
}

func (r *receiver) openJSON(ctx context.Context) (io.ReadCloser, error) {
	if !strings.Contains(r.json, "://") {
		return os.Open(r.json)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, r.json, nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	} else if response.StatusCode != http.StatusOK {
		return nil, errors.Join(fmt.Errorf("the receiver answered %s", response.Status), response.Body.Close())
	}
	return response.Body, nil
}

// listen reads BaseStation lines until ctx ends, and connects again whenever it must.
func (r *receiver) listen(ctx context.Context, warn func(error)) {
	for err := r.hear(ctx); ctx.Err() == nil; err = r.hear(ctx) {
		warn(fmt.Errorf("the receiver is not heard: %w", err))
		time.Sleep(time.Second)
	}
}

func (r *receiver) hear(ctx context.Context) error {
	conn, err := (&net.Dialer{Timeout: tracksWait}).DialContext(ctx, "tcp", r.sbs)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	lines := bufio.NewScanner(conn)
	for conn.SetReadDeadline(time.Now().Add(receiverSilence)) == nil && lines.Scan() {
		r.heard.Hear(lines.Text(), time.Now())
	}
	return cmp.Or(lines.Err(), io.EOF)
}
