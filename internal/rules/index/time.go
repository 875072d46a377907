package index

// This file gives the providers' clock readings to package pooltime, acts on them, and shows the times to any goroutine.

import (
	"fmt"
	"time"

	"github.com/airpact/airpact/internal/rules/pooltime"
)

// lastTime keeps every sum of times valid.
const lastTime = pooltime.LastTime

func (c *Clock) fields(k *codec) { (*pooltime.Reading)(c).Fields(clockCodec{k}) }

// clockCodec is a codec as package pooltime takes it.
type clockCodec struct{ *codec }

func (k clockCodec) Format() byte    { return k.number() }
func (k clockCodec) Number(v *int64) { number(k.codec, v) }
func (k clockCodec) Flag(v *bool)    { k.flag(v) }

func (k clockCodec) Length(n, limit int) int { return k.length(n, limit) }

func (c *Clock) prepare(_ *state, party string) step {
	if c.Now <= 0 || c.Now > lastTime || c.Elapsed < 0 || c.Elapsed > lastTime {
		return answer(because(Invalid, "the reading is not a time"))
	}
	return func(s *state) *Verdict {
		s.news = news{News: s.clock.Hear(party, (*pooltime.Reading)(c), s.seq, s.cursor)}
		if len(s.news.Turns) > 0 {
			s.news.open, _ = s.all()
		}
		if s.news.Redate != 0 {
			s.redate(s.news.Redate)
		}
		if s.news.Leapt {
			s.redrawAfterLeap()
		}
		s.clock.EndRound()
		s.fence.age(s.seq, s.clock.Run)
		s.tickets.lapse(s.clock.Run)
		s.lapseClaims()
		s.expire()
		s.proceed()
		s.sky.settleSoon()
		return &Verdict{Outcome: Done}
	}
}

// Earliest is a time that has surely come. Unlike pool time it goes on while a majority's clocks are slow.
func (x *Index) Earliest() int64 { return x.state.Load().shownEarliest.Load() }

// Latest is the latest time that two of the pool's clocks allow it to be.
func (x *Index) Latest() int64 { return max(x.Present(), x.state.Load().shownLatest.Load()) }

// SoonestPossible is the present, or an earlier time that an uncontradicted clock reads.
func (x *Index) SoonestPossible() int64 { return x.state.Load().shownSoonest.Load() }

// LatestPossible is the latest time that any uncontradicted clock reads.
func (x *Index) LatestPossible() int64 { return x.state.Load().places.shownLatest.Load() }

// RunTime is the pool's stopwatch, in microseconds. It never leaps or goes back, and stands still while the pool is off.
func (x *Index) RunTime() int64 { return x.state.Load().shownSteady.Load() }

// TimeGap is how far a majority's clocks are ahead of pool time. It is above zero
// while too few clocks agree on a leap, and below zero while pool time stands still.
func (x *Index) TimeGap() time.Duration {
	const most = 100 * 365 * 24 * hour // keeps it within a Duration
	return time.Duration(max(-most, min(x.state.Load().shownGap.Load(), most))) * time.Microsecond
}

// TimeAlarm says what is wrong with pool time, or returns "".
func (x *Index) TimeAlarm() string {
	switch gap, trails := x.TimeGap(), x.Present()-x.Now(); {
	case gap.Microseconds() > pooltime.AlarmingGap:
		return fmt.Sprintf("a majority's clocks are %v ahead of pool time, so old sky is freed late until more providers agree: "+
			"check every provider's clock, and bring back those that are down",
			gap.Round(time.Second))
	case gap.Microseconds() < -pooltime.AlarmingGap:
		return fmt.Sprintf("pool time stands still, because too few clocks have reached it, by %v: check every provider's clock, "+
			"and if they are right, set pool time back with 'airpact charter propose --set-time-back now'", -gap.Round(time.Second))
	case trails > pooltime.AlarmingGap:
		return "pool time trails the present, because some clocks are slow, so old sky is freed late: check every provider's clock"
	case x.state.Load().shownDoubt.Load() > pooltime.AlarmingGap:
		return "some clocks are ahead of pool time, and too few others run to tell which are right: check every provider's clock"
	}
	return ""
}

// Present is pool time, or a later time while that stands still. Nothing is freed by it.
func (x *Index) Present() int64 { return x.state.Load().shownPresent.Load() }

// CustodyBy is the time up to which custody may pass. It is the present, unless fast clocks may have put that ahead.
func (x *Index) CustodyBy() int64 { return x.state.Load().shownCustodyBy.Load() }

// LatestLikely is LatestPossible, less a step ahead that one clock has made alone.
func (x *Index) LatestLikely() int64 { return x.state.Load().places.shownTimes.Load().Latest }

// LatestRead is how late a report may be dated by any one provider's clock.
func (x *Index) LatestRead() int64 { return x.state.Load().places.shownTimes.Load().read }

// setTimeBack carries out an amendment that sets pool time back.
func (s *state) setTimeBack(to time.Time) {
	leaptTo := s.clock.Now
	s.clock.SetBack(to)
	if s.version() >= 5 && !s.before4.Load() {
		s.coverFalsePlans(max(s.clock.Now, s.clock.Wanted), leaptTo)
	}
}
