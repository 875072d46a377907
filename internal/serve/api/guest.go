package api

import (
	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/rules/index"
)

// These are for routes of other packages, whose bodies, credentials and errors have other forms.

// Body lends the whole body to use, within the API's limits.
func (c *Call) Body(use func(body []byte) error) error { return c.readBody(use) }

// Scheduler shares out the node, also for work that is no request.
func (s *Server) Scheduler() *admission.Scheduler { return s.scheduler }

// Bearer returns the request's bearer token, or "".
func (c *Call) Bearer() string { return c.bearer() }

// Append answers with the JSON that write appends.
func (c *Call) Append(status int, write func(dst []byte) []byte) {
	c.begin(status)
	c.out = write(c.out)
}

// AppendID appends an id as a JSON string.
func AppendID(dst []byte, id index.ID) []byte { return appendID(dst, id) }

// AppendString appends any text as a JSON string.
func AppendString(dst []byte, text string) []byte { return appendString(dst, text) }

// Problem returns the status and message with which the API would answer an error.
func Problem(err error) *provider.Error { return problemOf(err) }
