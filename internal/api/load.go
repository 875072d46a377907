package api

import (
	"strconv"

	"github.com/airpact/airpact/client"
)

// leastToldLoad is the load under which a machine is as good as idle.
const leastToldLoad = 40

// tellLoad lets a caller prefer the provider's other nodes while this one's machine is busy.
func (c *Call) tellLoad() {
	if load := c.server.config.Load; load != nil && load() >= leastToldLoad {
		c.Writer.Header()[client.LoadHeader] = []string{strconv.Itoa(load())}
	}
}
