// Package seals takes back the passes and end secrets that a revoked credential could have read.
//
// They are checked by the index, at any provider (index/seal.go), but a credential must stop even while
// the pool is away. So a revocation leaves an order in the book, which stays until the seal of each live flight of
// the operator names it. The revocation succeeds only then, and a duty does what it could not.
//
// A seal names its operator's latest order, and is otherwise random. So it shows whether it was made
// after a revocation, and none that was taken away is ever made again.
package seals

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/provider/logs"
	"github.com/airpact/airpact/internal/provider/lookup"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/provider/secret"
	"github.com/airpact/airpact/internal/provider/undone"
	"github.com/airpact/airpact/internal/provider/writes"
	"github.com/airpact/airpact/internal/rules/index"
)

const (
	// resealPrefix and an operator's name hold a nonce, while its flights wait for new seals.
	resealPrefix = "v1p"
	// latestOrderPrefix and an operator's name hold that nonce for good, until there is another.
	latestOrderPrefix = "v1r"
	// everyOperator stands for the name of an operator in a restore's order. It sorts before any name.
	everyOperator = "!"
	// resealWait is how long a revocation waits for the pool.
	resealWait = 2 * time.Second
)

// covers reports whether the order under a name is for an operator's flights.
func covers(order, operator string) bool {
	if order == access.EveryLogin {
		return !access.IsBuiltIn(operator)
	}
	return order == everyOperator || order == operator
}

func tagOf(nonce []byte) secret.Order {
	if len(nonce) == 0 {
		return secret.NoOrder
	}
	sum := sha256.Sum256(nonce)
	return secret.Order(max(1, binary.BigEndian.Uint32(sum[:])))
}

func orderReseal(operator string) []book.Put {
	nonce := []byte(rand.Text())
	return []book.Put{{Key: resealPrefix + operator, Value: nonce}, {Key: latestOrderPrefix + operator, Value: nonce}}
}

// Names is the part of a usage.Meter that says whose each flight is.
type Names interface {
	Unnamed(ctx context.Context) ([]index.ID, error)
	Each(visit func(id index.ID, operator string))
}

// Config is what a Keeper works with.
type Config struct {
	// ID is the provider's.
	ID      string
	Secret  *secret.Secret
	Index   *index.Index
	Book    *book.Book
	Logs    *logs.Pair
	Flights *lookup.Finder
	Writes  *writes.Writer
	Undone  *undone.Keeper
	// Names is called only once the provider has started.
	Names func() Names
}

// Keeper implements access.Seals. It is safe for concurrent use.
type Keeper struct {
	id      string
	secret  *secret.Secret
	index   *index.Index
	book    *book.Book
	records records.Store
	logs    *logs.Pair
	flights *lookup.Finder
	writes  *writes.Writer
	undone  *undone.Keeper
	names   func() Names

	resealing backlogs
}

// New returns a provider's Keeper at one node.
func New(c Config) *Keeper {
	c.Book.Pin(resealPrefix, latestOrderPrefix)
	return &Keeper{
		id: c.ID, secret: c.Secret, index: c.Index, book: c.Book, records: records.Store{Book: c.Book},
		logs: c.Logs, flights: c.Flights, writes: c.Writes, undone: c.Undone, names: c.Names,
	}
}

// Order implements access.Seals.
func (k *Keeper) Order(operator string) []book.Put {
	if operator == access.EveryLogin && k.book.PoolVersion() < 5 {
		return []book.Put{{Key: owedOrderKey, Value: []byte(rand.Text())}}
	}
	return orderReseal(operator)
}

// Finish does what orderReseal has asked for. If the pool is away or slow, it says that
// this is still to do. The duty and a repeat then go on with it.
func (k *Keeper) Finish(ctx context.Context, operators ...string) error {
	ctx, cancel := context.WithTimeout(attempts.AsDuty(ctx), resealWait)
	defer cancel()
	for _, operator := range operators {
		if k.finishOrder(ctx, operator) != nil {
			pending := access.PassesPending()
			pending.PassesLeft = k.passesLeft()
			return pending
		}
	}
	return nil
}

// workOff takes an order's steps until it ends. Each step has its own time, so only ctx limits how many there are.
func (k *Keeper) workOff(ctx context.Context, operator string) error {
	_, more, err := k.book.Get(resealPrefix + operator) // A sibling that reaches the pool may have done it.
	for more && err == nil {
		if err = k.logs.PoolReady(); err == nil {
			stepCtx, cancel := context.WithTimeout(ctx, attempts.DutyTimeout)
			more, err = k.reseal(stepCtx, operator)
			cancel()
		}
	}
	return err
}

func (k *Keeper) finishOrder(ctx context.Context, operator string) error {
	err := k.workOff(ctx, operator)
	if err == nil && operator == access.EveryLogin {
		return k.finishOwedOrders(ctx)
	}
	if err != nil || !strings.HasPrefix(operator, access.LostCredential) {
		return err
	}
	flights, err := k.sealedFlights(ctx)
	holder := k.holderOfLost(operator, flights)
	if holder == "" || err != nil {
		return err
	}
	return k.finishOrder(ctx, holder) // The order has passed to it.
}

// Pending returns what follows resealPrefix in each order's key.
func (k *Keeper) Pending() (operators []string, err error) {
	err = k.book.Scan(book.Prefix(resealPrefix), func(key string, _ []byte) bool {
		operators = append(operators, strings.TrimPrefix(key, resealPrefix))
		return true
	})
	return operators, err
}

// Duty returns the duty. It takes the orders in turn, so that one which does not end holds up no other.
func (k *Keeper) Duty() attempts.Step {
	var last string
	review := k.sealReviewer()
	return func(ctx context.Context) (more bool, err error) {
		if err := k.giveOwedOrders(ctx); err != nil {
			return false, err
		}
		operators, err := k.Pending()
		if err != nil {
			return false, err
		} else if len(operators) == 0 {
			return review(ctx)
		}
		last = operators[max(0, slices.IndexFunc(operators, func(name string) bool { return name > last }))]
		_, err = k.reseal(ctx, last)
		return true, err
	}
}

// First returns the seal for a new flight. If it did not name a pending order, that would not end while the operator kept filing.
func (k *Keeper) First(operator string, id index.ID) (uint64, error) {
	nonce, pending, err := k.book.Get(resealPrefix + everyOperator)
	if !pending && err == nil && covers(access.EveryLogin, operator) {
		nonce, pending, err = k.book.Get(resealPrefix + access.EveryLogin)
	}
	if !pending && err == nil {
		nonce, _, err = k.book.Get(latestOrderPrefix + operator)
	}
	if err != nil {
		return 0, fail.Unavailable(fail.TheBook, err)
	}
	return k.secret.Seal(id, tagOf(nonce)), nil
}

// sealedFlights returns, by operator, the flights that have a pass or an end secret. Those whose names the book lacks are under "".
func (k *Keeper) sealedFlights(ctx context.Context) (map[string][]index.ID, error) {
	if _, err := k.names().Unnamed(ctx); err != nil { // It waits for names that are on their way.
		return nil, err
	}
	operators := map[index.ID]string{}
	k.names().Each(func(id index.ID, operator string) {
		if e := k.index.Get(id); e != nil && k.flights.Owns(e) {
			operators[id] = operator
		}
	})
	// A secret withdraws a cancelled flight's hazards. These come second, since a flight may be cancelled meanwhile.
	left := append(k.index.Trails(k.id), records.Live(k.index, func(e *index.Entry) bool { return e.Kind == index.Hazard })...)
	for _, hazard := range slices.DeleteFunc(left, func(e *index.Entry) bool { return e.EndHash == [32]byte{} }) {
		if record, err := k.records.Any(hazard.Flight); err != nil {
			return nil, err
		} else if record != nil {
			operators[hazard.Flight] = record.Operator
		} else if k.ownsSecretOf(hazard.Flight) {
			operators[hazard.Flight] = ""
		}
	}
	flights := map[string][]index.ID{}
	for id, operator := range operators {
		flights[operator] = append(flights[operator], id)
	}
	return flights, nil
}

// ownsSecretOf reports whether a flight of this provider's has closed, and left hazards that its secret withdraws.
func (k *Keeper) ownsSecretOf(id index.ID) bool {
	e := k.index.Get(id)
	return (e == nil || k.flights.Owns(e) && e.State.Closed()) && slices.ContainsFunc(k.index.Remains(id), func(hazard *index.Entry) bool {
		return hazard.EndHash != [32]byte{} && (e != nil || id == index.BrandOf(k.id).On(id) || hazard.Drawing == index.ByIndex && hazard.Owner == k.id)
	})
}

// holderOfLost returns the operator that an order for a lost credential is for, if it has any of these flights, and otherwise "".
func (k *Keeper) holderOfLost(pending string, flights map[string][]index.ID) string {
	id, lost := strings.CutPrefix(pending, access.LostCredential)
	for name := range flights {
		if lost && name != "" && k.secret.IssuedTo(id, name) {
			return name
		}
	}
	return ""
}

// dropOrder deletes an order, and writes any records that take its place. more says that a later one has its key.
func (k *Keeper) dropOrder(ctx context.Context, key string, nonce []byte, instead ...book.Put) (more bool, err error) {
	err = k.book.Do(ctx, book.Txn{Conditions: []book.Condition{book.Equals(key, nonce)}, Puts: instead, Deletes: []string{key}, Urgent: true})
	if errors.Is(err, book.ErrCondition) {
		return true, nil
	}
	return false, err
}
