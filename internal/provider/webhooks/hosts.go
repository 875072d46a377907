package webhooks

// This file keeps the hosts to which a provider lets webhooks go. They are in the book, so no rival sees them.

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"strings"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/outbound"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/fail"
)

const maxHosts, maxHostBytes = 1000, 260

// Hosts returns them.
func (s *Service) Hosts(ctx context.Context, c access.Caller) (client.WebhookHosts, error) {
	if err := cmp.Or(c.MustBeProvider(), s.config.Logs.FreshBook(ctx)); err != nil {
		return client.WebhookHosts{}, err
	}
	return s.localHosts()
}

// SetHosts replaces them.
func (s *Service) SetHosts(ctx context.Context, c access.Caller, hosts []string) (client.WebhookHosts, error) {
	want := client.WebhookHosts{Hosts: hosts}
	if err := cmp.Or(c.MustBeProvider(), checkHosts(hosts)); err != nil {
		return want, err
	}
	_, err := s.config.Logs.WriteRecord(ctx, hostsKey, encode(want), nil)
	return want, err
}

func checkHosts(hosts []string) error {
	if hosts == nil || len(hosts) > maxHosts {
		return fail.Invalid("hosts", "must be a list of %d at most", maxHosts)
	}
	for i, host := range hosts {
		parsed, err := url.Parse("//" + host)
		isHost := err == nil && parsed.Host == host && parsed.Hostname() != ""
		if !isHost || len(host) > maxHostBytes || strings.ContainsAny(host, "*,") {
			return fail.Invalid(fmt.Sprintf("hosts[%d]", i), "must be one name or address, with or without a port, as in hooks.example:443")
		}
	}
	return nil
}

func (s *Service) localHosts() (client.WebhookHosts, error) {
	allowed := client.WebhookHosts{Hosts: []string{}}
	err := s.config.Logs.ReadJSON(hostsKey, &allowed)
	return allowed, err
}

func (s *Service) allowsHost(address string) error {
	switch allowed, err := s.localHosts(); {
	case err != nil:
		return err
	case allowed.Unconfirmed:
		return fail.Forbidden("the provider has recovered from a loss of its records, and has yet to confirm the hosts for webhooks")
	case !outbound.Listed(allowed.Hosts, address):
		return fail.Forbidden("the provider does not allow webhooks to this host; it can, with 'airpact webhooks hosts'")
	}
	return nil
}

// IsHosts reports whether a key of the book is that of the hosts.
func IsHosts(key string) bool { return key == hostsKey }

// Unconfirmed returns a backup's record of the hosts as a restore is to write it. Any of them may have been withdrawn since.
func Unconfirmed(record []byte) ([]byte, error) {
	var allowed client.WebhookHosts
	err := json.Unmarshal(record, &allowed)
	allowed.Unconfirmed = len(allowed.Hosts) > 0
	return encode(allowed), err
}
