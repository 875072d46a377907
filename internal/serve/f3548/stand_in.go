package f3548

// A USS fails over to this node while its own provider is down, and says that its drone has strayed. Only its own provider
// can change the intent. But the sky must close now, so this node logs the volumes as a hazard of its own provider's.
// The USS gets 504 and not 200, since its intent is as it was, and it must go on repeating the write.

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/standard/registry"
	"github.com/airpact/airpact/internal/rules/standard/wire"
	"github.com/airpact/airpact/internal/serve/api"
)

// A sound relay dials, and has its write certified, within standInWait and standInRoundTrips of the charter's.
// After that the stand-in is logged beside it, since a provider that hangs takes seconds to fail.
const standInWait, standInRoundTrips = 300 * time.Millisecond, 6

// relayWrite answers a write by a rival's subject.
func (s *Server) relayWrite(ctx context.Context, c *call) error {
	to := s.Registry.Index().Charter().Provider(c.caller.Provider)
	if to == nil || api.IsRelayed(ctx) {
		return refuse(http.StatusServiceUnavailable, "the charter is changing; nothing was proposed, so try again")
	}
	if err := s.Proposer.Ready(); err != nil {
		return err
	}
	var body []byte // The transport may read it after the call is over.
	var stray *wire.PutReference
	if err := c.Body(func(lent []byte) error {
		body, stray = bytes.Clone(lent), s.readStray(c, lent)
		return nil
	}); err != nil {
		return err
	}
	if stray == nil {
		return s.relay.forward(ctx, c, body, to, s.Proposer)
	}
	endEarly := s.standInSoon(c, stray)
	unanswered := s.relay.forward(ctx, c, body, to, s.Proposer)
	held, err := endEarly()
	if unanswered == nil {
		return nil
	}
	if _, refused := errors.AsType[refusal](err); refused || held == nil && err == nil {
		held, err = s.standIn(c, stray, "")
	}
	return answerStandIn(c, held, err, unanswered)
}

// standInSoon logs a stand-in beside a relay that is slow. It holds nothing once the relayed write has replaced the OVN that it names.
// end must be called before the call is over. It returns nil twice if nothing was proposed.
func (s *Server) standInSoon(c *call, stray *wire.PutReference) (end func() (*registry.Result, error)) {
	if s.Registry.PoolVersion() < 7 { // A needless stand-in would refuse its intent's return.
		return func() (*registry.Result, error) { return nil, nil }
	}
	ovn := c.version()
	hold := sync.OnceValues(func() (*registry.Result, error) { return s.standIn(c, stray, ovn) })
	late := time.AfterFunc(standInWait+standInRoundTrips*s.Registry.Index().Charter().RoundTrip(), func() { _, _ = hold() })
	return func() (*registry.Result, error) {
		if late.Stop() {
			return nil, nil
		}
		return hold()
	}
}

// readStray returns a valid off-nominal write that this node could stand in for, or else nil. The manager's own node words any refusal.
func (s *Server) readStray(c *call, body []byte) *wire.PutReference {
	var in referenceInput
	if !c.putsIntent() || !isOffNominal(body) || !s.Registry.TakesStandIns() {
		return nil
	}
	if _, err := c.id(); err != nil || decodeBody(body, &in) != nil {
		return nil
	}
	put, _, err := s.readPut(c, intent, &in)
	if err != nil || index.State(put.State) < index.Nonconforming {
		return nil
	}
	return put
}

// standIn holds a stray's volumes, if its intent has an OVN or that is "". It has its own time, since a node that hangs uses up the request's.
func (s *Server) standIn(c *call, stray *wire.PutReference, ovn string) (*registry.Result, error) {
	ctx, cancel := context.WithTimeout(context.Background(), callWait)
	defer cancel()
	id, _ := c.id() // readStray has checked it.
	command := registry.StandInFor(c.caller.Provider, stray)
	command.Version = ovn
	// It only closes sky, so it may land however late, like one of the node's own duties.
	return s.decide(attempts.AsDuty(ctx), c, id, command, replica.Urgent)
}

// answerStandIn is given what standIn returned, and how the relay failed.
func answerStandIn(c *call, result *registry.Result, err, unanswered error) error {
	if why, refused := errors.AsType[refusal](err); refused {
		problem := api.Problem(unanswered)
		return refuse(problem.Status, "%s; and its volumes were not taken as a hazard: %s", problem.Message, why.Reason)
	} else if err != nil {
		return replica.ErrUnknown
	}
	c.Append(http.StatusGatewayTimeout, func(dst []byte) []byte {
		dst = api.AppendString(append(dst, `{"message":`...), "no node of "+c.caller.Provider+
			" has answered, so the intent may be as it was: go on repeating the write. Meanwhile a hazard holds its off-nominal volumes")
		return append(api.AppendID(append(dst, `,"hazard_id":`...), result.Reference.ID), '}')
	})
	return nil
}
