package index

// This file tells the repeats of requests that v0.4.0 granted. Its entries have neither ActivatedWith nor GivenBack.

// formerlyActivatedAsFiled reports whether an earlier release activated e, which has had only one token before its present one.
func (e *Entry) formerlyActivatedAsFiled() bool {
	return e.State == Activated && e.Version == 2 && e.ActivatedWith == Token{}
}

// formerlyGivenBack reports whether an earlier release granted c, which e repeats, and its drone holds other times than that by now.
func (c *Commit) formerlyGivenBack(e *Entry) bool {
	reported := e.Seen != nil || len(e.Places) > 0
	if e.Source != FromFlight || e.PlannedOn != 0 || !reported || int(e.Alternative) > len(c.Alternatives) {
		return false
	}
	asked := c.Offered(int(e.Alternative)).Plan
	for i := 0; i < asked.Len() && asked.Len() == e.Plan.Len(); i++ {
		start, end := asked.Times(i)
		if from, until := e.Plan.Times(i); from != start+e.Delay || until != end+e.Delay {
			return true
		}
	}
	return false
}
