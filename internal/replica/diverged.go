package replica

import "github.com/airpact/airpact/internal/replica/core"

const waitingForOneProgram = "the program that its peers run, since its state differs from theirs; its data is kept"

// awaitOneProgram comes between a run that ended with an alarm and the next. It returns false if the replica closes first.
//
// A node whose state differs from a majority's sets its data aside and takes theirs. But if the cause
// is its program, it would differ again, and each time answer wrongly until the next checkpoint.
func (r *Replica) awaitOneProgram(ended Alarm) bool {
	for ended.Kind == core.AlarmDiverged && r.cfg.OneProgram != nil && !r.cfg.OneProgram() {
		r.trouble.Store(&Alarm{Kind: core.AlarmDiverged, Message: waitingForOneProgram})
		if !r.pause(reopenEvery) {
			return false
		}
	}
	return true
}
