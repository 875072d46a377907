package access

// This file holds the grants of logins that were stored under pool version 4. They name only the issuer.

import "github.com/airpact/airpact/internal/provider/fail"

// narrowedKey is present once a change of the settings for logins has shut someone out, under pool version 5 or later.
const narrowedKey = "v1l"

func (grant Grant) inVersion4() Grant {
	grant.User, grant.Role, grant.Terms = "", "", ""
	return grant
}

// checkLoginOfVersion4 ends all such grants once anyone has been shut out, since any of them may be that user's.
func (g *Gate) checkLoginOfVersion4() error {
	if _, narrowed, err := g.book.Get(narrowedKey); err != nil {
		return fail.Unavailable(fail.TheBook, err)
	} else if narrowed {
		return errLoginEnded
	}
	return nil
}
