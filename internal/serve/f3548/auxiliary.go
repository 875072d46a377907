package f3548

// This file serves availability, reports, and the calls about versions and health that test suites and monitors make.

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/standard/registry"
	"github.com/airpact/airpact/internal/rules/standard/wire"
)

type object = map[string]any

func (s *Server) answerStatus(c *call, st *registry.Status) error {
	shown := s.Registry.ShownTo(c.caller.Provider, c.caller.Subject, st)
	return c.JSON(http.StatusOK, object{"version": st.Version, "status": object{"uss": st.Uss, "availability": shown.String()}})
}

func (c *call) uss() (string, error) {
	name := c.Request.PathValue("uss")
	if len(name) > registry.MaxNameBytes || strings.ToValidUTF8(name, "") != name {
		return "", invalid("uss_id", fmt.Sprintf("must be text of at most %d bytes", registry.MaxNameBytes))
	}
	return name, nil
}

func (s *Server) getAvailability(ctx context.Context, c *call) error {
	uss, err := c.uss()
	if err != nil {
		return err
	} else if err := s.fresh(ctx); err != nil {
		return err
	}
	return s.answerStatus(c, s.Registry.Status(uss))
}

func (s *Server) setAvailability(ctx context.Context, c *call) error {
	var in struct {
		OldVersion   string `json:"old_version"`
		Availability string `json:"availability"`
	}
	uss, err := c.uss()
	if err != nil {
		return err
	} else if err := c.decode(&in); err != nil {
		return err
	}
	for number, name := range wire.Availability_name {
		if !strings.EqualFold(name, in.Availability) {
			continue
		}
		action := &wire.Command_SetAvailability{SetAvailability: &wire.SetAvailability{Uss: uss, Availability: wire.Availability(number)}}
		result, err := s.decide(ctx, c, registry.StatusID(uss), &wire.Command{Version: in.OldVersion, Action: action}, replica.Ordinary)
		if err != nil {
			return err
		}
		return s.answerStatus(c, result.Status)
	}
	return invalid("availability", "must be Normal, Down or Unknown")
}

// report logs who reported. What they sent may hold tokens and flights' details, so only they get it back.
func (s *Server) report(_ context.Context, c *call) error {
	var in struct {
		Exchange jsontext.Value `json:"exchange"`
	}
	if err := c.decode(&in); err != nil {
		return err
	} else if in.Exchange.Kind() != '{' {
		return invalid("exchange", "must be an object")
	}
	id := rand.Text()
	s.Logger.Warn("a standard client reported a problem", "report", id, "provider", c.caller.Provider, "subject", c.caller.Subject)
	return c.JSON(http.StatusCreated, object{"report_id": id, "exchange": in.Exchange})
}

func (s *Server) version(_ context.Context, c *call) error {
	return c.JSON(http.StatusOK, object{"version": "airpact/" + s.Version})
}

func (s *Server) systemVersion(_ context.Context, c *call) error {
	system := c.Request.PathValue("system")
	if system != "dss" && system != "astm.f3548.v21" {
		return refuse(http.StatusNotFound, "the systems here are dss and astm.f3548.v21")
	}
	return c.JSON(http.StatusOK, object{"system_identity": system, "system_version": "airpact/" + s.Version})
}

func (s *Server) pool(_ context.Context, c *call) error {
	return c.JSON(http.StatusOK, object{"dar_id": s.Registry.Index().Charter().Pool})
}

// instances lists the charter's nodes. The pool keeps no heartbeats.
func (s *Server) instances(_ context.Context, c *call) error {
	var all []object
	for _, p := range s.Registry.Index().Charter().Providers {
		for _, n := range p.Nodes {
			all = append(all, object{"id": n.Name, "public_endpoint": n.URL})
		}
	}
	return c.JSON(http.StatusOK, object{"dss_instances": all})
}

// globalOptions are settings of InterUSS's database, which a pool's instances must share. None has a counterpart here.
func globalOptions(_ context.Context, c *call) error {
	return c.JSON(http.StatusOK, object{"scd_global_lock": false, "scd_hash_lock": false, "time_based_notification_index": false})
}

// healthy says whether the node's copy of the index is ready, as InterUSS's DSS does of its database.
func (s *Server) healthy(_ context.Context, c *call) error {
	if !s.Log.Status().Ready || s.Log.Available() != nil {
		return refuse(http.StatusServiceUnavailable, "this node is not ready: see /v1/status")
	}
	c.Writer.Header().Set("Content-Type", "text/plain; charset=utf-8")
	_, err := io.WriteString(c.Writer, "ok")
	return err
}

func validateToken(_ context.Context, c *call) error {
	if owner := c.Query.Get("owner"); owner != "" && owner != c.caller.Subject {
		return refuse(http.StatusForbidden, "owner: is not the token's subject")
	}
	return c.JSON(http.StatusOK, object{})
}
