package provider

import (
	"context"
	"time"

	"github.com/airpact/airpact/internal/attempts"
)

// Timely refuses a request that has waited over a second since it arrived.
func Timely(_ context.Context, arrived time.Time) error {
	if time.Since(arrived) > time.Second {
		return Explain(attempts.ErrTooLate)
	}
	return nil
}
