package f3548

// Remote ID has this standard's tokens, volumes, errors, freshness and way of writing. This file lends them to package f3411.

import (
	"context"
	"net/http"

	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/standard/registry"
	"github.com/airpact/airpact/internal/rules/standard/tally"
	"github.com/airpact/airpact/internal/rules/standard/wire"
	"github.com/airpact/airpact/internal/serve/api"
	"github.com/airpact/airpact/internal/serve/f3548/token"
)

type (
	// Call is a request whose token has been checked.
	Call = call
	// Volume4D is the standard's volume, as it was sent.
	Volume4D = volume4D
	// Point is a vertex, as it was sent.
	Point = point
)

// Handle adds a route for tokens that have one of the scopes. Unless its class is
// api.Read, it is served at a node of the token's own provider, so its path must be in relayed.
func (s *Server) Handle(pattern string, class api.Class, scopes []string, serve func(context.Context, *Call) error) {
	r := &route{serve, scopes, class}
	s.api.Handle(pattern, api.Route{
		Access: api.Public, Class: class, Basisless: true, AnyQuery: true, Fail: s.fail,
		Serve: func(ctx context.Context, c *api.Call) error {
			if err := s.serve(ctx, &call{Call: c}, r); err != nil {
				s.fail(c, err)
			}
			return nil
		},
	})
}

// HandleVersionless refuses the changes in a collection whose paths lack the version.
func (s *Server) HandleVersionless(collection string, scopes []string) {
	for _, pattern := range []string{"DELETE " + collection + "/{id}", "DELETE " + collection + "/{id}/{$}", "PUT " + collection + "/{id}/{$}"} {
		s.Handle(pattern, api.Read, scopes, needsVersion)
	}
}

// HandleUnknown answers 404, in the standard's form, to whatever else is under a path.
func (s *Server) HandleUnknown(under string) { s.Handle(under, api.Read, nil, noSuchRoute) }

// Fresh returns once the registry shows all that was acknowledged before.
func (s *Server) Fresh(ctx context.Context) error { return s.fresh(ctx) }

// Decide proposes a command as the caller's, with the version in its path. rare is its rare toll. Any result but Done is an error.
func (s *Server) Decide(ctx context.Context, c *Call, id index.ID, command *wire.Command, rare int64) (*registry.Result, error) {
	c.rare, command.Version = rare, c.version()
	return s.decide(ctx, c, id, command, replica.Ordinary)
}

// Subject returns the bearer of the call's token.
func (c *call) Subject() *token.Caller { return c.caller }

// ID returns the id in the call's path.
func (c *call) ID() (index.ID, error) { return c.id() }

// Parameters reads the body, and ignores fields that it does not know.
func (c *call) Parameters(into any) error { return c.decode(into) }

// Refuse returns an error that is answered with a status.
func Refuse(status int, format string, args ...any) error { return refuse(status, format, args...) }

// CheckURL refuses a URL that others should not be told to call.
func CheckURL(field, text string) error { return checkURL(field, text) }

// ReadArea reads a volume that only selects.
func ReadArea(field string, in *Volume4D, tooLarge int) (*geo.Plan, error) {
	return readArea(field, in, tooLarge)
}

// ReadPolygon is ReadArea for a volume whose altitudes and times have been read.
func ReadPolygon(field string, vertices []Point, v geo.Volume, tooLarge int) (*geo.Plan, error) {
	if wrong := readPolygon(vertices, &v); wrong != nil {
		return nil, refuse(http.StatusBadRequest, "%s%s: %s", field, wrong.Field, wrong.Problem)
	}
	return newArea(field, v, tooLarge)
}

// AppendSubscribers appends notices as a list, grouped by their URLs, which get the given name.
func AppendSubscribers(dst []byte, urlName string, notices []tally.Notice) []byte {
	return appendList(dst, byURL(notices), func(dst []byte, group []tally.Notice) []byte { return appendGroup(dst, urlName, group) })
}

// AppendList appends a JSON array.
func AppendList[T any](dst []byte, items []T, appendItem func([]byte, T) []byte) []byte {
	return appendList(dst, items, appendItem)
}

// AppendTimes appends the members time_start and time_end, each after a comma.
func AppendTimes(dst []byte, start, end int64) []byte { return appendTimes(dst, start, end) }
