package seals

import (
	"context"

	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/book"
)

// This file replaces every seal when the book is restored.

// Prefixes start the keys of this package's records. They mean nothing in another book, since a restore replaces every seal.
var Prefixes = []string{resealPrefix, latestOrderPrefix, owedOrderKey, watchedSealsPrefix}

// OrderAll returns the records that order a new seal for every flight.
func (*Keeper) OrderAll() []book.Put { return orderReseal(everyOperator) }

// FinishAll carries out that order, if the book has one. Only ctx limits how long that takes.
func (k *Keeper) FinishAll(ctx context.Context) error {
	return k.workOff(attempts.AsDuty(ctx), everyOperator)
}
