package timeline

import "github.com/airpact/airpact/internal/provider/book"

// Held returns the records of the steps that the book may have yet to get, for a backup.
func (k *Keeper) Held() (puts []book.Put) {
	k.dueSteps() // It marks those that are certified.
	for _, h := range k.steps.matching(func(h *heldStep) bool { return h.flag == nil || h.sure.Load() }) {
		step := h.record()
		if h.flag != nil && k.records.HasStep(step) { // It was found again, and the book has the first date.
			continue
		}
		step.Unsure = !h.sure.Load()
		puts = append(puts, step.Put())
	}
	return puts
}
