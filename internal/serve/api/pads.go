package api

// This file serves the register of pads, and the count of who has outranked whom.

import (
	"context"
	"errors"
	"net/http"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/pads"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/heights"
	"github.com/airpact/airpact/internal/rules/index"
)

// padEnd is in the year 9892. A pad lasts until it is removed, but a volume needs an end.
const padEnd = 250e15

type padInput struct {
	Circle   *circleInput `json:"circle"`
	FloorM   number       `json:"floor_m"`
	CeilingM number       `json:"ceiling_m"`
	Guests   guestsInput  `json:"guests"`
	Group    number       `json:"group"`
	Datum    *datumInput  `json:",embed"`
}

type guestsInput []string

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (guests *guestsInput) UnmarshalJSONFrom(in *jsontext.Decoder) error {
	return readList(in, (*[]string)(guests), index.MaxPadGuests)
}

func (in *padInput) space(terrain *heights.Terrain) (*geo.Plan, error) {
	if in.Circle == nil {
		return nil, invalid("circle", isMissing)
	}
	volume := volumeInput{Circle: in.Circle, FloorM: in.FloorM, CeilingM: in.CeilingM, Start: instant{0, true}, End: instant{padEnd, true}}
	if field, problem := volume.fault(true); field != "" {
		return nil, invalid(strings.TrimPrefix(field, "."), problem)
	}
	v := volume.volume()
	space, err := geo.NewPlan([]geo.Volume{v})
	if err == nil && in.Datum != nil {
		if bad := in.Datum.site(terrain).ToEllipsoid(&v); bad != nil {
			return nil, invalid(bad.Field, bad.Problem)
		}
		space, err = geo.NewPlan([]geo.Volume{v})
	}
	if bad, ok := errors.AsType[*geo.FieldError](err); ok {
		return nil, invalid(strings.TrimPrefix(bad.Field, "volumes[0]."), bad.Problem)
	}
	return space, err
}

func (s *Server) registrar() pads.Registrar {
	return pads.Registrar{Index: s.config.Index, Fresh: s.provider.Fresh, Writer: s.provider.Writes}
}

func (s *Server) putPad(ctx context.Context, c *Call, id index.ID) (err error) {
	var in padInput
	if err := c.Decode(&in); err != nil {
		return err
	}
	pad := index.Pad{ID: id, Owner: s.provider.ID(), Guests: in.Guests}
	if pad.Group, err = in.Group.whole("group"); err != nil {
		return err
	}
	if pad.Space, err = in.space(s.config.Terrain); err != nil {
		return err
	}
	lineage := s.provider.Undone.Lineage()
	created, err := s.registrar().Put(ctx, c.Caller, pad)
	if err != nil {
		return err
	}
	certified, err := lineage.RawAnswers().TellPad(ctx, id)
	if err != nil {
		return err
	}
	shown := pads.Describe(&pad)
	shown.Assurance = client.AssuranceOf(certified)
	return c.JSON(createdOrOK(created), shown)
}

func (s *Server) deletePad(ctx context.Context, c *Call, id index.ID) error {
	lineage := s.provider.Undone.Lineage()
	if err := s.registrar().Remove(ctx, c.Caller, id); err != nil {
		return err
	}
	if _, err := lineage.RawAnswers().TellPad(ctx, id); err != nil {
		return err
	}
	return c.JSON(http.StatusOK, struct{}{})
}

func (s *Server) listPads(ctx context.Context, c *Call) error {
	if err := c.Costly(); err != nil {
		return err
	}
	lineage := s.provider.Undone.Lineage()
	list, err := s.registrar().List(ctx)
	if err == nil {
		list.Undone, err = lineage.RawAnswers().UndonePads(ctx)
	}
	return c.answer(list, err)
}

func (s *Server) listOutrankings(ctx context.Context, c *Call) error {
	return c.answer(s.registrar().Outrankings(ctx))
}

// writeClosedPads writes the member of a refusal that lists pads, if there are any.
func (c *Call) writeClosedPads(closed []*index.Pad) {
	if len(closed) == 0 {
		return
	}
	c.out = append(c.out, `,"closed_pads":[`...)
	for _, pad := range closed {
		c.out = append(AppendID(c.out, pad.ID), ',')
	}
	c.out = closeList(c.out)
}
