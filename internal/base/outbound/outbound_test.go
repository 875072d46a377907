package outbound

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestOnlyTheHostThatAURLLeadsToCounts(t *testing.T) {
	hosts := []string{"any.test", "one.test:443", "[::1]:8080"}
	for address, listed := range map[string]bool{
		"https://ANY.test:8443/": true, "https://one.test/": true, "https://one.test:443": true, "http://[::1]:8080": true,
		"http://one.test/": false, "https://one.test:444": false, "http://[::1]": false, "": false,
		"https://sub.any.test": false, "https://any.test@other.test": false, "https://other.test/any.test": false,
	} {
		assert.Equal(t, listed, Listed(hosts, address), address)
	}
}
