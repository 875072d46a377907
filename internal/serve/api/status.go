package api

import (
	"cmp"
	"context"
	"net/http"
	"strings"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/replica"
)

// Status is the node's account of itself.
func (s *Server) Status() client.Status {
	log := s.config.IndexLog.Status()
	index, book := logStatus(log), logStatus(s.config.BookLog.Status())
	if message := s.config.Index.TimeAlarm(); message != "" {
		index.Alarms = append(index.Alarms, client.Alarm{Kind: "clock", Message: message})
	}
	if book.Ready && s.provider.Backups.Closed() { // It counts as ready, since the restore must be able to reach it.
		book.Waiting = client.WaitsForRestore
	}
	pact := s.config.Index.Charter()
	assurance := ""
	if index.Ready {
		assurance = client.AssuranceOf(index.Certified >= index.Commit)
	}
	starting := log.Returning || s.provider.Proposer().Starting()
	return client.Status{
		Node: s.config.Node, Provider: s.provider.ID(), Zone: log.Zone, Version: s.config.Version, Pool: pact.Pool, Charter: pact.Version,
		Ready: index.Ready && book.Ready && !starting && s.provider.Ready() == nil && s.stopping.Err() == nil, Voter: index.Voter, Leader: index.Leader,
		Assurance: assurance, PlainOverlap: pact.Standard.PlainOverlap, Index: index, Book: book, CertifiedOnly: pact.CertifiedOnly,
	}
}

// FullStatus is Status with the pool's programs.
func (s *Server) FullStatus() client.Status {
	status := s.Status()
	if s.config.Upgrade != nil {
		status.Upgrade = s.config.Upgrade()
	}
	return status
}

func logStatus(s replica.Status) client.LogStatus {
	status := client.LogStatus{
		Ready: s.Ready, Voter: s.Voter, Leader: s.Leader, Term: s.Term, Commit: s.Commit, Applied: s.Applied, Waiting: s.Waiting,
		Certified: s.Certified, Overdue: s.Overdue, Slow: s.Slow, Holder: s.Holder, Awaits: s.Awaits, Spreading: s.Spreading,
	}
	for _, peer := range s.Peers {
		status.Peers = append(status.Peers, client.Peer{
			Party: peer.Party, Node: peer.Node, Zone: peer.Zone, Heard: peer.Heard, Commit: peer.Commit, Agrees: peer.Agrees,
			RoundTripMS: milliseconds(peer.RoundTrip), SyncMS: milliseconds(peer.Sync),
		})
	}
	if c := s.Checkpoint; c.Index > 0 {
		status.Checkpoint = &client.Checkpoint{Index: c.Index, Hash: c.Hash, Signers: c.Signers, AgeS: c.Age.Seconds()}
	}
	for _, alarm := range s.Alarms {
		status.Alarms = append(status.Alarms, client.Alarm{
			Kind: alarm.Kind, Party: alarm.Party, Message: alarm.Message, HasEvidence: len(alarm.Evidence) > 0,
		})
	}
	return status
}

func (s *Server) getStatus(ctx context.Context, c *Call) error {
	status := s.FullStatus()
	status.Events = s.events(ctx, c)
	return c.JSON(http.StatusOK, status)
}

// getEvidence needs a credential, since evidence may quote the log.
func (s *Server) getEvidence(_ context.Context, c *Call) error {
	var list client.EvidenceList
	for _, alarm := range s.config.IndexLog.Status().Alarms {
		if len(alarm.Evidence) > 0 {
			list.Evidence = append(list.Evidence, client.Evidence{Kind: alarm.Kind, Party: alarm.Party, Proof: alarm.Evidence})
		}
	}
	return c.JSON(http.StatusOK, list)
}

func answerEmpty(_ context.Context, c *Call) error { return c.JSON(http.StatusOK, struct{}{}) }

// getHealth also says how busy the node is, and where its siblings are, so that a client finds one that has been added.
func (s *Server) getHealth(ctx context.Context, c *Call) error {
	if s.provider == nil {
		return answerEmpty(ctx, c)
	}
	c.tellLoad()
	if own := s.config.Index.Charter().Provider(s.provider.ID()); own != nil {
		var urls []string
		for _, n := range own.Nodes {
			if !n.Leaving {
				urls = append(urls, n.URL)
			}
		}
		c.Writer.Header().Set(client.NodesHeader, strings.Join(urls, " "))
	}
	return answerEmpty(ctx, c)
}

func (s *Server) getReady(ctx context.Context, c *Call) error {
	if status := s.Status(); !status.Ready || s.provider.Backups.Closed() {
		return Fail(http.StatusServiceUnavailable, "not_ready", "this node is not ready: %s",
			cmp.Or(status.Index.Waiting, status.Book.Waiting, "it is starting or stopping"))
	}
	return answerEmpty(ctx, c)
}
