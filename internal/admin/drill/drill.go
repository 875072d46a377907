// Package drill proves a backup and counts what it holds. It needs no node, and touches no book.
package drill

import (
	"errors"
	"fmt"
	"io"

	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/backup"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/feed"
	"github.com/airpact/airpact/internal/provider/secret"
	"github.com/airpact/airpact/internal/provider/webhooks"
)

// Contents are those of a backup that a restore would take.
type Contents struct {
	*backup.Survey
	access.Tally
	Records, Subscriptions, Webhooks int
	SizeBytes                        int64
}

// Prove reads a whole backup. It fails if that is damaged, or is not of the book with this owner and secret.
func Prove(file io.Reader, owner string, key []byte) (*Contents, error) {
	c, own := &Contents{Survey: backup.NewSurvey()}, secret.New(key)
	madeBy, err := book.ReadBackup(file, func(key string, value []byte) error {
		c.Records++
		c.SizeBytes += int64(len(key) + len(value))
		switch {
		case feed.IsSubscription(key):
			c.Subscriptions++
		case webhooks.IsHook(key):
			c.Webhooks++
		}
		if err := c.Count(own, key, value); err != nil {
			return err
		}
		return c.Read(key, value)
	})
	switch {
	case err != nil:
		return nil, err
	case madeBy != owner:
		return nil, fmt.Errorf("%w: it is from %.200q, and this is %q", book.ErrOtherOwner, madeBy, owner)
	case c.OtherSecret:
		return nil, errors.New("the backup was made with another secret than this folder's, so a restore would find none of its flights")
	}
	return c, nil
}
