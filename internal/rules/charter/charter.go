// Package charter holds a pool's constitution: its providers, their keys,
// nodes and regions, who may use which priority, and the quotas.
//
// A charter lives in the index's log and changes in two ways. A majority of
// providers sign an Amendment; one provider signs an Update to its own key and
// nodes. A Charter that has been handed to the index, or read from it, is
// shared and must not be modified: Clone it first.
package charter

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"time"

	"github.com/airpact/airpact/internal/base/versions"
)

// Format is the version of the JSON form.
const Format = versions.Charter

// An edition is a set of commands and rules. Earlier releases named theirs in the
// charter, where it now only tells the index how to replay their logs.
const (
	// StandardEdition adds the commands of the ASTM F3548 API.
	StandardEdition = 1
	// SecondEdition changes the verdicts that docs/runbooks/upgrading.md lists.
	SecondEdition = 2
	// LatestEdition is the newest that this release knows, and that of a new pool.
	LatestEdition = SecondEdition
)

// Charter is one version of a pool's constitution.
type Charter struct {
	Format int `json:"format"`
	// Pool names the pool. It is signed into every change, and never changes.
	Pool string `json:"pool"`
	// Version starts at 1 and rises by one with every Amendment and Update.
	Version uint64 `json:"version"`
	// Amendments counts Amendments alone, so that one provider's Update cannot
	// void the signatures that others are gathering.
	Amendments uint64 `json:"amendments"`
	// Edition is the one in force; 0 in a pool founded by v0.1.0.
	Edition uint8 `json:"edition,omitempty"`
	// PoolVersion is zero for versions.First, so read it with InForce. Only a gate changes it: see gate.go.
	PoolVersion versions.Pool `json:"pool_version,omitempty"`
	// RoundTripMS is the expected round trip between providers.
	RoundTripMS int `json:"round_trip_ms"`
	// CertifiedOnly forbids answers that only a bare majority holds. The pool then
	// stops, and moves no seat, while too few providers vote to certify.
	//
	// It gains that one lying provider can undo no answer. It is off because two crashed seats
	// then stop every filing, query and stray drone's report. Turn it on only where a stop is
	// better than a doubt. Its cost in speed was not measured. See journal/fourth-vote.md.
	CertifiedOnly bool        `json:"certified_only,omitempty"`
	Providers     []Provider  `json:"providers"`
	Authorities   []Authority `json:"authorities,omitempty"`
	// EmergencyPriority is the lowest that no terms refuse, or zero for the default. Read it with Emergency.
	EmergencyPriority int `json:"emergency_priority,omitempty"`
	// Quotas bind each provider that has none of its own.
	Quotas   Quotas   `json:"quotas"`
	Standard Standard `json:"standard"`
	// TimeSetBackTo is the way back for a pool whose time has run ahead. An amendment
	// that changes it makes pool time no later than this, once.
	TimeSetBackTo time.Time `json:"time_set_back_to,omitzero"`
	// Freed lists providers that were removed. The amendment that adds one here lifts its
	// restrictions, and ends those of its reservations that no drone can be using.
	Freed []string `json:"freed,omitempty"`
	// Departed has the removed providers. It follows from amendments, whatever their text says of it.
	Departed []Departed `json:"departed,omitempty"`

	recent []Change
}

// Provider is one member of the pool.
type Provider struct {
	ID   string `json:"id"`
	Name string `json:"name"`
	// Key signs Amendments and Updates and nothing else, so it can stay offline.
	Key ed25519.PublicKey `json:"key"`
	// Region is an outline as [lng, lat] pairs. A provider may have none.
	Region [][2]float64 `json:"region,omitempty"`
	// MorePolygons are the region's further outlines, which may be anywhere. Read all with Polygons.
	MorePolygons [][][2]float64 `json:"more_polygons,omitempty"`
	// MaxPriority is the highest priority that it may use. The lowest is 0.
	MaxPriority int `json:"max_priority"`
	// Quotas, if set, replace the charter's for this provider.
	Quotas *Quotas `json:"quotas,omitempty"`
	// Nodes lists its nodes. The first one starts with the provider's seat.
	Nodes []Node `json:"nodes"`
	// Revision rises whenever Key or Nodes change. It is never above the charter's Version.
	Revision uint64 `json:"revision,omitempty"`
	// Book is set once it has founded its book again.
	Book *Book `json:"book,omitempty"`
}

// Node is one process of a provider. Names and keys are unique in the pool.
type Node struct {
	Name string `json:"name"`
	// PeerAddr is the host:port that other nodes dial.
	PeerAddr string `json:"peer_addr"`
	// URL is where operators reach the node's HTTP API.
	URL string `json:"url"`
	// Key signs the node's batches and its TLS handshakes.
	Key ed25519.PublicKey `json:"key"`
	// Seal is set on a key that was listed after its provider joined. See Sealed.
	Seal []byte `json:"seal,omitempty"`
	// Leaving marks a node that is about to be retired. It is let go from its provider's book,
	// and is still listed meanwhile, so that it can answer after a power cut.
	Leaving bool `json:"leaving,omitempty"`
}

// Authority may publish restrictions, through the one provider that vouches for it.
type Authority struct {
	ID       string `json:"id"`
	Name     string `json:"name"`
	Provider string `json:"provider"`
}

// Quotas limit what one provider may take.
type Quotas struct {
	// HeldKm2Hours limits area times duration, summed over its reservations.
	HeldKm2Hours int64 `json:"held_km2_hours"`
	// StoredMiB limits the encoded size of its entries, tombstones included.
	StoredMiB int64 `json:"stored_mib"`
	// Hazards limits how many hazards it has at once.
	Hazards int64 `json:"hazards"`
	// WritesPerSecond limits its commits and activations.
	WritesPerSecond int64 `json:"writes_per_second"`
	RivalQuotas
}

// Standard holds the settings of the ASTM F3548 API.
type Standard struct {
	Issuers []Issuer `json:"issuers,omitempty"`
	// NotificationHosts lists, by provider id, the hosts that may be sent
	// notifications for that provider's subscriptions, and asked for its intents' priorities. See also OthersUntold.
	NotificationHosts map[string][]string `json:"notification_hosts,omitempty"`
	// Senders gives, by provider id, the subject of the tokens with which that provider's nodes notify,
	// if they have client credentials. Rivals' nodes show it to that provider's USSs as the manager of native references.
	Senders map[string]string `json:"senders,omitempty"`
	// PlainOverlap lets references that declare no priority overlap each other.
	//
	// It gains the plain standard's behaviour: v0.4.0 passed 173 of InterUSS's 173 prober tests
	// with it, and 163 without. It is off because it gives up exclusive airspace against those
	// references. Turn it on for InterUSS's suites, or where every USS is trusted to judge
	// conflicts itself. See journal/standard-adapter.md.
	PlainOverlap bool `json:"plain_overlap,omitempty"`
}

// Issuer signs access tokens for one provider's subjects.
type Issuer struct {
	// Name is the tokens' "iss" claim.
	Name     string `json:"name"`
	Provider string `json:"provider"`
	// PublicKeyPEM is the key that verifies the tokens.
	PublicKeyPEM string `json:"public_key_pem,omitempty"`
	// KeysURL, in its place, is where the issuer publishes its keys as a JSON Web Key Set.
	KeysURL string `json:"keys_url,omitempty"`
	// Subjects, if set, are the only "sub" claims that it may vouch for.
	Subjects []string `json:"subjects,omitempty"`
	// Audiences are the hosts, beside those of a node's own provider, that its tokens may be addressed to.
	Audiences []string `json:"audiences,omitempty"`
	// Priorities gives, by subject, the priority of the intents whose writes declare none.
	Priorities map[string]int `json:"priorities,omitempty"`
}

// New returns the first charter of a pool, with default quotas.
func New(pool string, roundTrip time.Duration, providers []Provider) (*Charter, error) {
	c := &Charter{
		Format: Format, Pool: pool, Version: 1, Edition: LatestEdition, Providers: providers,
		RoundTripMS: int(roundTrip.Milliseconds()),
	}
	c.SetInForce(versions.Newest)
	c.Quotas = defaultQuotas(c.Outlines())
	if err := c.Validate(); err != nil {
		return nil, err
	}
	return c, nil
}

// Parse reads and validates the JSON form.
func Parse(text []byte) (*Charter, error) {
	if err := checkReadable(text); err != nil {
		return nil, err
	}
	c := new(Charter)
	if err := Decode(text, c); err != nil {
		return nil, err
	}
	if err := c.Validate(); err != nil {
		return nil, err
	}
	return c, nil
}

// Decode reads the JSON form of a Charter, Amendment or Update into v. It
// refuses unknown fields, so nobody signs a setting that would be ignored.
func Decode(text []byte, v any) error {
	if len(text) > MaxBytes {
		return fmt.Errorf("charter: %d bytes is over the limit of %d", len(text), MaxBytes)
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(v); err != nil {
		return fmt.Errorf("charter: %w", err)
	}
	return nil
}

// JSON returns the canonical form: equal charters give equal bytes.
func (c *Charter) JSON() []byte { return canonical(c) }

// canonical encodes v. Only a region with a NaN or infinite coordinate cannot
// be encoded; it gives no bytes, which nothing accepts.
func canonical(v any) []byte {
	text, _ := json.Marshal(v)
	return text
}

// Clone returns a deep copy of a valid charter.
func (c *Charter) Clone() *Charter {
	clone := new(Charter)
	_ = json.Unmarshal(c.JSON(), clone) // Its own encoding always decodes.
	return clone
}

// RoundTrip is the expected round trip between providers.
func (c *Charter) RoundTrip() time.Duration { return time.Duration(c.RoundTripMS) * time.Millisecond }

// Majority is the least number of providers that is more than half.
func (c *Charter) Majority() int { return len(c.Providers)/2 + 1 }

// Provider returns the member with this id, or nil.
func (c *Charter) Provider(id string) *Provider {
	for i := range c.Providers {
		if c.Providers[i].ID == id {
			return &c.Providers[i]
		}
	}
	return nil
}

// Node returns the node with this name and its provider, or two nils.
func (c *Charter) Node(name string) (*Node, *Provider) {
	for i := range c.Providers {
		p := &c.Providers[i]
		for j := range p.Nodes {
			if p.Nodes[j].Name == name {
				return &p.Nodes[j], p
			}
		}
	}
	return nil, nil
}

// Authority returns the authority with this id, or nil.
func (c *Charter) Authority(id string) *Authority {
	for i := range c.Authorities {
		if c.Authorities[i].ID == id {
			return &c.Authorities[i]
		}
	}
	return nil
}

// QuotasOf returns the quotas that bind a member.
func (c *Charter) QuotasOf(p *Provider) Quotas {
	if p.Quotas != nil {
		return *p.Quotas
	}
	return c.Quotas
}
