package access

// This file says whom a change of the settings for logins shuts out, and takes back the passes that they could read.

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/fail"
)

// termsOf stands for the settings that say which tokens are taken with a role, and how they are read. A token's first
// role decides, so the read-only roles ahead count too. The keys' address does not: it moves with no change of who may log in.
func termsOf(l client.Logins, role string) string {
	var ahead []string
	place := slices.IndexFunc(l.Roles, func(r client.Role) bool { return r.Name == role })
	for _, r := range l.Roles[:max(place, 0)] {
		if r.ReadOnly {
			ahead = append(ahead, r.Name)
		}
	}
	slices.Sort(ahead)
	return shortHash(fmt.Sprintf("%q %q %q %q %t %q", l.Issuer, l.Audience, l.OperatorClaim, l.RolesClaim, l.IDTokens, ahead))
}

func shortHash(text string) string {
	sum := sha256.Sum256([]byte(text))
	return hex.EncodeToString(sum[:16])
}

// letsWrite reports whether a login with a role may write. The role is "" if it was let in while there were none.
func letsWrite(l client.Logins, role string) bool {
	i := slices.IndexFunc(l.Roles, func(r client.Role) bool { return r.Name == role })
	return len(l.Roles) == 0 || i >= 0 && !l.Roles[i].ReadOnly
}

// narrows reports whether some login that could read passes under was may be unable to under next.
func narrows(was, next client.Logins) bool {
	isEnded := func(r client.Role) bool {
		isKept := letsWrite(next, r.Name) && termsOf(next, r.Name) == termsOf(was, r.Name)
		return letsWrite(was, r.Name) && !isKept
	}
	return was.Issuer != "" && (isEnded(client.Role{}) || slices.ContainsFunc(was.Roles, isEnded))
}

// saveLogins writes the settings. If they shut anyone out, it orders new seals as a revocation does.
// No node knows which operators that user has been, so the order is for all that a login may name.
func (g *Gate) saveLogins(ctx context.Context, next client.Logins) error {
	value, _ := json.Marshal(next) // It holds only strings, numbers and flags.
	_, err := g.logs.WriteRecord(ctx, loginsKey, value, func(txn *book.Txn, _ bool) error {
		var was client.Logins
		record, found, err := g.book.Get(loginsKey)
		if found {
			err = json.Unmarshal(record, &was)
		}
		if err != nil {
			return fail.Unavailable(fail.TheBook, err)
		}
		txn.Conditions = append(txn.Conditions, book.Unchanged(loginsKey, record))
		if narrows(was, next) {
			txn.Puts = append(txn.Puts, g.seals.Order(EveryLogin)...)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return g.seals.Finish(ctx, EveryLogin)
}
