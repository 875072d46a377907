package pool

import (
	"bytes"
	"regexp"
)

// panicked matches a panic that ended a node, one that it recovered from and logged with its stack, and a data race.
var panicked = regexp.MustCompile(`WARNING: DATA RACE|panic: |panic serving|fatal error: |runtime/debug\.Stack\(\)`)

// PanicIn returns the start of the first panic in a node's log, or "".
func PanicIn(log []byte) string {
	at := panicked.FindIndex(log)
	if at == nil {
		return ""
	}
	start := bytes.LastIndexByte(log[:at[0]], '\n') + 1
	return string(log[start:min(len(log), at[0]+5000)])
}
