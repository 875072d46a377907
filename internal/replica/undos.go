package replica

// Undos counts the times that entries which this replica had applied may have been undone.
// It rises before the machine's state is replaced.
func (r *Replica) Undos() int {
	_, undos := r.tiers.watch()
	return undos
}
