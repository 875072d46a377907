// This file lets a provider put a street map from its own tile server under the airspace.

package console

import (
	"errors"
	"regexp"
	"strings"
)

// Streets names a server of map tiles. With none, the page loads nothing from elsewhere.
type Streets struct {
	// URL has {z}, {x} and {y} in place of a tile's zoom, column and row.
	URL string `json:"url"`
	// Credit is the text that the map's licence asks to be shown.
	Credit string `json:"credit,omitempty"`
}

// tileURL admits only an origin that can stand in a content security policy, and captures it.
var tileURL = regexp.MustCompile(`^(https?://[A-Za-z0-9.-]+(?::[0-9]+)?)/(?:[^{}\s]|\{[zxy]\})*$`)

// policy lets the page run its own files, call its own node and show these tiles, and nothing else.
func (s *Streets) policy() (string, error) {
	images := "'self'"
	if s != nil {
		match := tileURL.FindStringSubmatch(s.URL)
		if match == nil || !strings.Contains(s.URL, "{z}") || !strings.Contains(s.URL, "{x}") || !strings.Contains(s.URL, "{y}") {
			return "", errors.New("street_map.url must be like https://tiles.example.org/{z}/{x}/{y}.png")
		}
		images += " data: " + match[1] // Leaflet abandons a tile by giving it an empty image.
	}
	return "default-src 'none'; script-src 'self'; style-src 'self'; img-src " + images + "; connect-src 'self'; " +
		"base-uri 'none'; form-action 'none'; frame-ancestors 'none'", nil
}
