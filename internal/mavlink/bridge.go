// Package mavlink reports what autopilots say of their drones to the drones' flights.
//
// Telemetry cannot be passed on as it comes. Its heights are above sea level, its stamps count from a boot, it
// goes on without a fix, and its links lose, delay and repeat frames. A drone works out what is known in spite of
// that. An escort reports it and warns the pilot. A drone is in the air unless its autopilot has just said
// otherwise, and no flight is ever ended here. journal/mavlink.md has the reasons.
package mavlink

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/bluenviron/gomavlib/v3/pkg/dialects/common"
	"github.com/bluenviron/gomavlib/v3/pkg/frame"
	"github.com/bluenviron/gomavlib/v3/pkg/message"

	"github.com/airpact/airpact/client"
)

// Provider is what a Bridge needs of a *client.Client.
type Provider interface {
	Flight(ctx context.Context, id string) (*client.Flight, error)
	ReportPosition(ctx context.Context, id string, at client.Position) (*client.PositionResult, error)
	Declare(ctx context.Context, id string, word client.Declaration) (*client.Flight, error)
}

// Link is what a Bridge needs of a *Port.
type Link interface {
	Frames() <-chan frame.Frame
	// Send speaks as a component of the given system. The message may be lost.
	Send(system byte, m message.Message)
	// Refuses reports whether the frames of a system's autopilot are being dropped for their signatures.
	Refuses(system byte) bool
}

// Bridge ties the autopilots on a link to flights.
type Bridge struct {
	Provider Provider
	Link     Link
	// Flights has a flight's id for each system id. Other systems are ignored.
	Flights map[byte]string
	// Claims is a folder that this machine's commands share, through which a later one takes over a drone. With none, none does.
	Claims string
	// Say is given each piece of news, by one goroutine at a time. It may block.
	Say func(flight, news string)
}

// Run returns once every flight is over, or ctx ends. It fails at once if a flight cannot be read, or none takes reports any more.
// It fails in the end if a flight is over whose drone was not seen to land.
func (b Bridge) Run(ctx context.Context) error {
	out := newOutput(b.Say)
	defer out.close()
	escorts := map[byte]*escort{}
	var spent []error
	for system, id := range b.Flights {
		flight, err := b.Provider.Flight(ctx, id)
		if err != nil {
			return fmt.Errorf("flight %s: %w", id, err)
		}
		if now := time.Now(); isOver(flight, now) && !mayHaveExpired(flight, now) {
			spent = append(spent, fmt.Errorf("flight %s is %s", id, flight.State))
		}
		escorts[system] = &escort{
			provider: b.Provider, link: b.Link, system: system, id: id, drone: newDrone(), flight: flight,
			sources: newSources(), claim: claim{folder: b.Claims, system: system},
			say: func(news string) { out.say(id, news) },
		}
	}
	if len(spent) == len(escorts) {
		return errors.Join(spent...)
	}
	finished := make(chan struct{})
	for _, e := range escorts {
		go func() {
			e.run(ctx)
			finished <- struct{}{}
		}()
	}
	for left := len(escorts); left > 0; {
		select {
		case <-finished:
			left--
		case f := <-b.Link.Frames():
			// A camera or a gimbal has its drone's system id, and says that it is disarmed.
			if e := escorts[f.GetSystemID()]; e != nil && f.GetComponentID() == byte(common.MAV_COMP_ID_AUTOPILOT1) {
				e.hear(f)
			}
		}
	}
	var failures []error
	for _, e := range escorts {
		if e.abandoned {
			failures = append(failures, fmt.Errorf("flight %s is over, but its drone was not seen to land", e.id))
		}
	}
	return errors.Join(failures...)
}
