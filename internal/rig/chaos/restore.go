package chaos

import (
	"bytes"
	"context"
	"time"
)

// restorePatience is how long a backup and its restore are tried beside other faults.
const restorePatience = 5 * time.Second

// restoreBook restores a provider's backup, of a moment ago or an earlier round, into its
// running book. That undoes nothing that the book has been told, so no answer may change.
func (c *cluster) restoreBook(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, restorePatience)
	defer cancel()
	n := c.victims(ctx, 1)[0]
	owner, err := n.Client(n.Credentials().Provider)
	if c.must(err); err != nil {
		return
	}
	defer owner.Close()
	c.journal.fault("restore a backup of %s at %s", n.Provider, n.Name)
	if c.random.IntN(2) == 0 || c.backups[n.Provider] == nil {
		var backup bytes.Buffer
		if err = owner.Backup(ctx, &backup); err == nil {
			c.backups[n.Provider] = backup.Bytes()
			pause(ctx, time.Second)
		}
	}
	if err == nil {
		_, err = owner.Restore(ctx, bytes.NewReader(c.backups[n.Provider]))
	}
	if err != nil && answered(err) {
		c.journal.fail("valid request rejected", "a backup or its restore at %s: %v", n.Name, err)
	} else if err != nil {
		c.journal.say("  it may not have been made: %v", err)
	}
}
