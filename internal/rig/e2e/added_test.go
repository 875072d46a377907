package e2e

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
)

// A client with a stream looks for added nodes whether or not the machine is busy.
func TestARunningClientTakesUpAnAddedNode(t *testing.T) {
	effort.NeedsFull(t)
	p := startPool(t, pool.Options{Regions: pool.Larkmoor()[:1]})
	sky := filepath.Join(p.Dir, "skyledger")
	c := operator(t, memberOf(t, sky))
	stream, err := c.Events(t.Context(), client.EventOptions{Flights: true})
	require.NoError(t, err)
	defer stream.Close()

	airpact(t, "charter", "add-node", "--dir", sky, newPlace(t, "skyledger-4")+"@use1-az4")
	background(t, "node", "--dir", filepath.Join(sky, "skyledger-4"))
	time.Sleep(10 * time.Second) // The first look comes no sooner.
	eventually(t, "a call reaches the added node", func() error {
		status, err := c.Status(patient(t))
		if err == nil && status.Zone != "use1-az4" {
			err = fmt.Errorf("%s answered", status.Node)
		}
		return err
	})
	file(t, c.At(3), 1)
}
