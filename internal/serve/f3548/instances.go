package f3548

// This file serves InterUSS's calls about a pool's DSS instances, which here are its nodes.

import (
	"context"
	"net/http"
	"time"

	"github.com/airpact/airpact/internal/rules/standard/registry"
	"github.com/airpact/airpact/internal/rules/standard/wire"
)

func (s *Server) instances(ctx context.Context, c *call) error {
	if err := s.fresh(ctx); err != nil {
		return err
	}
	return s.answerInstances(c, http.StatusOK)
}

func (s *Server) answerInstances(c *call, status int) error {
	var list []object
	for _, p := range s.Registry.Index().Charter().Providers {
		for _, n := range p.Nodes {
			instance := object{"id": n.Name, "public_endpoint": n.URL}
			if h := s.Registry.Heartbeat(n.Name); h != nil {
				shown := object{"timestamp": time.UnixMicro(h.At).UTC(), "source": h.Source, "reporter": h.Reporter}
				if h.NextBefore != 0 {
					shown["next_heartbeat_expected_before"] = time.UnixMicro(h.NextBefore).UTC()
				}
				instance["most_recent_heartbeat"] = shown
			}
			list = append(list, instance)
		}
	}
	return c.JSON(status, object{"dss_instances": list})
}

func (s *Server) heartbeat(ctx context.Context, c *call) (err error) {
	h := &wire.Heartbeat{Node: s.Node, Source: c.Query.Get("source")}
	if err := checkName("source", h.Source); err != nil {
		return err
	}
	if h.At, err = c.QueryTime("timestamp", s.now().UnixMicro()); err != nil {
		return err
	}
	if h.NextBefore, err = c.QueryTime("next_heartbeat_expected_before", 0); err != nil {
		return err
	}
	command := &wire.Command{Action: &wire.Command_PutHeartbeat{PutHeartbeat: h}}
	if _, err := s.Decide(ctx, c, registry.HeartbeatID(s.Node), command, registry.RemoteWork); err != nil {
		return err
	}
	return s.answerInstances(c, http.StatusCreated)
}

// QueryTime reads a time from the query string.
func (c *call) QueryTime(name string, absent int64) (int64, error) {
	return ReadTime(name, c.Query.Get(name), absent)
}

// ReadTime reads a time that is given as plain text, which is empty if it was left out.
func ReadTime(field, text string, absent int64) (int64, error) {
	if text == "" {
		return absent, nil
	}
	at, err := time.Parse(time.RFC3339Nano, text)
	if err != nil {
		return 0, invalid(field, "must be a time such as 2027-03-01T17:00:00Z")
	}
	return at.UnixMicro(), nil
}

// authorities lists no certificate authority, since nodes know each other by the charter's keys.
func authorities(_ context.Context, c *call) error {
	return c.JSON(http.StatusOK, object{"CAs": []string{}})
}

// globalOptions shows each of InterUSS's options as off: the log needs no locks, and notification indices count changes.
func globalOptions(_ context.Context, c *call) error {
	return c.JSON(http.StatusOK, object{"scd_global_lock": false, "scd_hash_lock": false, "time_based_notification_index": false})
}
