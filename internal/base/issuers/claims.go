package issuers

// This file refuses claims that decoding would turn into something which their issuer did not say.

import (
	"fmt"
	"math"
	"strings"
	"unicode/utf8"

	"github.com/golang-jwt/jwt/v5"
)

// maxDate is in seconds. A date of 1e19 overflows, and would be read as long past.
const maxDate = 1 << 53

func checkDates(claims jwt.MapClaims) error {
	for _, name := range []string{"nbf", "exp"} {
		if seconds, _ := claims[name].(float64); math.Abs(seconds) > maxDate {
			return fmt.Errorf("its %s is out of range", name)
		}
	}
	return nil
}

// IsName reports whether a claim can tell one bearer from another. Decoding puts U+FFFD in the place
// of each lone surrogate or byte that is not UTF-8, so a text with that character may stand for many.
func IsName(claim string) bool { return claim != "" && !strings.ContainsRune(claim, utf8.RuneError) }
