// Package pooltime makes the pool's times, which are microseconds, from the providers' clock readings, as they come
// in the log. It does no I/O and reads no clock. Each time has one job:
//
//   - Run time counts lifetimes. It never leaps or goes back, and stands still while the pool is off.
//   - Pool time frees sky. That cannot be taken back, so it trails when in doubt.
//   - The present is the best guess. It drives states, may go back, and frees nothing. harmless.go says where it will not do.
//   - The soonest and the latest possible time lie on either side of it. Whatever protects sky covers both.
//     Nothing is refused as past before the soonest, and no credential outlives the latest.
//
// readings.go says how they move. Only an amendment sets pool time back: see charter.Charter.TimeSetBackTo.
//
// A reading's age is counted in rounds, since the log has no other measure that a wrong
// clock cannot bend. A round is over once a majority has sent any reading at all.
package pooltime

import (
	"time"

	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/rules/charter"
)

const (
	second = int64(time.Second / time.Microsecond)
	hour   = 3600 * second

	// Lead is how far a right clock may be ahead of pool time, which trails by up to one reading and one round.
	Lead = 2 * second
	// mostDoubt is the furthest past the present that other clocks can make anything last.
	mostDoubt = 24 * hour
	// LastTime is in the year 6536, and keeps every sum of times valid.
	LastTime = 1 << 57
	// LeastRound is below the real length of a round, with a reading from each
	// provider every 250 ms.
	LeastRound = second / 10
	// LongestStep is the most that run time gains from one reading, and so from a stall or a leap.
	LongestStep = 2 * second
	// AlarmingGap is how far pool time may be from a majority's clocks with no alarm.
	AlarmingGap = 3 * second
)

// Reading is a provider's reading of the time.
type Reading struct {
	Now int64
	// Elapsed is the time on a stopwatch that setting the clock does not move.
	// Stopwatch names it, since a restart or another node has a new one.
	Stopwatch uint64
	Elapsed   int64
	// Heard is EarliestPossible as the sender's copy showed it when it read its stopwatch.
	Heard int64
	// Synced says that a time daemon has set the clock, and keeps it within Lead. Version 4 drops it.
	Synced bool
}

// Times are what the readings have made so far. From format 4, Now <= Earliest <= Soonest <= Middle.
type Times struct {
	// Now is pool time: the earliest time, as far as a majority's clocks have reached it. It is zero until a majority has sent a reading.
	Now int64
	// Earliest is a time that has surely come: two stopwatches have measured it, or a quorum of clocks has read it.
	Earliest int64
	// Run is run time. It gains what Earliest gains, up to LongestStep, and at least LeastRound in each round.
	Run, RunAtRound int64
	// lent is what rounds have lately added to Run. Gains of Earliest repay it, or run time would be a quarter fast.
	lent int64
	// Wanted is the latest time that a majority's recent readings had reached, or zero.
	Wanted int64
	// Middle is that of the recent readings, less their steps, unless that is before Earliest. It goes back only by over Lead.
	Middle int64
	// Soonest is the slowest recent clock, as far as that lies between Earliest and Middle.
	Soonest int64
	// ByTwo is the latest time that two clocks read and no majority's contradict, or zero.
	ByTwo int64
	// ByOne is the same for a time that one clock reads. It is no earlier than the true time, unless a majority are slow.
	ByOne int64
}

// Clock is the pool's. Only one goroutine may use it at a time, and only its own methods change its Times.
type Clock struct {
	Times
	dating dating
	clock3
	// watches has everyone who is or was a member.
	watches map[string]*watch

	members *charter.Charter
	// format is that of the log's commands, and 4 for any later one. Earlier releases had other rules.
	format byte
	// seq and cursor are the present reading's place in the log, and the last change before it.
	seq, cursor uint64
	// news is what the present reading has brought.
	news News
	// heard is the last reading's News.Heard. It and revision are no part of the state.
	heard    int64
	revision uint64
}

// Revision changes whenever any time may have.
func (t *Clock) Revision() uint64 { return t.revision }

// Heard is that of the last reading's News. It is zero from a snapshot until the next reading.
func (t *Clock) Heard() int64 { return t.heard }

// News is what a reading means for those who keep dates.
type News struct {
	// Redate is the new latest possible time, if that has gone back. Otherwise it is zero.
	Redate int64
	// Leapt says that a time by which hazards are dated has leapt, either way.
	Leapt bool
	// Heard is the latest EarliestPossible that a majority had heard before they sent their last readings.
	Heard       int64
	Turns       []Turn
	Settlements []Settlement
}

// SetMembers says whose readings count, and under which pool version.
func (t *Clock) SetMembers(members *charter.Charter) {
	t.members = members
	t.revision++
	for i := range members.Providers {
		t.watchOf(members.Providers[i].ID)
	}
}

func (t *Clock) watchOf(party string) *watch {
	if t.watches == nil {
		t.watches = map[string]*watch{}
	}
	if t.watches[party] == nil {
		t.watches[party] = new(watch)
	}
	return t.watches[party]
}

// SetFormat says which release's rules are in force, by the format of its commands.
func (t *Clock) SetFormat(format byte) {
	t.format = min(format, 4)
	t.revision++
}

// Version is the pool version in force.
func (t *Clock) Version() versions.Pool { return t.members.InForce() }

// Clone returns a copy that later readings leave alone.
func (t *Clock) Clone() Clock {
	c := *t
	c.watches = make(map[string]*watch, len(t.watches))
	for party, w := range t.watches {
		c.watches[party] = new(*w)
	}
	return c
}

// Hear takes in a member's reading, which is command number seq and comes after the change cursor.
// Act on its news, and then call EndRound.
func (t *Clock) Hear(party string, c *Reading, seq, cursor uint64) News {
	t.seq, t.cursor = seq, cursor
	if was := t.Times; t.format < 4 {
		t.hearBefore4(party, c)
	} else {
		t.hear(party, c)
		t.date(party, &was)
		t.noteLeap(&was)
	}
	news := t.news
	t.news, t.heard = News{}, news.Heard
	t.revision++
	return news
}

// noteLeap tells of a time that has leapt or gone back. A new pool's first time is no leap.
func (t *Clock) noteLeap(was *Times) {
	if was.Now == 0 {
		return
	}
	if t.LatestPossible() < max(was.Middle, was.ByOne)-Lead {
		t.news.Redate = t.LatestPossible()
	}
	leapt := t.Now > was.Now+AlarmingGap || t.presentLeaptFrom(was)
	t.news.Leapt = leapt || t.leaptPastUnsetClocks(was) || t.outranHazards(was)
}

// watch is what the log has shown of one provider's clock.
type watch struct {
	// last is its latest reading, and heard says that it came in the present round.
	last  Reading
	heard bool
	// roundsLeft is for how long last stays recent. At zero it counts for nothing.
	roundsLeft int
	// seq is last's place in the log. brokeAt is that of the last reading which followed a restart, a pause or a jump.
	seq, brokeAt uint64
	// counted is an earliest time that the provider had heard, plus what its stopwatch has measured since.
	// So it is no later than the true time of last, whatever the provider's clock says.
	counted int64
	// stepped is how far its clock has been set ahead under a running stopwatch. It is zero while the clock agrees with the present.
	stepped int64
	// borneOut says that a quorum of clocks has agreed with this one since its stopwatch started, or two clocks that are borne out.
	// Until then the clock may have started slow, so a step ahead may be its correction, and does not count as stepped.
	borneOut bool
	// syncedAt is the run time of its last reading that was Synced. It is zero if there is none within DaemonPatience.
	syncedAt int64
	// turnedIn is the last minute whose turn of history it has used by returning: see noteReturn.
	turnedIn int64
	// jumped is 280435f's, and paced v0.4.0's: see hear3 and hearFormer.
	jumped bool
	paced  int64
}

func (t *Clock) presentLeaptFrom(was *Times) bool {
	return t.Middle > was.Middle+AlarmingGap || t.Middle < was.Middle
}

// LatestPossible is the latest time that any uncontradicted clock reads, and never before the present.
func (t *Clock) LatestPossible() int64 { return max(t.Present(), t.ByOne) }

// SoonestPossible is the present, unless a clock reads an earlier time that stopwatches and a quorum have yet to pass.
func (t *Clock) SoonestPossible() int64 {
	if t.Soonest < t.Present()-Lead && t.format >= 4 {
		return t.Soonest
	}
	return t.Present()
}

// SurelyCome is the time by which a volume has begun. Pool time will not do, since it can trail by a whole outage.
func (t *Clock) SurelyCome() int64 {
	if t.Version() < 5 {
		return t.Now
	}
	return max(t.Now, t.Soonest)
}

// EarliestPossible is what a reading says that its node has heard.
func (t *Clock) EarliestPossible() int64 {
	if t.format < 4 {
		return t.Present()
	}
	return t.Earliest
}

// EndRound ends the present round, if a majority has been heard in it.
func (t *Clock) EndRound() {
	t.revision++
	members, heard := t.members, 0
	for i := range members.Providers {
		if t.watches[members.Providers[i].ID].heard {
			heard++
		}
	}
	if heard < members.Majority() {
		return
	}
	short := max(0, t.RunAtRound+LeastRound-t.Run)
	if t.Run += short; t.format >= 4 {
		t.lent = min(t.lent+short, LongestStep/2)
	}
	t.RunAtRound = t.Run
	for _, w := range t.watches {
		w.heard, w.roundsLeft = false, max(0, w.roundsLeft-1)
	}
}

// SetBack makes pool time no later than to, and forgets what the stopwatches have counted. The next reading moves the present.
func (t *Clock) SetBack(to time.Time) {
	t.revision++
	t.Now = min(t.Now, max(1, to.UnixMicro()))
	if t.format < 4 {
		t.setTimeBack3()
		return
	}
	t.Earliest, t.Soonest, t.dating.waiting = t.Now, t.Now, unheard{}
	for _, w := range t.watches {
		w.counted = 0
	}
	if t.Version() >= 5 {
		t.dating.setBack(t.Now)
	}
}

// Latest is the present, or up to a day later while the pool's clocks allow that.
func (t *Clock) Latest() int64 {
	if present := t.Present(); t.ByTwo <= present+Lead {
		return present
	}
	return min(t.ByTwo, t.Present()+mostDoubt)
}

// Present is the best guess at the true time.
func (t *Clock) Present() int64 { return max(t.Now, t.Middle) }

// LatestFor is the latest that it may be now, by the pool's clocks or by party's own.
// A provider that doubts the pool's time may keep a hazard for longer, by up to a day.
func (t *Clock) LatestFor(party string) int64 {
	if t.format < 2 {
		return t.Now
	}
	return max(t.Latest(), min(t.watches[party].last.Now, t.Present()+mostDoubt))
}

// LatestRead is the latest time that any running clock reads, even one that a majority contradicts. Most clocks may have
// stood still in an outage, and a drone whose reports were refused would have no sky. Before version 5 it is zero.
func (t *Clock) LatestRead() int64 {
	if t.Version() < 5 {
		return 0
	}
	var latest int64
	for _, w := range t.watches {
		if w.roundsLeft > 0 {
			latest = max(latest, w.last.Now)
		}
	}
	return min(latest, t.Present()+mostDoubt)
}

// LatestForAny is the latest that LatestFor gives for a member.
func (t *Clock) LatestForAny() (latest int64) {
	for i := range t.members.Providers {
		latest = max(latest, t.LatestFor(t.members.Providers[i].ID))
	}
	return latest
}
