package provider_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/providertest"
)

func TestAChangeThatLeavesOutDetailsKeepsThem(t *testing.T) {
	inPool(t, twoNodes, func(w world) {
		a, lagging := w.Node("alpha-1"), w.Node("alpha-2")
		bare := func(f *provider.Flight, lng float64) *provider.Request {
			return replacing(f, &provider.Request{Plan: w.plan(0, time.Hour, lng)})
		}
		filed := w.file(a, operator, "f", w.request(0.01))
		w.wait(time.Second)
		lagging.IndexLog.Lag(true)
		lagging.BookLog.Lag(true)
		second := w.file(a, operator, "f", replacing(filed, w.request(0.02)))
		change := bare(second, 0.03)
		third := w.file(lagging, operator, "f", change)
		lagging.IndexLog.Lag(false)
		lagging.BookLog.Lag(false)
		w.wait(time.Minute) // The earlier versions' details are swept.
		require.Equal(w, w.request(0.02).Details, w.read(a, "f").Details)
		require.Equal(w, third.Entry.Token, w.file(a, operator, "f", change).Entry.Token, "a repeat changes nothing")

		erase := bare(third, 0.03)
		erase.Details = []byte("{}")
		w.file(a, operator, "f", erase)
		require.Equal(w, "{}", string(w.read(a, "f").Details))
	})
}

func TestAChangeOfAnyVersionKeepsDetailsThatLandWhileItIsOnItsWay(t *testing.T) {
	inPool(t, twoNodes, func(w world) {
		a, slow := w.Node("alpha-1"), w.Node("alpha-2")
		filed := w.file(a, operator, "f", w.request(0.01))
		w.wait(time.Second)
		slow.IndexLog.Intercept(func(command []byte) providertest.Fate {
			if bytes.Contains(command, filed.Entry.ID[:]) {
				return providertest.Hold
			}
			return providertest.Deliver
		})
		change, done := &provider.Request{Plan: w.plan(0, time.Hour, 0.03), IfMatch: "*"}, make(chan error)
		go func() { done <- errorOf2(slow.File(w.ctx(), operator, "f", change)) }()
		w.wait(time.Second)
		w.file(a, operator, "f", replacing(filed, w.request(0.02)))
		slow.IndexLog.Intercept(nil)
		slow.IndexLog.Release()
		require.NoError(w, <-done)

		f := w.read(a, "f")
		require.Equal(w, string(w.request(0.02).Details), string(f.Details))
		require.Equal(w, change.Plan.Volume(0), f.Entry.Plan.Volume(0))
		require.Equal(w, f.Entry.Token, w.file(a, operator, "f", change).Entry.Token, "a repeat changes nothing")
	})
}
