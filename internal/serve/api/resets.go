package api

// This file drops the answer of a request that has outlasted a log's machine.
//
// A query passes its barrier, and its goroutine is then starved. The log fails meanwhile, and is opened again, which
// empties the index for a replay. The query would go on to find the sky clear. No wait before the reopening rules that out.

import "net/http"

// resets counts the times that either log has emptied a machine which had served.
func (s *Server) resets() int { return s.config.IndexLog.Resets() + s.config.BookLog.Resets() }

// outlasted returns the error to answer with, if a machine has been emptied since the call began.
func (c *Call) outlasted(resets int) error {
	switch {
	case c.server.resets() == resets, c.route.Probe:
		return nil
	case c.route.Class == Read:
		return Fail(http.StatusServiceUnavailable, "not_ready", "this node began to rebuild its copy of a log during the request")
	}
	return Fail(http.StatusGatewayTimeout, "outcome_unknown", "this node began to rebuild its copy of a log during the request; repeat it to learn the outcome")
}
