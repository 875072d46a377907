package news

import "github.com/airpact/airpact/internal/rules/index"

// Troubles counts the provider's own flights that need attention.
type Troubles struct{ Nonconforming, Contingent, HandoffsOverdue int }

// Troubles counts by the latest news.
func (r *Room) Troubles() (t Troubles) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, s := range r.standing {
		if s.Entry.State == index.Nonconforming {
			t.Nonconforming++
		}
		if s.Entry.State == index.Contingent {
			t.Contingent++
		}
		if s.HandoffOverdue != "" {
			t.HandoffsOverdue++
		}
	}
	return t
}
