package provider

import (
	"net/http"

	"github.com/airpact/airpact/client"
)

// DefaultLimits bind an operator with an issued credential until its provider
// changes them. They fit a fleet that files a whole day's deliveries ahead.
var DefaultLimits = client.Limits{
	HeldKm2Hours: 1000, VolumeKm2: 100, Flights: 20_000, Subscriptions: 1000, Streams: 50, RequestsPerSecond: 1000,
}

// OverLimit refuses a request that would take an operator past one of its limits.
// name is the limit's name in JSON.
func OverLimit(name string, limit int) *Error {
	return failure(http.StatusForbidden, "over_quota",
		"this would pass the operator's limit %s, which is %d: ask for less, free some, or have the provider raise it", name, limit)
}
