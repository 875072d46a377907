package replica

import (
	"bufio"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestANodeThatHasNeverOpenedItsLogTurnsAnObserverAway(t *testing.T) {
	r := &Replica{ctx: t.Context()}
	r.current.Store(&run{stopped: true}) // as Open leaves it while the disk is damaged
	near, far := net.Pipe()
	go r.ServeObserver("city", far)
	s := source{stream: newStream(t.Context(), near)}
	s.in = bufio.NewReader(s.stream)
	for _, kind := range []wanted{wantsEntries, wantsEnd} {
		_, err := s.ask(observerQuestion{Wants: kind})
		require.ErrorIs(t, err, errUnable)
	}
	_, err := s.ask(observerQuestion{Wants: wantsSnapshot})
	require.ErrorIs(t, err, io.EOF)
}
