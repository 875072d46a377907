package usage

import (
	"context"
	"errors"

	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/provider/feed"
)

// This file keeps an operator within its limit on subscriptions.

// SubscriptionWriter returns logs.Pair.WriteRecord for a caller's subscriptions, whose keys start with prefix.
// The book itself counts them, so puts that are under way together cannot pass the caller's limit.
func (m *Meter) SubscriptionWriter(c access.Caller, prefix string) feed.Writer {
	limit := c.Limits.Subscriptions
	full := func() (bool, error) {
		held, err := m.book.Count(prefix)
		return held >= limit, err
	}
	return func(ctx context.Context, key string, value []byte, amend func(*book.Txn) error) (bool, error) {
		return m.logs.WriteRecord(ctx, key, value, func(txn *book.Txn, adds bool) error {
			if err := amend(txn); err != nil || !adds || limit == 0 {
				return fail.Explain(err)
			}
			txn.Conditions = append(txn.Conditions, book.Fewer(prefix, uint32(limit)))
			if seems, _ := full(); !seems { // The condition decides.
				return nil
			} else if err := m.logs.FreshBook(ctx); err != nil {
				return err
			}
			is, err := full()
			_, exists, getErr := m.book.Get(key)
			if err := errors.Join(err, getErr); err != nil {
				return fail.Unavailable(fail.TheBook, err)
			} else if is && !exists {
				return OverLimit("subscriptions", limit)
			}
			return nil
		})
	}
}
