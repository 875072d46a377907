package f3548

import (
	"context"
	"errors"

	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/rules/index"
)

// inTurn keeps back a refusal for a stale key until the writer's next try can succeed. It passes any other result on.
func (s *Server) inTurn(ctx context.Context, id index.ID, err error) error {
	r, refused := errors.AsType[refusal](err)
	if !refused || r.Relist == nil || !s.turns.AwaitTurn(ctx, id) {
		return err
	}
	admission.Of(ctx).Continue()
	return refusal{r.Relist(ctx), r.caller}
}
