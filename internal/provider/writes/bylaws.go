package writes

import "context"

// Vet is for each attempt of a write that asks for sky, between the taking of its basis and its checks of the provider's
// bylaws. If those have changed since the request came, Vet makes the local book show that, and refuses a caller whose
// rights have changed. The index sends the attempt back if they change again: see index.Enact.
func (w *Writer) Vet(ctx context.Context, call Call) error {
	o, enacted := call.Origin, w.index.Enacted(w.id)
	if o.IsDuty() || o.Vetted == enacted {
		return nil
	}
	vouch := o.AfterHold // It waits for the book too.
	if vouch == nil {
		vouch = w.logs.FreshBook
	}
	if err := vouch(ctx); err != nil {
		return err
	}
	o.Vetted = enacted
	return nil
}
