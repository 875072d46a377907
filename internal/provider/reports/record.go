package reports

// This file gives each report to its flight's track.
//
// A report that is shed, or refused because its flight has closed, still says where the drone was. So a report is recorded
// as soon as its sender and its position have been checked, before anything can decide its answer.

import (
	"github.com/airpact/airpact/internal/provider/tracks"
	"github.com/airpact/airpact/internal/rules/index"
)

// Tracks keeps reports for the providers of their flights. None of its methods waits.
type Tracks interface {
	// Keep is given each report that this node takes, and Tell those of them that the Desk does not share.
	Keep(tracks.Report) *tracks.Batch
	Tell(tracks.Report)
	// SendTold sends at once what Tell was given.
	SendTold()
	// Hear is given the reports of the provider's own flights that other nodes share.
	Hear(index.ID, index.Report)
}

// recording is how far a report has gone towards its track.
type recording struct {
	// kept has no Home until the report is recorded.
	kept tracks.Report
	// batch takes it to this node's disk.
	batch *tracks.Batch
	// isShared says that the nodes of the flight's provider are being sent it, and isTold that this is by Tell.
	isShared, isTold bool
}

// record does nothing the second time. e is the flight if that has admitted the sender, or else nil.
func (r *Report) record(e *index.Entry) {
	d := r.desk
	if r.kept.Home != "" || d.checkReport(r.report) != nil {
		return
	}
	if e == nil && !r.IsGiven() { // The index may have forgotten a cancelled flight, and the archive needs a barrier.
		e = d.flights.LocalTrail(r.caller, r.flight)
	}
	switch {
	case e != nil:
		r.kept = tracks.Report{Home: e.Owner, Flight: e.ID, Report: r.exact()}
	case r.IsGiven(): // The flight may have closed, or have a new pass.
		holder := d.passes.HolderOf(r.id, r.passText)
		r.kept = tracks.Report{Home: holder.Owner, Flight: r.id, Report: r.exact(), Unverified: holder.IsReplaced}
	}
	if r.kept.Home != "" {
		r.batch = d.tracks.Keep(r.kept)
	}
}

// Finish tells the track of a report that has not been shared. Take and HandOver call it, and it may be called again.
func (r *Report) Finish() {
	if r.kept.Home != "" && !r.isShared {
		r.desk.tracks.Tell(r.kept)
		r.isShared, r.isTold = true, true
	}
}

// BeginWrite may follow IsRoutine. The report is then written while it is judged, so that HandOver seldom waits.
func (r *Report) BeginWrite() { r.batch.Begin() }

// HandOver must come before any answer to a call's reports. They are then in this node's files or sent to its siblings, and so outlast its crash.
// They have also been sent on, and so outlast its disk. It waits only for those files, briefly, and calls beforeWait first.
func (d *Desk) HandOver(beforeWait func(), reports ...*Report) {
	var isShared, isTold, isPending bool
	for _, r := range reports {
		r.Finish()
		isShared, isTold = isShared || r.isShared && !r.isTold, isTold || r.isTold
		isPending = r.batch.Begin() || isPending
	}
	if isTold {
		d.tracks.SendTold()
	}
	if isShared {
		d.network.pushWaiting()
	}
	if isPending {
		beforeWait()
	}
	for _, r := range reports {
		r.batch.Wait()
	}
}
