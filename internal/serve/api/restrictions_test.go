package api

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestAFireAdmitsItsOwnDrone(t *testing.T) {
	n, ctx, id := serveOne(t), t.Context(), uuid.NewString()
	always := pad(0)
	always.End = time.Time{}
	closed := client.RestrictionRequest{Volumes: []client.Volume{always}, Reason: `A "barn" <fire>`}
	require.Equal(t, "volumes[0].end", failure(t, http.StatusBadRequest, errOf(n.owner.PutRestriction(ctx, id, "", closed))).Field)
	closed.Permanent = true
	fire, err := n.owner.PutRestriction(ctx, id, "", closed)
	require.NoError(t, err)
	require.Equal(t, []any{closed.Reason, true, 9999}, []any{fire.Reason, fire.Permanent, fire.Volumes[0].End.Year()})

	refusal := failure(t, http.StatusConflict, errOf(n.emergency.File(ctx, "engine", plan(pad(0))))).Obstacles
	require.Equal(t, fire.Authority, refusal.Conflicts[0].Authority)
	failure(t, http.StatusForbidden, errOf(n.emergency.Admit(ctx, id, refusal.Reservation, true)))
	failure(t, http.StatusBadRequest, errOf(n.owner.Admit(ctx, id, "engine", true)))
	var admitting sync.WaitGroup
	for _, reservation := range []string{refusal.Reservation, uuid.NewString(), uuid.NewString()} {
		admitting.Go(func() { assert.NoError(t, errOf(n.owner.Admit(ctx, id, reservation, true))) })
	}
	admitting.Wait()
	fire, err = n.owner.Reservation(ctx, id)
	require.NoError(t, err)
	require.Len(t, fire.Admits, 3)
	again, err := n.owner.Admit(ctx, id, refusal.Reservation, true)
	require.NoError(t, err)
	require.Equal(t, fire.Token, again.Token)

	found, err := n.operator.Query(ctx, pad(0).Area())
	require.NoError(t, err)
	fire.Assurance = ""
	require.Equal(t, []client.Reservation{*fire}, found.Reservations, "the compact encoding carries it all")
	failure(t, http.StatusConflict, errOf(n.operator.File(ctx, "engine", plan(pad(0)))))
	require.Empty(t, file(t, n.emergency, "engine", plan(pad(0))).Flags)
	require.NoError(t, errOf(n.emergency.Activate(ctx, "engine")))
	require.NoError(t, errOf(n.owner.Admit(ctx, id, refusal.Reservation, false)))
	flight, err := n.emergency.Flight(ctx, "engine")
	require.NoError(t, err)
	require.Equal(t, []client.Flag{{Reason: "restriction", Reservation: id}}, flight.Flags)
}

// zonesOver is an ED-318 file whose zone i is over pads[i], unless that is negative.
func zonesOver(pads ...int) []byte {
	var features []string
	for i, number := range pads {
		if number >= 0 {
			features = append(features, fmt.Sprintf(`{"properties": {"identifier": "Z%d", "country": "XXX", "type": "PROHIBITED"},
				"geometry": {"type": "Point", "coordinates": [0.05, %g], "extent": {"radius": 50}}}`, i, pad(number).Circle.Center[1]))
		}
	}
	return []byte(`{"features": [` + strings.Join(features, ",") + `]}`)
}

// gapFinder follows which pads are closed, and notes each that a command opens and does not close again.
type gapFinder struct {
	mu       sync.Mutex
	covering map[geo.LngLat]int
	opened   []geo.LngLat
	index    *index.Index
	// blinked has each pad that any event opened, even if the next closed it again.
	blinked []geo.LngLat
	// openedAt is the Seq of the command that last opened each pad.
	openedAt map[geo.LngLat]uint64
}

func (*gapFinder) Reset(index.Position) {}

func (g *gapFinder) Changed(c index.Change) {
	g.mu.Lock()
	defer g.mu.Unlock()
	seq, _ := g.index.Place()
	if c.New != nil && c.New.Kind == index.Restriction {
		at := c.New.Plan.Volume(0).Center
		g.covering[at]++
		g.opened = slices.DeleteFunc(g.opened, func(open geo.LngLat) bool { return open == at && g.openedAt[at] == seq })
	}
	if c.Old != nil && c.Old.Kind == index.Restriction {
		at := c.Old.Plan.Volume(0).Center
		if g.covering[at]--; g.covering[at] == 0 {
			g.opened, g.openedAt[at] = append(g.opened, at), seq
			g.blinked = append(g.blinked, at)
		}
	}
}

// blinksBetween returns the pads that a stream shows as open, at any event of a change from one edition to the next.
func blinksBetween(t *testing.T, editions ...[]byte) []geo.LngLat {
	n := serveOne(t)
	gaps := &gapFinder{covering: map[geo.LngLat]int{}, index: n.Index, openedAt: map[geo.LngLat]uint64{}}
	n.Index.Observe(gaps)
	for _, edition := range editions {
		require.NoError(t, errOf(n.owner.ImportGeozones(t.Context(), "land", edition, n.inForce())))
	}
	gaps.mu.Lock()
	defer gaps.mu.Unlock()
	return gaps.blinked
}

func TestNoEventOpensSkyThatANewZoneTakesOrALiftedZoneGives(t *testing.T) {
	require.Empty(t, blinksBetween(t, zonesOver(0), zonesOver(1, 0)), "a zone moves, and a new one takes its place")
	require.Empty(t, blinksBetween(t, zonesOver(0), zonesOver(-1, 0)), "a zone gets a new name")
	require.Len(t, blinksBetween(t, zonesOver(0, 1), zonesOver(-1, 0)), 1, "a zone leaves its place for a lifted one's")
}

func TestNoEventOpensSkyThatPassesBetweenChangedZones(t *testing.T) {
	require.Empty(t, blinksBetween(t, zonesOver(0, 1), zonesOver(1, 0)), "two zones swap places")
	require.Empty(t, blinksBetween(t, zonesOver(0, 1, 2), zonesOver(1, 2, 0), zonesOver(0, 1, 2)), "three go round, and back")
	require.Empty(t, blinksBetween(t, zonesOver(0, 1), zonesOver(2, 0, 1)), "each takes the place of the one before")
}

func TestOnlySkyThatPassesToAnotherZoneIsCoveredAndOnlyPastTheGate(t *testing.T) {
	for version, swapEvents := range map[versions.Pool]uint64{4: 2, 5: 4} {
		n := serve(t, providertest.New(t, atVersion(version)), "alpha-1")
		eventsOf := func(pads ...int) uint64 {
			before := n.Index.Cursor()
			done, err := n.owner.ImportGeozones(t.Context(), "land", zonesOver(pads...), n.inForce())
			require.NoError(t, err)
			require.Len(t, done.Zones, len(pads))
			require.EqualValues(t, len(pads), n.Index.Usage("alpha").Entries)
			require.NoError(t, n.Index.Verify())
			return n.Index.Cursor() - before
		}
		require.Equal(t, []uint64{2, 2, swapEvents}, []uint64{eventsOf(0, 1), eventsOf(2, 3), eventsOf(3, 2)})
	}
}

func TestAReimportChangesOnlyWhatDiffersAndLeavesNoGap(t *testing.T) {
	n, ctx := serveOne(t), t.Context()
	gaps := &gapFinder{covering: map[geo.LngLat]int{}, index: n.Index, openedAt: map[geo.LngLat]uint64{}}
	n.Index.Observe(gaps)
	load := func(set string, content []byte, options client.ImportOptions) (changes []string, done *client.Imported) {
		done, err := n.owner.ImportGeozones(ctx, set, content, options)
		require.NoError(t, err)
		for _, zone := range done.Zones {
			changes = append(changes, zone.Change)
		}
		return changes, done
	}
	failure(t, http.StatusForbidden, errOf(n.operator.ImportGeozones(ctx, "land", zonesOver(0), client.ImportOptions{})))
	load("other", zonesOver(9), client.ImportOptions{})
	changes, first := load("land", zonesOver(0, 1, 2, 3, 4), client.ImportOptions{})
	require.Equal(t, []string{"added", "added", "added", "added", "added"}, changes)
	require.Equal(t, "land/XXX/Z1", first.Zones[1].Zone)
	guest := failure(t, http.StatusConflict, errOf(n.operator.File(ctx, "guest", plan(pad(1))))).Reservation
	require.NoError(t, errOf(n.owner.Admit(ctx, first.Zones[1].Restriction, guest, true)))

	// Two zones swap places, one gets a new name, and one goes.
	next, before := zonesOver(0, 2, 1, -1, -1, 3), n.Index.Cursor()
	want := []string{"unchanged", "changed", "changed", "lifted", "lifted", "added"}
	changes, _ = load("land", next, client.ImportOptions{DryRun: true})
	require.Equal(t, want, changes)
	changes, _ = load("land", zonesOver(0, 1, 2, 3, 4), client.ImportOptions{})
	require.NotContains(t, changes, "changed")
	early := []byte(`{"metadata": {"validFrom": "2100-01-01T00:00:00Z"},` + string(next[1:]))
	for _, refused := range [][]byte{early, zonesOver(), next[:len(next)-1]} {
		require.Equal(t, "file", failure(t, http.StatusBadRequest, errOf(n.owner.ImportGeozones(ctx, "land", refused, client.ImportOptions{}))).Field)
	}
	require.Equal(t, before, n.Index.Cursor())

	changes, second := load("land", next, n.inForce())
	require.Equal(t, want, changes)
	require.Equal(t, first.Zones[1].Restriction, second.Zones[1].Restriction)
	gaps.mu.Lock()
	require.Equal(t, []geo.LngLat{{Lng: 0.05, Lat: 0.008}}, gaps.opened)
	gaps.mu.Unlock()
	require.Empty(t, file(t, n.operator, "guest", plan(pad(2))).Flags, "a zone keeps those that it admits")

	lifted, err := n.owner.LiftGeozones(ctx, "land", client.ImportOptions{Replaces: second.Edition})
	require.NoError(t, err)
	require.Len(t, lifted.Zones, 4)
	require.EqualValues(t, 2, n.Index.Usage("alpha").Entries, "the other set and the flight stay")
}
