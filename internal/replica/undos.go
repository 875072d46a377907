package replica

// Undos counts the times that entries which this replica had applied may have been undone.
// It rises before the replica takes another command.
func (r *Replica) Undos() int {
	r.tiers.mu.Lock()
	defer r.tiers.mu.Unlock()
	return r.tiers.undos
}

// Resets counts the times that the machine has been emptied after it had served, to be rebuilt from the disk. It
// rises first. So a caller that finds it the same before its barrier and after its reading has not read an empty machine.
func (r *Replica) Resets() int { return int(r.resets.Load()) }
