package replica

// Undos counts the times that entries which this replica had applied may have been undone.
// It rises before the replica takes another command.
func (r *Replica) Undos() int {
	r.tiers.mu.Lock()
	defer r.tiers.mu.Unlock()
	return r.tiers.undos
}
