package provider_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/book"
)

func TestAChangeOfOneSettingDoesNotHideABackupsOthers(t *testing.T) {
	type settings = client.OperatorSettings
	limited := client.Limits{Flights: 1, Streams: 7}
	for steps, want := range map[string]settings{
		"lose streams newer":                   {Limits: limited, Suspended: true},
		"lose streams older newer":             {Limits: limited, Suspended: true},
		"lose streams newer older":             {Limits: limited, Suspended: true},
		"lose older streams newer":             {Limits: limited, Suspended: true},
		"lose newer streams older newer":       {Limits: limited, Suspended: true},
		"lose streams save lose saved newer":   {Limits: limited, Suspended: true},
		"lose streams save lose newer saved":   {Limits: limited, Suspended: true},
		"recall streams older":                 {Limits: client.Limits{Flights: 9, Streams: 7}, Suspended: true},
		"recall older streams older":           {Limits: client.Limits{Flights: 9, Streams: 7}, Suspended: true},
		"lose resume streams newer":            {Limits: limited},
		"streams resume older newer":           {Limits: limited},
		"resume save lose streams saved newer": {Limits: limited},
		"lose replace newer":                   {},
	} {
		t.Run(steps, func(t *testing.T) {
			inPool(t, options{}, func(w world) {
				a, backups := w.Node("alpha-1"), map[string][]byte{}
				if strings.HasPrefix(steps, "recall") {
					w.withFolder(a)
				}
				change := func(edit func(*settings)) {
					require.NoError(w, errorOf(a.EditOperator(w.ctx(), admin, "acme", func(s settings) settings { edit(&s); return s })))
					w.wait(time.Second)
				}
				change(func(s *settings) { s.Limits.Flights, s.Limits.Streams = 9, 2 })
				backups["older"] = w.backUp(a)
				change(func(s *settings) { s.Limits.Flights, s.Suspended = 1, true })
				backups["newer"] = w.backUp(a)
				for step := range strings.FieldsSeq(steps) {
					switch step {
					case "lose":
						w.foundBook(a)
					case "recall":
						a.Kill()
						a.BookLog.Cut(false)
						require.NoError(w, a.Book.Do(w.ctx(), book.Txn{DeleteRanges: []book.Range{{}}}))
						a.Restart(t)
						require.NoError(w, errorOf(a.Authenticate(w.ctx(), a.Credentials.Operator)))
					case "streams":
						change(func(s *settings) { s.Limits.Streams = 7 })
					case "resume":
						change(func(s *settings) { s.Suspended = false })
					case "replace":
						change(func(s *settings) { *s = settings{} })
					case "save":
						backups["saved"] = w.backUp(a)
					default:
						w.restore(a, backups[step])
					}
				}
				got, err := a.Operator(w.ctx(), admin, "acme")
				require.NoError(w, err)
				require.Equal(w, want, settings{Limits: got.Chosen, Suspended: got.Suspended})
			})
		})
	}
}

func TestARestoreSuspendsBeforeItBringsAnything(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		issued, _ := w.leak(a)
		older := w.backUp(a)
		require.NoError(w, errorOf(a.SetOperator(w.ctx(), admin, "acme", client.OperatorSettings{Suspended: true})))
		w.file(a, operator, "later-flight", w.request(inAlpha))
		newer := w.backUp(a)
		w.loseBook(a, "")
		w.restore(a, older)
		require.NoError(w, a.Confirm(w.ctx(), admin, issued.ID))
		w.restoreInPart(a, newer, "later-flight")

		caller, err := a.Authenticate(w.ctx(), issued.Token)
		require.NoError(w, err)
		w.refused(403, a, caller, "g", w.request(inCharlie))
	})
}
