package api

import (
	"net/http"
	"slices"
	"strings"
)

// namesDots reports whether a request has "." or ".." for an id. Clients and proxies remove
// those from an address, so nothing may be made under them. An earlier release allowed
// it, so what exists can still be read and removed with the dots escaped.
func namesDots(r *http.Request) bool {
	path := r.URL.Path
	if !strings.Contains(path, "/.") || r.URL.RawPath != "" && r.Method != http.MethodPut {
		return false
	}
	return slices.ContainsFunc(strings.Split(path, "/"), func(step string) bool { return step == "." || step == ".." })
}
