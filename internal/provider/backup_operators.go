package provider

// This file merges two records of an operator, setting by setting.
//
// A change may give only some settings. If it is made in a book that has yet to get a backup's record, the
// others are not its word, and must not hide the backup's. So a record lists the settings that are still open.

import (
	"encoding/json"
	"maps"

	"github.com/airpact/airpact/client"
)

const suspendedSetting = "suspended"

// limitsByName returns each limit under its name in JSON.
func limitsByName(l *client.Limits) map[string]*int {
	return map[string]*int{
		"held_km2_hours": &l.HeldKm2Hours, "volume_km2": &l.VolumeKm2, "flights": &l.Flights, "subscriptions": &l.Subscriptions,
		"stored_mib": &l.StoredMiB, "filed_mib_per_day": &l.FiledMiBPerDay, "streams": &l.Streams, "requests_per_second": &l.RequestsPerSecond,
	}
}

// blankOperator stands for a record that the book lacks.
func blankOperator() operatorRecord {
	open := map[string]uint64{suspendedSetting: 0}
	for name := range limitsByName(new(client.Limits)) {
		open[name] = 0
	}
	return operatorRecord{Open: open}
}

// openAfter returns the settings that are still open after an edit. It gives those whose result does not depend on what they were.
func (o *operatorRecord) openAfter(edit func(client.OperatorSettings) client.OperatorSettings) map[string]uint64 {
	unlike := client.OperatorSettings{Suspended: true}
	for _, limit := range limitsByName(&unlike.Limits) {
		*limit = -1
	}
	open, a, b := maps.Clone(o.Open), edit(client.OperatorSettings{}), edit(unlike)
	if a.Suspended == b.Suspended {
		delete(open, suspendedSetting)
	}
	others := limitsByName(&b.Limits)
	for name, limit := range limitsByName(&a.Limits) {
		if *limit == *others[name] {
			delete(open, name)
		}
	}
	return open
}

// revisionOf returns the Revision of the record that a setting is from, or 0 if it is from none.
func (o *operatorRecord) revisionOf(setting string) uint64 {
	if revision, open := o.Open[setting]; open {
		return revision
	}
	return max(o.Revision, 1)
}

// fillFrom takes each open setting that another record has a later word on, and reports whether there was any.
func (o *operatorRecord) fillFrom(other *operatorRecord) (filled bool) {
	ours, theirs := limitsByName(&o.Limits), limitsByName(&other.Limits)
	for name, revision := range o.Open {
		if other.revisionOf(name) <= revision {
			continue
		}
		if name == suspendedSetting {
			o.Suspended = other.Suspended
		} else if ours[name] != nil {
			*ours[name] = *theirs[name]
		}
		o.Open[name], o.Revision, filled = other.revisionOf(name), max(o.Revision, other.Revision), true
	}
	return filled
}

// recall suspends the operator, on the word of a node's folder.
func (o *operatorRecord) recall(revision uint64) {
	o.Suspended, o.Recalled, o.Revision = true, true, revision
	if _, open := o.Open[suspendedSetting]; open {
		o.Open[suspendedSetting] = max(revision, 1)
	}
}

// mergeOperator returns what a backup's record makes of the one that is held, or nil if that stays. later says whose stamp is.
func mergeOperator(held operatorRecord, record []byte, later bool) ([]byte, error) {
	var backedUp operatorRecord
	if err := json.Unmarshal(record, &backedUp); err != nil {
		return nil, err
	}
	if !later {
		if !held.fillFrom(&backedUp) {
			return nil, nil
		}
		return json.Marshal(held)
	}
	outdated := held.Recalled && backedUp.Revision <= held.Revision // The suspension is later than the backup.
	backedUp.fillFrom(&held)
	open := blankOperator().Open
	for name := range open { // A newer backup may yet come.
		open[name] = backedUp.revisionOf(name)
	}
	if backedUp.Open = open; outdated {
		backedUp.recall(held.Revision)
	}
	return json.Marshal(backedUp)
}
