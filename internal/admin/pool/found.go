package pool

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/charter"
)

// foundingWait is many times as long as nodes take to restart and elect a leader.
const foundingWait = 30 * time.Second

// FoundBook founds the provider's book again, empty, and waits until it can take a restore. Every
// node must be running and hold none of the old book, so that no copy is given up.
func (m *Member) FoundBook(ctx context.Context) error {
	c, err := m.Client()
	if err != nil {
		return err
	}
	defer c.Close()
	err = m.checkNodes(ctx, c, func(s *client.Status) error {
		switch {
		case s.Book.Commit > 0:
			return errors.New("it holds a copy of the book. If that copy must be given up, stop the node and empty its data folder")
		case !s.Index.Ready:
			return fmt.Errorf("its index waits for %s", s.Index.Waiting)
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("%w: %w", errNotSent, err)
	}
	_, err = m.update(ctx, func(_ *charter.Charter, u *charter.Update) error {
		u.FoundBook = true
		return nil
	})
	if err != nil {
		return err
	}
	for deadline := time.Now().Add(foundingWait); ; time.Sleep(50 * time.Millisecond) {
		err := m.checkNodes(ctx, c, func(s *client.Status) error {
			if !s.Ready {
				return fmt.Errorf("the new book waits for %s", s.Book.Waiting)
			}
			return nil
		})
		if err == nil || ctx.Err() != nil || time.Now().After(deadline) {
			return err
		}
	}
}

func (m *Member) checkNodes(ctx context.Context, c *client.Client, check func(*client.Status) error) error {
	for i, n := range m.Nodes {
		status, err := c.At(i).Status(ctx)
		if err == nil {
			err = check(status)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", n.Name, err)
		}
	}
	return nil
}

// isLostWithBook reports whether one of the provider's nodes gives no answer, while none that answers holds the book.
//
// Such a node cannot be retired, since no sibling can tell whether the book could spare it. Nor can the book be founded
// again without it. So it is given a new folder under its old name. That gives up no copy: its old data/ would still fit.
func (m *Member) isLostWithBook(ctx context.Context, name string) (lost bool) {
	c, err := client.New(client.Config{URLs: m.URLs(), TLS: m.TLS(), NoRetry: true})
	if err != nil {
		return false
	}
	defer c.Close()
	for i, n := range m.Nodes {
		switch status, err := c.At(i).Status(ctx); {
		case err != nil:
			lost = lost || n.Name == name
		case n.Name == name, status.Book.Commit > 0:
			return false
		}
	}
	return lost
}
