package node

import (
	"context"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/airpact/airpact/internal/provider/shipping"
)

// shipBackups starts to ship the book, if node.json names a store.
func (n *node) shipBackups(metrics prometheus.Registerer) error {
	if n.config.Backup == nil {
		return nil
	}
	bucket, recipients, err := n.config.Backup.Open()
	if err != nil {
		return fmt.Errorf("%s: backup: %w", ConfigFile, err)
	}
	gate := n.provider.Access
	shipper := shipping.New(shipping.Config{
		Store:      shipping.NewStore(bucket, n.charters.First.Pool, n.config.Provider, n.config.Secret),
		Recipients: recipients, Node: n.config.Name, Keeper: n.provider.Backups, Retention: gate.Retention, Logger: n.log,
		Ready: func() bool { return n.book.Available() == nil && gate.MayShip() },
	})
	// The node waits only a moment for the shipper to stop, since a folder on a dead file server can hang for good.
	ctx, stop := context.WithCancel(context.Background())
	go shipper.Run(ctx)
	n.closers = append(n.closers, func() {
		defer stop()
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		shipper.Finish(ctx)
	})
	return metrics.Register(shipper)
}
