package client

import (
	"context"
	"iter"
	"net/http"
	"net/url"
	"time"
)

// Status is a node's account of itself. Voter and Leader are of the index.
type Status struct {
	Node     string `json:"node"`
	Provider string `json:"provider"`
	Ready    bool   `json:"ready"`
	Voter    bool   `json:"voter"`
	Leader   string `json:"leader"`
	Pool     string `json:"pool,omitempty"`
	// Zone is where the node says that it is, if anywhere.
	Zone string `json:"zone,omitempty"`
	// Assurance is what a clearance would now get: Certified or Majority. It is empty while the index is not ready.
	Assurance string `json:"assurance,omitempty"`
	// Version is the program's, and Charter the charter's.
	Version string `json:"version,omitempty"`
	Charter uint64 `json:"charter"`
	// PlainOverlap is whether the charter lets standard references that declare no priority overlap each other.
	PlainOverlap bool      `json:"plain_overlap"`
	Index        LogStatus `json:"index"`
	Book         LogStatus `json:"book"`
	// CertifiedOnly is whether the charter forbids answers that only a bare majority holds.
	CertifiedOnly bool `json:"certified_only,omitzero"`
	// Upgrade is nil at a node that has closed its logs.
	Upgrade *Upgrade `json:"upgrade,omitempty"`
	// Events is shown only to the provider's own credential.
	Events []ProviderEvent `json:"events,omitempty"`
}

// LogStatus is a node's view of one replicated log.
type LogStatus struct {
	Ready   bool   `json:"ready"`
	Voter   bool   `json:"voter"`
	Leader  string `json:"leader"`
	Term    uint64 `json:"term"`
	Commit  uint64 `json:"commit"`
	Applied uint64 `json:"applied"`
	// Certified is the part of Commit that no one provider can undo.
	Certified uint64 `json:"certified"`
	// Overdue names the providers whose votes a seat has stopped waiting for.
	Overdue []string `json:"overdue,omitempty"`
	// Holder says, of a book with three seats, that the pool knows this node to have all its writes.
	Holder bool `json:"holder,omitempty"`
	// Slow names the providers whose seats have slow disks or links, which may include the node's own.
	Slow []string `json:"slow,omitempty"`
	// Waiting says what a node that is not ready is waiting for.
	Waiting string `json:"waiting,omitempty"`
	// Awaits names a silent node of this provider, which must be started or retired before this seat helps to certify.
	Awaits string `json:"awaits,omitempty"`
	// Spreading says that this seat means to hand over to a sibling in an emptier zone.
	Spreading bool `json:"spreading,omitempty"`
	// Peers has one entry for each seat.
	Peers []Peer `json:"peers"`
	// Checkpoint is the newest one that a majority signed and this node matches.
	Checkpoint *Checkpoint `json:"checkpoint,omitempty"`
	Alarms     []Alarm     `json:"alarms"`
}

// Peer is a seat as one node sees it. In the index, Party is a provider's id.
type Peer struct {
	Party string `json:"party"`
	Node  string `json:"node"`
	// Zone is where its node last said that it is, if anywhere.
	Zone string `json:"zone,omitempty"`
	// Heard is whether it was heard from directly of late. A mirror hears few seats.
	Heard  bool   `json:"heard"`
	Commit uint64 `json:"commit"`
	// Agrees is whether it signed the node's Checkpoint.
	Agrees bool `json:"agrees"`
	// RoundTripMS is the recent mean to it, and SyncMS its own word of its last sync. Each is zero if it is not known.
	RoundTripMS float64 `json:"round_trip_ms,omitempty"`
	SyncMS      float64 `json:"sync_ms,omitempty"`
}

// Checkpoint is a cosigned statement of a log and its state.
type Checkpoint struct {
	Index   uint64   `json:"index"`
	Hash    string   `json:"hash"`
	Signers []string `json:"signers"`
	AgeS    float64  `json:"age_s"`
}

// Alarm reports misbehaviour or damage.
type Alarm struct {
	Kind    string `json:"kind"`
	Party   string `json:"party,omitempty"`
	Message string `json:"message"`
	// HasEvidence is whether /v1/evidence holds signed proof.
	HasEvidence bool `json:"has_evidence,omitzero"`
}

// Evidence is the signed proof behind an Alarm.
type Evidence struct {
	Kind  string `json:"kind"`
	Party string `json:"party,omitempty"`
	Proof []byte `json:"proof"`
}

// EvidenceList holds the proof of each alarm that has some.
type EvidenceList struct {
	Evidence []Evidence `json:"evidence"`
}

// CredentialRequest asks for an operator's credential.
type CredentialRequest struct {
	Operator    string `json:"operator"`
	MaxPriority int    `json:"max_priority,omitempty"`
	// Authority is the id of an authority in the charter, whose restrictions the credential may publish.
	Authority string `json:"authority,omitempty"`
	// ReadOnly keeps it from changing anything but subscriptions of its own.
	ReadOnly bool `json:"read_only,omitzero"`
	// Custody lets it watch the flights in the provider's custody and, unless it is ReadOnly, declare one off nominal.
	Custody bool `json:"custody,omitzero"`
	// Regulator lets it read every flight's plans, flags and track, and each operator's conformance. It is then ReadOnly, and has no other right.
	Regulator bool `json:"regulator,omitzero"`
	// Expires is when it stops working. The default is never.
	Expires time.Time `json:"expires,omitzero"`
}

// Credential is an issued credential. Token is shown only when it is issued.
type Credential struct {
	ID          string    `json:"id"`
	Operator    string    `json:"operator"`
	MaxPriority int       `json:"max_priority"`
	Authority   string    `json:"authority,omitempty"`
	ReadOnly    bool      `json:"read_only,omitzero"`
	Custody     bool      `json:"custody,omitzero"`
	Regulator   bool      `json:"regulator,omitzero"`
	Expires     time.Time `json:"expires,omitzero"`
	Issued      time.Time `json:"issued,omitzero"`
	Token       string    `json:"token,omitempty"`
	// Unconfirmed says that it came from a backup, and may have been revoked since. It is refused until it is confirmed.
	Unconfirmed bool `json:"unconfirmed,omitzero"`
}

// CredentialList is one page of issued credentials.
type CredentialList struct {
	Credentials []Credential `json:"credentials"`
	Next        string       `json:"next,omitempty"`
}

// Status asks one node about itself. Use At to say which.
func (c *Client) Status(ctx context.Context) (*Status, error) {
	return call[Status](ctx, c, Request{Method: http.MethodGet, Path: "/v1/status"})
}

// IssueCredential issues an operator's credential. It needs the provider's own.
func (c *Client) IssueCredential(ctx context.Context, want CredentialRequest) (*Credential, error) {
	return call[Credential](ctx, c, Request{Method: http.MethodPost, Path: "/v1/credentials", Body: &want})
}

// RevokeCredential revokes a credential at every node of the provider. If it succeeds, the passes and
// end secrets that the credential could read have been replaced too; see ErrPassesPending.
func (c *Client) RevokeCredential(ctx context.Context, id string) error {
	return c.withdraw(ctx, Request{Method: http.MethodDelete, Path: "/v1/credentials/" + url.PathEscape(id)}, nil)
}

// AllSubjects is the id of an entry in the list of credentials that stands for every F3548 subject. It is listed only while they wait to be confirmed.
const AllSubjects = "f3548-subjects"

// ConfirmCredential puts back in force a credential that a restore has left unconfirmed.
func (c *Client) ConfirmCredential(ctx context.Context, id string) error {
	return c.Do(ctx, Request{Method: http.MethodPost, Path: "/v1/credentials/" + url.PathEscape(id) + "/confirm"}, nil)
}

// Credentials yields the issued credentials, without their tokens.
func (c *Client) Credentials(ctx context.Context) iter.Seq2[Credential, error] {
	return pages(ctx, c, "/v1/credentials", func(l *CredentialList) ([]Credential, string) { return l.Credentials, l.Next })
}
