package access

// This file holds the grants of logins that were stored under pool version 4. They name only the issuer.

func (grant Grant) inVersion4() Grant {
	grant.User, grant.Role, grant.Terms = "", "", ""
	return grant
}

// checkLoginOfVersion4 ends all such grants at the gate. Version 4 kept no record of whom it shut out, so any may be such a user's.
func (g *Gate) checkLoginOfVersion4() error {
	if g.book.PoolVersion() >= 5 {
		return badLogin("it was used before pool version 5, which noted no role, so put this again")
	}
	return nil
}
