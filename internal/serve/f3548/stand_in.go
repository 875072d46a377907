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
	hold := sync.OnceValues(func() (*registry.Result, error) { return s.standIn(c, stray) })
	late := time.AfterFunc(standInWait+standInRoundTrips*s.Registry.Index().Charter().RoundTrip(), func() { _, _ = hold() })
	waits := s.Registry.PoolVersion() < 7 && late.Stop() // A needless stand-in would refuse its intent's return.
	unanswered := s.relay.forward(ctx, c, body, to, s.Proposer)
	if (waits || late.Stop()) && unanswered == nil {
		return nil
	}
	held, err := hold() // It reads the call, so it must end first.
	if unanswered == nil {
		return nil
	}
	return answerStandIn(c, held, err, unanswered)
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

// standIn holds a stray's volumes. It has its own time, since a node that hangs uses up the request's.
func (s *Server) standIn(c *call, stray *wire.PutReference) (*registry.Result, error) {
	ctx, cancel := context.WithTimeout(context.Background(), callWait)
	defer cancel()
	id, _ := c.id() // readStray has checked it.
	// It only closes sky, so it may land however late, like one of the node's own duties.
	return s.decide(attempts.AsDuty(ctx), c, id, registry.StandInFor(c.caller.Provider, stray), replica.Urgent)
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
