package attempts_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/index"
)

// scripted is a log whose every command gets what the function returns.
type scripted func() (any, error)

func (scripted) Undos() int                                                        { return 0 }
func (s scripted) SubmitSince(int, []byte, replica.Class) (replica.Pending, error) { return s, nil }
func (s scripted) Wait(context.Context) (any, error)                               { return s() }
func (scripted) Barrier(context.Context) error                                     { return nil }
func (scripted) Branch(uint64) (uint64, bool)                                      { return 0, true }
func (scripted) Available() error                                                  { return nil }

func proposer(t *testing.T, log scripted) *attempts.Proposer {
	return &attempts.Proposer{Provider: "alpha", Index: providertest.New(t, providertest.Options{}).Node("alpha-1").Index, Log: log, Now: time.Now}
}

func write(build func() error) attempts.Write[attempts.Ruling] {
	return attempts.Write[attempts.Ruling]{
		Origin: attempts.Duty,
		Build:  func(uint64, *attempts.Ruling) (attempts.Try, error) { return attempts.Try{}, build() },
		Judge:  func(r *attempts.Ruling) attempts.Ruling { return *r },
	}
}

func TestARequestIsTurnedAwayOnlyIfNoTryOfItCanTakeEffect(t *testing.T) {
	costly := &attempts.Ruling{Again: true, Outcome: index.Costly, Seq: 1}
	deferred := &attempts.Ruling{Again: true, Outcome: index.Deferred, Seq: 1}
	unpaid := &attempts.Ruling{Again: true, Outcome: index.TooFast}
	type tries = []*attempts.Ruling // nil gets no verdict
	for name, c := range map[string]struct {
		tries      tries
		then, want error
		turnedAway bool
	}{
		"no turn after Costly":         {tries{costly}, admission.ErrOverloaded, admission.ErrOverloaded, true},
		"no share after both":          {tries{costly, unpaid}, attempts.ErrTooFast, attempts.ErrTooFast, true},
		"no time left to pay":          {tries{unpaid}, context.DeadlineExceeded, attempts.ErrTooFast, true},
		"no majority after no toll":    {tries{unpaid}, replica.ErrNoMajority, replica.ErrNoMajority, false},
		"an earlier try left a claim":  {tries{deferred, costly}, admission.ErrOverloaded, admission.ErrOverloaded, false},
		"the latest try may yet apply": {tries{unpaid, costly, nil}, attempts.ErrTooFast, replica.ErrUnknown, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				sent := 0
				p := proposer(t, func() (any, error) {
					sent++
					if c.tries[sent-1] == nil {
						return nil, replica.ErrUnknown
					}
					return c.tries[sent-1], nil
				})
				_, proposed, err := write(func() error {
					if sent == len(c.tries) {
						return c.then
					}
					return nil
				}).Decide(t.Context(), p)
				require.ErrorIs(t, err, c.want)
				require.Equal(t, c.turnedAway, !proposed)
			})
		})
	}
}

func TestAnOperatorHasOnlyAFewCostlySearchesInTheLog(t *testing.T) {
	for work, want := range map[time.Duration]int{15 * time.Microsecond: 100, 640 * time.Microsecond: 10} {
		synctest.Test(t, func(t *testing.T) {
			var inLog atomic.Int64
			p := proposer(t, func() (any, error) {
				inLog.Add(1)
				defer inLog.Add(-1)
				time.Sleep(time.Millisecond)
				return &attempts.Ruling{Work: work}, nil
			})
			send := func() {
				if _, _, err := write(func() error { return nil }).Decide(t.Context(), p); err != nil {
					t.Error(err)
				}
			}
			for range 100 {
				send()
			}
			var all sync.WaitGroup
			for range 100 {
				all.Go(send)
			}
			synctest.Wait()
			require.EqualValues(t, want, inLog.Load())
			all.Wait()
		})
	}
}

func TestAWriteOfUnknownAgeIsNotProposed(t *testing.T) {
	p := proposer(t, func() (any, error) { panic("it was proposed") })
	w := write(func() error { return nil })
	w.Origin = attempts.OriginOf(t.Context())
	_, _, err := w.Decide(t.Context(), p)
	require.ErrorIs(t, err, attempts.ErrNoOrigin)
	require.ErrorIs(t, p.GuardRecord(t.Context(), w.Origin, 0, index.UndoesNothing), attempts.ErrNoOrigin)
}

func TestAnUrgentWriteDoesNotWaitBehindItsOperatorsLargeOutlines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := proposer(t, func() (any, error) { return &attempts.Ruling{}, nil })
		send := func(class replica.Class, rare int64) time.Duration {
			w, began := write(func() error { return nil }), time.Now()
			w.Class, w.Rare = class, func() int64 { return rare }
			if _, _, err := w.Decide(t.Context(), p); err != nil {
				t.Error(err)
			}
			return time.Since(began)
		}
		send(replica.Ordinary, 2*index.RareDebt) // It uses up what had been saved.
		one := send(replica.Ordinary, index.RareDebt)
		var all sync.WaitGroup
		for range 20 {
			all.Go(func() { send(replica.Ordinary, index.RareDebt) })
		}
		synctest.Wait()
		require.Less(t, send(replica.Urgent, 2*index.UsualRare), 2*one)
		all.Wait()
	})
}
