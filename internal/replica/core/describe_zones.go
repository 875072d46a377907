package core

// This file tells people how the seats are spread over zones, and raises an alarm while that is unsafe.

import (
	"fmt"
	"slices"
	"time"

	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

const (
	// unsafeFor is how long a spread must be unsafe before the alarm rises. Placement mends it sooner if it can.
	unsafeFor = time.Minute
	// tellZonesEvery is how often a seat tells its mirrors, which hear no rival, where the other seats are.
	tellZonesEvery = time.Second
)

type zoneWatch struct {
	checkedAt time.Duration
	safeAt    time.Duration // when the spread was last not known to be unsafe
	alarm     string        // the alarm's message, while it stands
}

// Spread says whether seats with these zones outlast the loss of any one zone, and if not, why.
// A seat that names no zone has "". Where none names one, nothing is known, and there is no reason.
func Spread(zones []string) (safe bool, why string) {
	held := map[string]int{}
	for _, zone := range zones {
		held[zone]++
	}
	if held[""] == len(zones) {
		return false, ""
	}
	for _, zone := range zones {
		if zone != "" && len(zones)-held[zone] < ledger.Majority(len(zones)) {
			return false, fmt.Sprintf("%d of the %d seats are in %s, so the loss of that zone would stop the pool", held[zone], len(zones), zone)
		}
	}
	if held[""] > 0 {
		return false, unnamedSeats(held[""], len(zones))
	}
	return true, ""
}

func unnamedSeats(count, of int) string {
	return fmt.Sprintf("no zone is known for %d of the %d seats, so the loss of one zone might stop the pool", count, of)
}

// whyUnsafe returns the reason for an alarm, or "". A pool of one or two gets none, since no spread would save it.
func (c *Core) whyUnsafe() string {
	if !c.seating.witnessesMoves() {
		return ""
	}
	var zones []string
	for _, seat := range c.view.Seats.Current {
		zones = append(zones, c.zoneOf(seat.Node))
	}
	safe, why := Spread(zones)
	someNameOne := c.Zone != "" || slices.ContainsFunc(c.peers.list, func(p *peer) bool { return p.zone != "" })
	if !safe && why == "" && someNameOne {
		return unnamedSeats(len(zones), len(zones))
	}
	return why
}

func (c *Core) beatZones() {
	w := &c.zoneWatch
	if !c.every(&w.checkedAt, tellZonesEvery) {
		return
	}
	why := c.whyUnsafe()
	if why == "" || w.safeAt == 0 {
		w.safeAt = c.now
	}
	if c.now-w.safeAt < unsafeFor {
		why = ""
	}
	if why != "" && w.alarm == "" {
		c.Logger.Warn("the seats are not spread over zones", "why", why)
	}
	w.alarm = why
}

// describeZones adds to a status. Unlike other alarms, this one ends with its cause.
func (c *Core) describeZones(s *Status) {
	s.Zone = c.Zone
	s.Spreading = !c.leading() && c.seating.emptiestSibling(func(*peer) bool { return true }) != nil
	if c.zoneWatch.alarm != "" {
		s.Alarms = append(s.Alarms, Alarm{Kind: AlarmZones, Message: c.zoneWatch.alarm})
	}
}

func (c *Core) tellZones(p *peer, s *wire.Status) {
	if c.Notary.Trusted || !p.status.GetDelegate() || !c.every(&p.zonesToldAt, tellZonesEvery) {
		return
	}
	for _, seat := range c.view.Seats.Current {
		s.SeatZones = append(s.SeatZones, &wire.SeatZone{Node: seat.Node, Zone: c.zoneOf(seat.Node)})
	}
}

// learnZones takes this mirror's own seat's word for where the other seats are.
func (c *Core) learnZones(p *peer) {
	if p != c.peers.upstream {
		return
	}
	for _, told := range p.status.SeatZones {
		if seat := c.peers.byName[told.GetNode()]; seat != nil {
			seat.zone = ledger.ZoneOrNone(told.Zone)
		}
	}
}
