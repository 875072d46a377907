package sim

// This file shares the peak's load among many operators, each with its own credential and default limits.

import (
	"context"
	"fmt"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rig/sim/sender"
	"github.com/airpact/airpact/internal/rig/sim/traffic"
)

// account is one credential's clients. Writes and queries have their own connections, so neither queues behind the other.
type account struct {
	writes, queries, events *client.Client
	sendWrites, sendQueries *sender.Sender
	bursts                  bool
}

// openAccounts gives each provider that this part sends to its operators. They share its connections.
func (l *Load) openAccounts(ctx context.Context) error {
	c := l.config
	if c.Bare || !c.Issued {
		return nil
	}
	requests := (c.WritesPerS + c.QueriesPerS) / (peakSize.writesPerS + peakSize.queriesPerS)
	peaks := max(c.volumes()/peakSize.volumes, requests, float64(c.Subscriptions)/peakSize.subscriptions)
	for _, p := range l.served {
		o := l.operators[p]
		o.sizes = traffic.NewOperators(peaks * l.country.Share(p))
		o.accounts = make([]account, len(o.sizes))
		err := inParallel(ctx, len(o.accounts), func(ctx context.Context, i int) error {
			name := fmt.Sprintf("%s-%d", benchOperator, i+1)
			token, err := l.issueCredential(ctx, o.PoolProvider, name)
			if err == nil {
				o.accounts[i], err = o.open(name, token)
			}
			return err
		})
		if err != nil {
			return fmt.Errorf("issue a credential at %s: %w", o.ID, err)
		}
	}
	return nil
}

// account returns the operator, at a provider, of the nth thing of a kind.
func (l *Load) account(provider int, kind string, n int) *account {
	o := l.operators[provider]
	return &o.accounts[o.sizes.Pick(traffic.Rand(l.config.Seed, kind, n))]
}
