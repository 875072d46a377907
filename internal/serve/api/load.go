package api

import (
	"strconv"

	"github.com/airpact/airpact/client"
)

// leastToldLoad is the load under which a machine is as good as idle.
const leastToldLoad = 40

var yes = []string{"1"}

// tellLoad lets a caller prefer the provider's other nodes while this one's machine is busy, and else the seat.
func (c *Call) tellLoad() {
	if c.server.provider.Seated() {
		c.Writer.Header()[client.SeatHeader] = yes
	}
	if load := c.server.config.Load; load != nil && load() >= leastToldLoad {
		c.Writer.Header()[client.LoadHeader] = []string{strconv.Itoa(load())}
	}
}
