package sim

// This file judges the answers of Remote ID, after the run.

import (
	"encoding/json"
	"slices"

	"github.com/airpact/airpact/internal/rig/check"
	"github.com/airpact/airpact/internal/rig/sim/traffic"
)

// remoteDoubtM is how near two patches may be and still match or not: a node's margin, and as much again for rounding.
const remoteDoubtM = 100

type remoteAnswer struct {
	Areas []struct {
		ID      string `json:"id"`
		Version string `json:"version"`
	} `json:"service_areas"`
	Subscribers []struct {
		Subscriptions []struct {
			ID string `json:"subscription_id"`
		} `json:"subscriptions"`
	} `json:"subscribers"`
}

func (r *remoteLoad) judge(m *measurement) {
	areas, subscribers := 0, 0
	for i := range r.searches {
		areas += r.judgeList(&r.searches[i].Patch, r.searches[i].remoteCall, r.areas)
	}
	for i := range r.subscriptions {
		for _, c := range r.subscriptions[i].writes {
			areas += r.judgeList(&r.subscriptions[i].Patch, c, r.areas)
		}
	}
	for i := range r.areas {
		for _, c := range r.areas[i].writes {
			subscribers += r.judgeList(&r.areas[i].Patch, c, r.subscriptions)
		}
	}
	m.addCount("remote id: service areas found, and judged", areas)
	m.addCount("remote id: subscriptions to notify, and judged", subscribers)
}

// judgeList checks that an answer about a patch lists just the records that stood there, and returns how many it lists.
func (r *remoteLoad) judgeList(about *traffic.Patch, c remoteCall, among []remotePlace) (count int) {
	if c.answer == nil {
		return 0
	}
	listed := r.listedIn(c.answer)
	count = len(listed)
	for i := range among {
		p := &among[i]
		if !about.Within(remoteDoubtM, &p.Patch) {
			continue
		}
		version, shown := listed[p.number]
		delete(listed, p.number)
		switch may, known := p.versionsDuring(c); {
		case !known:
		case !shown && about.Within(0, &p.Patch) && !slices.Contains(may, ""):
			r.recorder.Notice(check.Visible, "Remote ID's record %x, at one of the versions %q, is not in %.300s", p.number, may, c.answer)
		case version != "" && !slices.Contains(may, version):
			r.recorder.Notice(check.Fresh, "service area %x was shown at version %s, and not one of %q", p.number, version, may)
		}
	}
	for number := range listed {
		r.recorder.Notice(check.Phantom, "Remote ID's record %x was listed at %v, where it never was", number, about.Corners)
	}
	return count
}

// listedIn returns the version of each record in an answer's list, by its place's number. A subscriber is listed with none.
func (r *remoteLoad) listedIn(text []byte) map[int]string {
	var answer remoteAnswer
	if err := json.Unmarshal(text, &answer); err != nil {
		r.recorder.Notice(check.WellFormed, "Remote ID answered %.300s", text)
	}
	listed := map[int]string{}
	add := func(id, version string) {
		number, _ := skimID([]byte(id))
		if _, twice := listed[int(number)]; twice {
			r.recorder.Notice(check.Fresh, "Remote ID listed %s twice, or beside the record that it followed", id)
		}
		listed[int(number)] = version
	}
	for _, area := range answer.Areas {
		add(area.ID, area.Version)
	}
	for _, subscriber := range answer.Subscribers {
		for _, s := range subscriber.Subscriptions {
			add(s.ID, "")
		}
	}
	return listed
}

// versionsDuring returns those that a place may have had during a call, with "" for none. They are unknown once a write has failed.
func (p *remotePlace) versionsDuring(c remoteCall) (may []string, known bool) {
	may = []string{""}
	for _, write := range p.writes {
		switch {
		case write.sent.After(c.done):
		case write.answer == nil:
			return nil, false
		case write.done.Before(c.sent):
			may = append(may[:0], write.version)
		default:
			may = append(may, write.version)
		}
	}
	return may, true
}
