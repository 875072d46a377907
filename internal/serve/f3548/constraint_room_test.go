package f3548

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/standard/registry"
	"github.com/airpact/airpact/internal/rules/standard/wire"
)

func TestAManagersConstraintsAreHeldToTheirRoomFromVersion5(t *testing.T) {
	atBothVersions(t, func(r *rig, gated bool) {
		var volumes []geo.Volume
		for k := range 2000 {
			volumes = append(volumes, r.geo(spot{eastM: float64(k)}))
		}
		plan, err := geo.NewPlan(volumes)
		require.NoError(r, err)
		m := r.nodes["alpha"].machine
		send := func(manager string, number byte, c *wire.Command) registry.Outcome {
			id := index.ID{1, number}
			c.Basis, c.Manager, c.Id, c.Nonce = m.Seq(), manager, id[:], make([]byte, 16)
			if old := m.Reference(id); old != nil {
				c.Version, c.Nonce[0] = old.OVN(), 1
			}
			return r.apply("alpha", m.Encode(c)).(*registry.Result).Outcome
		}
		put := func(manager string, number byte) registry.Outcome {
			return send(manager, number, &wire.Command{Action: &wire.Command_PutReference{PutReference: &wire.PutReference{
				Constraint: true, Plan: plan.AppendBinary(nil), Url: ussURL, ConstraintsMib: 1,
			}}})
		}
		for number := range byte(1 << 20 / index.Stored(plan)) {
			require.Equal(r, registry.Done, put("fire", number))
		}
		full := either(gated, registry.Forbidden, registry.Done)
		require.Equal(r, full, put("fire", 100))
		r.saved()()
		require.Equal(r, full, put("fire", 101), "after a snapshot")
		require.Equal(r, registry.Done, put("police", 102))
		require.Equal(r, registry.Done, put("fire", 0), "a change that takes no more room")
		require.Equal(r, registry.Done, send("fire", 0, &wire.Command{Action: &wire.Command_DeleteReference{DeleteReference: &wire.DeleteReference{Constraint: true}}}))
		require.Equal(r, registry.Done, put("fire", 103))
		require.Equal(r, full, put("fire", 104))
	})
}
