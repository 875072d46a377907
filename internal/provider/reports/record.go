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
	Keep(tracks.Report)
	Tell(tracks.Report)
	// Hear is given the reports of the provider's own flights that other nodes share.
	Hear(index.ID, index.Report)
}

// recording is how far a report has gone towards its track.
type recording struct {
	// kept has no Home until the report is recorded.
	kept tracks.Report
	// isShared says that the nodes of the flight's provider have been sent it.
	isShared bool
}

// record does nothing the second time. e is the flight if that has admitted the sender, or else nil.
func (r *Report) record(e *index.Entry) {
	d := r.desk
	if r.kept.Home != "" || d.checkReport(r.report) != nil {
		return
	}
	switch {
	case e != nil:
		r.kept = tracks.Report{Home: e.Owner, Flight: e.ID, Report: r.exact()}
	case r.IsGiven(): // The flight may have closed, or have a new pass.
		holder := d.passes.HolderOf(r.id, r.passText)
		r.kept = tracks.Report{Home: holder.Owner, Flight: r.id, Report: r.exact(), Unverified: holder.IsReplaced}
	}
	if r.kept.Home != "" {
		d.tracks.Keep(r.kept)
	}
}

// Finish must follow IsRoutine if the report is refused without Take. It may be called again.
func (r *Report) Finish() {
	if r.kept.Home != "" && !r.isShared {
		r.desk.tracks.Tell(r.kept)
		r.isShared = true
	}
}

// HandOver must come before a call's reports are answered. They have then left this node, and so outlast it. It never waits.
func (d *Desk) HandOver() { d.network.pushWaiting() }
