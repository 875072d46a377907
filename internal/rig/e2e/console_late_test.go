package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
)

// getVerdict is a script that sends the write in path and options until it has a verdict. The page's first try only fetches a basis.
const getVerdict = `(async () => {
	for (let answer; !answer || answer.status === 425; ) {
		const headers = {...options.headers, "Airpact-Basis": answer?.headers.get("Airpact-Basis") ?? "0"};
		answer = await fetch(path, {...options, headers, signal: undefined});
	}
})()`

func TestConsoleWritesDoNotLandLate(t *testing.T) { atDesks(t, aFilingIsDeliveredAfterItsCancellation) }

func aFilingIsDeliveredAfterItsCancellation(d *desk) {
	d.plan("held-up", "38.76", 900)
	d.run(`const fetch = window.fetch; window.fetch = async (path, options) => {
		if (options.method !== "PUT" || options.headers["Airpact-Basis"] === "0") return fetch(path, options);
		window.arrive = () => fetch(path, {...options, signal: undefined});
		throw new Error("lost");
	}`)
	d.press("File this flight")
	d.sees("#verdict", "No verdict yet")
	d.until("window.arrive !== undefined")
	require.Equal(d.t, 404, client.StatusOf(errOf(d.own.Cancel(patient(d.t), "held-up"))))
	d.run("await arrive()")
	require.Equal(d.t, 404, client.StatusOf(errOf(d.own.Flight(patient(d.t), "held-up"))))
}
