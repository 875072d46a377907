package shipping_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/provider/shipping"
)

func TestKnownIssueNothingIsShippedAfterACrashOfAllNodesUntilAWholeBookIs(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.ship(w.a)
		w.file()
		s.stop()
		w.bucket.hinder(onlyWholes(hanging))
		s = w.ship(w.a)
		id := w.file()
		w.wait(2 * shipping.MostLost)
		w.requireHonestAge(s)
		known.Issue(w, w.fetch().has(id), "a flight from 20 s ago is in no backup")
	})
}

func TestKnownIssueAnAlteredObjectDoesNotShowInTheAge(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.shipWholeEvery(w.a, time.Hour)
		w.work(10 * time.Second)
		name := w.bucket.names("alpha-1", ".changes")[0]
		w.bucket.edit(func() { w.bucket.content[name][500]++ })
		w.wait(2 * time.Minute)
		g := w.fetch()
		require.Contains(w, g.flaws, name)
		known.Issue(w, w.age(s)+1 >= time.Since(g.Reach()).Seconds(), "the age is %.0f s", w.age(s))
	})
}
