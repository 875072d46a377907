package check

// Recall adds the writes of an earlier history of the same pool, from SaveWrites, which has been judged.
// It leaves out the refusals, which changed nothing, and whose obstacles were not saved.
func (r *Recorder) Recall(earlier *History) {
	r.update(func(d *records) {
		for _, c := range earlier.data.Calls {
			if c.Obstacles == nil {
				d.Calls = append(d.Calls, c)
			}
		}
	})
}
