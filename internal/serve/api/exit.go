package api

// This file serves a caught drone's way out, and its authority's view of who is still inside.

import (
	"context"
	"net/http"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/rules/index"
)

// A read of a flight looks for its way out for up to readOfferTime. One chunk of a stream
// does so for up to newsOfferTime in all, since the flags matter more than the offers.
const readOfferTime, newsOfferTime = time.Second, 100 * time.Millisecond

func (s *Server) exitFlight(ctx context.Context, c *Call) error {
	var wish client.ExitRequest
	if err := c.decodeIfAny(&wish); err != nil {
		return err
	}
	guard := c.guardPass()
	flight, way, err := s.guide.Take(ctx, c.Caller, c.id(), c.ifMatch(), wish)
	if err := c.answerFlight(ctx, guard, http.StatusOK, flight, err); err != nil {
		return err
	}
	c.out = append(appendWayOut(c.out[:len(c.out)-1], way), '}')
	return nil
}

// offerWayOut adds a flight's way out, if it has one, to the answer that shows it.
func (c *Call) offerWayOut(ctx context.Context, f *provider.Flight) {
	if len(f.Flags) == 0 || !f.Entry.State.Flying() || c.ticket.Work() != nil {
		return
	}
	ctx, cancel := context.WithTimeout(admission.Computing(ctx), readOfferTime)
	defer cancel()
	c.out = append(appendWayOut(c.out[:len(c.out)-1], c.server.guide.Offer(ctx, &c.ticket, f.Entry, f.Flags)), '}')
}

// appendWayOut appends one, unless it is nil, as a member of an open object.
func appendWayOut(dst []byte, way *client.WayOut) []byte {
	if way == nil {
		return dst
	}
	text, _ := json.Marshal(way) // It holds only finite numbers and constants.
	return append(append(dst, `,"way_out":`...), text...)
}

func (s *Server) listInside(ctx context.Context, c *Call, id index.ID) error {
	inside, err := s.desk.Inside(ctx, c.Caller, id)
	if err != nil {
		return err
	}
	answerList(c, "inside", inside, func(dst []byte, in client.Inside) []byte {
		text, _ := json.Marshal(&in) // It holds only finite numbers, valid times and checked names.
		return append(dst, text...)
	}, "")
	return nil
}
