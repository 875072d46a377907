package charter

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"net"
	"regexp"
	"strings"

	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/rules/geo"
)

// Limits on a charter.
const (
	MaxBytes       = 8 << 20
	MaxProviders   = 128
	MaxNodes       = 64 // of one provider
	MaxPriority    = 1_000_000
	maxText        = 200
	maxRoundTripMS = 5000
	maxQuota       = 1_000_000_000
	// maxSharedBytes limits all but the node lists, so that whatever nodes its
	// providers add, a charter stays within MaxBytes.
	maxSharedBytes = 1 << 20
	maxNodesBytes  = 32 << 10
)

var idPattern = regexp.MustCompile(`^[a-zA-Z0-9][a-zA-Z0-9._-]{0,79}$`)

// Validate reports the first thing wrong with the charter, and names the field.
func (c *Charter) Validate() error {
	for _, check := range []func() error{c.checkSettings, c.checkProviders, c.checkGuests, c.checkSize} {
		if err := check(); err != nil {
			return fmt.Errorf("charter: %w", err)
		}
	}
	if _, err := geo.NewRegions(c.Outlines()); err != nil {
		return fmt.Errorf("charter: %w", err)
	}
	return nil
}

func (c *Charter) checkSettings() error {
	switch {
	case c.Format != Format:
		return fmt.Errorf("format: this release reads format %d, not %d", Format, c.Format)
	case c.Pool == "" || len(c.Pool) > maxText:
		return fmt.Errorf("pool: needs 1 to %d bytes", maxText)
	case c.Version == 0:
		return errors.New("version: starts at 1")
	case c.Edition > LatestEdition:
		return fmt.Errorf("edition: this release knows editions up to %d, not %d", LatestEdition, c.Edition)
	case c.PoolVersion != 0 && c.PoolVersion <= versions.First:
		return fmt.Errorf("pool_version: leave it out, or make it more than %d", versions.First)
	case c.RoundTripMS < 0 || c.RoundTripMS > maxRoundTripMS:
		return fmt.Errorf("round_trip_ms: must be 0 to %d", maxRoundTripMS)
	case c.EmergencyPriority < 0 || c.EmergencyPriority > MaxPriority:
		return fmt.Errorf("emergency_priority: must be 1 to %d", MaxPriority)
	case !c.GuardsAgainstRivals() && c.HasRivalFields():
		return errors.New("more_polygons, emergency_priority and the quotas of pads and outranking need pool version 6")
	case len(c.Providers) == 0 || len(c.Providers) > MaxProviders:
		return fmt.Errorf("providers: needs 1 to %d", MaxProviders)
	}
	return c.Quotas.check()
}

func (q Quotas) check() error {
	if min(q.HeldKm2Hours, q.StoredMiB, q.Hazards, q.WritesPerSecond) < 1 ||
		max(q.HeldKm2Hours, q.StoredMiB, q.Hazards, q.WritesPerSecond) > maxQuota {
		return fmt.Errorf("quotas: each must be 1 to %d", maxQuota)
	}
	return q.checkRanges()
}

// taken holds the ids and keys seen so far, each under its kind.
type taken map[[2]string]bool

func (t taken) id(kind, id string) error {
	if !idPattern.MatchString(id) {
		return fmt.Errorf("%s: must match %s", kind, idPattern)
	}
	return t.once(kind, id)
}

func (t taken) key(kind string, key ed25519.PublicKey) error {
	if len(key) != ed25519.PublicKeySize {
		return fmt.Errorf("%s: needs an Ed25519 public key of %d bytes", kind, ed25519.PublicKeySize)
	}
	return t.once(kind, string(key))
}

func (t taken) once(kind, value string) error {
	if t[[2]string{kind, value}] {
		return fmt.Errorf("%s: is used twice", kind)
	}
	t[[2]string{kind, value}] = true
	return nil
}

func (c *Charter) checkProviders() error {
	seen := taken{}
	for i := range c.Providers {
		if err := c.Providers[i].check(seen); err != nil {
			return fmt.Errorf("providers[%d].%w", i, err)
		}
	}
	return nil
}

func (p *Provider) check(seen taken) error {
	if err := errors.Join(seen.id("id", p.ID), seen.key("key", p.Key)); err != nil {
		return err
	}
	switch {
	case len(p.Name) > maxText:
		return fmt.Errorf("name: is over %d bytes", maxText)
	case p.MaxPriority < 0 || p.MaxPriority > MaxPriority:
		return fmt.Errorf("max_priority: must be 0 to %d", MaxPriority)
	case len(p.Staying()) == 0 || len(p.Nodes) > MaxNodes || len(canonical(p.Nodes)) > maxNodesBytes:
		return fmt.Errorf("nodes: needs 1 to %d, in at most %d bytes", MaxNodes, maxNodesBytes)
	}
	for i, n := range p.Nodes {
		if err := errors.Join(seen.id("name", n.Name), seen.key("key of a node", n.Key)); err != nil {
			return fmt.Errorf("nodes[%d].%w", i, err)
		}
		if _, _, err := net.SplitHostPort(n.PeerAddr); err != nil {
			return fmt.Errorf("nodes[%d].peer_addr: needs host:port", i)
		}
	}
	if err := p.checkPolygons(); err != nil {
		return err
	}
	if p.Quotas != nil {
		return p.Quotas.check()
	}
	return nil
}

// checkGuests checks those who act through a provider.
func (c *Charter) checkGuests() error {
	seen := taken{}
	for i, a := range c.Authorities {
		if err := seen.id("id", a.ID); err != nil {
			return fmt.Errorf("authorities[%d].%w", i, err)
		}
		if c.Provider(a.Provider) == nil {
			return fmt.Errorf("authorities[%d].provider: is not a member", i)
		}
	}
	for i, issuer := range c.Standard.Issuers {
		if err := c.checkIssuer(issuer); err != nil {
			return fmt.Errorf("standard.issuers[%d]: %w", i, err)
		}
	}
	for i, id := range c.Freed {
		if err := seen.id("freed", id); err != nil {
			return err
		}
		if c.Provider(id) != nil {
			return fmt.Errorf("freed[%d]: %s is a member: remove it first, by an amendment of its own", i, id)
		}
	}
	for id := range c.Standard.NotificationHosts {
		if c.Provider(id) == nil {
			return errors.New("standard.notification_hosts: lists a provider that is not a member")
		}
	}
	for id, subject := range c.Standard.Senders {
		if c.Provider(id) == nil || subject == "" || len(subject) > maxText {
			return fmt.Errorf("standard.senders: each needs a provider that is a member, and a subject of 1 to %d bytes", maxText)
		}
	}
	return nil
}

func (c *Charter) checkIssuer(issuer Issuer) error {
	member := c.Provider(issuer.Provider)
	if issuer.Name == "" || (issuer.PublicKeyPEM == "") == (issuer.KeysURL == "") || member == nil {
		return errors.New("needs a name, a provider that is a member, and either public_key_pem or keys_url")
	}
	starts := func(prefix string) bool { return strings.HasPrefix(issuer.KeysURL, prefix) }
	if issuer.KeysURL != "" && !starts("https://") && !starts("http://127.0.0.1:") && !starts("http://localhost:") {
		return errors.New("keys_url: must be https, unless it is a port of 127.0.0.1 or localhost")
	}
	for _, priority := range issuer.Priorities {
		if priority < 0 || priority > member.MaxPriority {
			return fmt.Errorf("priorities: %s may use 0 to %d", member.ID, member.MaxPriority)
		}
	}
	return nil
}

func (c *Charter) checkSize() error {
	size := len(c.JSON())
	for _, p := range c.Providers {
		size -= len(canonical(p.Nodes))
	}
	if size > maxSharedBytes {
		return fmt.Errorf("is over %d bytes without its nodes: simplify the regions", maxSharedBytes)
	}
	return nil
}
