package pool

// This file downloads a backup from the provider's running nodes.

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/access"
)

// statusPatience is how long a node has to say how far its book has come.
const statusPatience = 3 * time.Second

// Backup writes a backup of the provider's book to w. With acceptLoss it needs neither the pool nor every node, even if the book has stopped.
func (m *Member) Backup(ctx context.Context, acceptLoss bool, w io.Writer) error {
	c, err := m.Client()
	if err != nil {
		return err
	}
	defer c.Close()
	if !acceptLoss {
		err := c.Backup(ctx, w)
		if client.StatusOf(err) == http.StatusServiceUnavailable {
			return fmt.Errorf("%w\nIf the pool or the book cannot be brought back, --accept-loss takes what the running nodes have", err)
		}
		return err
	}
	pool, keys := m.provingKeys()
	return m.furthestNode(ctx, c).BackupOfStoppedBook(ctx, access.NewKeyProof(pool, m.ID, time.Now(), keys...), w)
}

// furthestNode returns a client of the node whose copy of the book has the most. It returns c if no node answers.
func (m *Member) furthestNode(ctx context.Context, c *client.Client) *client.Client {
	best, furthest := c, client.LogStatus{}
	for i := range m.Nodes {
		asking, cancel := context.WithTimeout(ctx, statusPatience)
		status, err := c.At(i).Status(asking)
		cancel()
		if err == nil && isFurther(status.Book, furthest) {
			best, furthest = c.At(i), status.Book
		}
	}
	return best
}

func isFurther(a, b client.LogStatus) bool {
	if a.Applied != b.Applied {
		return a.Applied > b.Applied
	}
	return a.Ready && !b.Ready
}
