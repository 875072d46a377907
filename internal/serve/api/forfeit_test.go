package api

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/charter"
)

func TestWhichRemovalsThePoolMustFirstBeAbleToCertify(t *testing.T) {
	of := func(ids string) *charter.Charter {
		c := &charter.Charter{}
		for _, id := range ids {
			c.Providers = append(c.Providers, charter.Provider{ID: string(id)})
		}
		return c
	}
	for name, c := range map[string]struct {
		certifiers, present, next string
		needs                     bool
	}{
		"one of three":                       {"abc", "abc", "ab", true},
		"one of three, for a newcomer":       {"abc", "abc", "abd", true},
		"one of four":                        {"abcd", "abcd", "abc", false},
		"one of five":                        {"abcde", "abcde", "abcd", false},
		"two of five":                        {"abcde", "abcde", "abc", true},
		"a second of five, on three votes":   {"abcde", "abcd", "abc", true},
		"a newcomer that has no seat":        {"abc", "abcd", "abc", false},
		"an amendment that removes nobody":   {"abc", "abc", "abc", false},
		"one that follows a removal at once": {"abc", "ab", "ab", false},
	} {
		require.Equal(t, c.needs, needsLeavers(strings.Split(c.certifiers, ""), of(c.present), of(c.next)), name)
	}
}
