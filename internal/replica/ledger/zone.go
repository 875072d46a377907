package ledger

import (
	"fmt"
	"regexp"
)

var zoneName = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,62}$`)

// CheckZone refuses what cannot name a zone. Capitals are refused so that one zone has one spelling. "" names none.
func CheckZone(zone string) error {
	if zone != ZoneOrNone(zone) {
		return fmt.Errorf("%q cannot name a zone: use up to 63 small letters, digits, dots and dashes, as in use1-az1", zone)
	}
	return nil
}

// ZoneOrNone returns a zone's name, or "" if it is not a proper one.
func ZoneOrNone(zone string) string {
	if zoneName.MatchString(zone) {
		return zone
	}
	return ""
}
