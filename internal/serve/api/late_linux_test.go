package api

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestATryThatWaitedAtAPausedNodeDoesNotLandThoughItsConnectionIsOpen(t *testing.T) {
	eachLateOrder(t, plain{}, func(d *delayer) {
		paused, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(d.t, err)
		d.to.web.Listener = paused
		d.deliver()
		time.Sleep(1500 * time.Millisecond)
	}, func(d *delayer) {
		go func() { _ = d.to.web.Config.Serve(d.to.web.Listener) }()
	})
}
