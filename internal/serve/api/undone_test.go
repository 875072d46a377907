package api

import (
	"bytes"
	"encoding/json"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/rules/index"
)

// weakPool is a pool on simulated time, with a way to send requests in its provider's name.
type weakPool struct {
	*providertest.Pool
	// says reports whether an answer, which must have the status, says `undone`.
	says func(status int, method, path, ifMatch string, body any) bool
}

// eachMemory runs a test at a node that knows the log's hashes, and at one that calls settle and so forgets them.
func eachMemory(t *testing.T, test func(t *testing.T, p weakPool, settle func())) {
	for _, forgets := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			pool := providertest.New(t, providertest.Options{})
			n, do := directAt(t, pool)
			require.NoError(t, n.Book.PassGate(t.Context(), 5))
			time.Sleep(2 * time.Second)
			says := func(status int, method, path, ifMatch string, body any) bool {
				t.Helper()
				header := http.Header{"Authorization": {"Bearer " + n.Credentials.Provider}}
				if ifMatch != "" {
					header.Set("If-Match", ifMatch)
				}
				answer := do(method, path, header, body)
				require.Equal(t, status, answer.Code, answer.Body.String())
				return strings.Contains(answer.Body.String(), `"undone"`)
			}
			test(t, weakPool{pool, says}, func() {
				if time.Sleep(time.Second); forgets {
					pool.ForgetBranches()
				}
				time.Sleep(20 * time.Second)
			})
		})
	}
}

func volumesFromNow(number int) any { return map[string]any{"volumes": fromNow(number).Volumes} }

func TestAnUndoneRestrictionOrRawReservationIsFlaggedUntilItIsWrittenAgain(t *testing.T) {
	const added, changed, removed, kept = lateUUID, otherUUID, "11111111-1111-4111-8111-111111111111", "22222222-2222-4222-8222-222222222222"
	for _, kind := range []string{"/v1/restrictions/", "/v1/reservations/"} {
		eachMemory(t, func(t *testing.T, p weakPool, settle func()) {
			flagged := func(status int, id string) bool { return p.says(status, "GET", "/v1/reservations/"+id, "", nil) }
			for i, id := range []string{changed, removed, kept} {
				p.says(201, "PUT", kind+id, "", volumesFromNow(i))
			}
			write := func() {
				require.False(t, p.says(201, "PUT", kind+added, "", volumesFromNow(4)))
				require.False(t, p.says(200, "PUT", kind+changed, "*", volumesFromNow(5)))
				require.False(t, p.says(200, "DELETE", kind+removed, "", nil))
				settle()
				require.Equal(t, []bool{false, false, false}, []bool{flagged(200, added), flagged(200, changed), flagged(404, removed)})
			}
			p.Weaken()
			write()
			p.Undo()
			settle()
			require.Equal(t, []bool{true, true, true, false}, []bool{flagged(404, added), flagged(200, changed), flagged(200, removed), flagged(200, kept)})
			require.True(t, p.says(404, "DELETE", kind+added, "", nil))
			write()
		})
	}
}

func TestAnAdmissionLiftsNoFlag(t *testing.T) {
	eachMemory(t, func(t *testing.T, p weakPool, settle func()) {
		const path = "/v1/restrictions/" + lateUUID
		p.says(201, "PUT", path, "", volumesFromNow(0))
		p.Weaken()
		p.says(200, "PUT", path, "*", volumesFromNow(1))
		p.Undo()
		settle()
		require.True(t, p.says(200, "PUT", path+"/admits/"+otherUUID, "", nil))
		require.True(t, p.says(200, "GET", "/v1/reservations/"+lateUUID, "", nil))
	})
}

func TestAnUndoneImportIsFlaggedUntilTheNext(t *testing.T) {
	eachMemory(t, func(t *testing.T, p weakPool, settle func()) {
		file := json.RawMessage(zonesOver(0, 1))
		flagged := func() bool { settle(); return p.says(200, "PUT", "/v1/geozones/land?dry_run=true", "", file) }
		p.Weaken()
		p.says(200, "PUT", "/v1/geozones/land", "", file)
		require.False(t, flagged())
		p.Undo()
		require.True(t, flagged())
		p.says(200, "PUT", "/v1/geozones/land", "", file)
		require.False(t, flagged())
	})
}

func TestAZoneThatTheNextEditionLiftsIsNotCalledUndone(t *testing.T) {
	eachMemory(t, func(t *testing.T, p weakPool, settle func()) {
		p.says(200, "PUT", "/v1/geozones/land", "", json.RawMessage(zonesOver(0, 1)))
		x := p.Node("alpha-1").Index
		all, _ := x.All()
		zones := slices.Collect(all)
		zone := zones[slices.IndexFunc(zones, func(e *index.Entry) bool { return e.Notice.Zone == "land/XXX/Z1" })]
		p.Weaken()
		p.says(200, "PUT", "/v1/restrictions/"+zone.ID.String()+"/admits/"+otherUUID, "", nil)
		edition := strconv.FormatUint(x.SetEdition(zone.Authority, "land").Until, 10)
		p.says(200, "PUT", "/v1/geozones/land", edition, json.RawMessage(zonesOver(0)))
		settle()
		require.False(t, p.says(404, "GET", "/v1/reservations/"+zone.ID.String(), "", nil))
	})
}

func TestAnImportLiftsTheFlagOfAZoneThatItWritesAgain(t *testing.T) {
	for _, bySuccessor := range []bool{true, false} {
		for _, lostAdmission := range []bool{true, false} {
			eachMemory(t, func(t *testing.T, p weakPool, settle func()) {
				n := p.Node("alpha-1")
				p.says(200, "PUT", "/v1/geozones/land", "", json.RawMessage(zonesOver(0)))
				all, _ := n.Index.All()
				zone := slices.Collect(all)[0]
				path := "/v1/restrictions/" + zone.ID.String()
				flagged := func() bool { settle(); return p.says(200, "GET", "/v1/reservations/"+zone.ID.String(), "", nil) }
				importInto := func(set string, number int) {
					edition := strconv.FormatUint(n.Index.SetEdition(zone.Authority, set).Until, 10)
					p.says(200, "PUT", "/v1/geozones/"+set, edition, json.RawMessage(zonesOver(number)))
				}
				p.Weaken()
				if bySuccessor {
					p.Certify()
				}
				if lostAdmission {
					p.says(200, "PUT", path+"/admits/"+otherUUID, "", nil)
				} else {
					p.says(200, "DELETE", path, zone.Token.String(), nil)
				}
				var saved bytes.Buffer
				require.NoError(t, n.Backups.Save(t.Context(), "test", &saved))
				p.Undo()
				if bySuccessor {
					require.NoError(t, n.Index.Succeed(n.Index.Charter()))
					p.refill(t, &saved)
					token, rotation := access.NewRotation(n.Index.Charter().Pool, "alpha", "provider", []byte("secret"), providertest.Key("alpha"))
					require.NoError(t, n.Rotate(attempts.AsDuty(t.Context()), rotation, "test"))
					n.Credentials.Provider = token
				}
				require.True(t, flagged())
				importInto("sea", 5)
				require.True(t, flagged(), "that is another set")
				importInto("land", 0)
				require.Equal(t, lostAdmission, flagged(), "the file says that the zone is there, and not whom it admits")
				importInto("land", 1)
				require.False(t, flagged())
			})
		}
	}
}

func TestOnlyABareMajorityPastTheGateKeepsNotesOfRawAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := providertest.New(t, providertest.Options{})
		n, do := directAt(t, pool)
		notesAfter := func(change func()) (notes int) {
			change()
			header := http.Header{"Authorization": {"Bearer " + n.Credentials.Provider}}
			require.Equal(t, 201, do("PUT", "/v1/restrictions/"+uuid.NewString(), header, volumesFromNow(0)).Code)
			time.Sleep(30 * time.Second)
			require.NoError(t, n.Book.Scan(book.Prefix(records.NoteKey("answered/")), func(string, []byte) bool { notes++; return true }))
			return notes
		}
		require.Zero(t, notesAfter(pool.Weaken))
		require.Equal(t, 1, notesAfter(func() { require.NoError(t, n.Book.PassGate(t.Context(), 5)) }))
		require.Zero(t, notesAfter(pool.Certify))
	})
}

func TestUndoneTermsAreFlaggedUntilTheNext(t *testing.T) {
	eachMemory(t, func(t *testing.T, p weakPool, settle func()) {
		put := func(closures ...client.Closure) {
			require.False(t, p.says(200, "PUT", "/v1/terms", "", client.Terms{Closures: append([]client.Closure{}, closures...), Undone: true}))
		}
		flagged := func() bool { settle(); return p.says(200, "GET", "/v1/terms", "", nil) }
		for _, closures := range [][]client.Closure{{{BelowPriority: 50}}, {}} {
			p.Weaken()
			put(client.Closure{BelowPriority: 10})
			put(closures...)
			require.False(t, flagged())
			p.Undo()
			require.True(t, flagged())
			put(closures...)
			require.False(t, flagged())
		}
	})
}
