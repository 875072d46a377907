package f3548

import (
	"net/http"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	airpact "github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestAnIntentOnItsWayIsHeldToASuspensionThatIsAnsweredMeanwhile(t *testing.T) {
	for subject, status := range map[string]int{"one": http.StatusForbidden, "another": http.StatusCreated} {
		r := newRig(t)
		one, _ := twoRivals(r)
		n, keeper := r.nodes["alpha"], providertest.New(t, providertest.Options{}).Node("alpha-1") // The rig has no book of operators.
		n.server.Subjects = keeper.Usage
		n.unapplied = func() {
			_, err := keeper.SetOperator(attempts.AsDuty(t.Context()), access.Caller{Provider: true}, access.SubjectPrefix+subject, airpact.OperatorSettings{Suspended: true})
			assert.NoError(t, err)
			r.apply("alpha", n.machine.Index().Encode(&index.Enact{}))
		}
		id := uuid.New()
		one.call(status, http.MethodPut, intents+id.String(), r.intent(spot{}))
		require.Equal(t, status == http.StatusCreated, n.machine.Reference(index.ID(id)) != nil)
	}
}
