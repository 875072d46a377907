package api

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/feed"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/serve/api/apitest"
)

// dated sends each write with the key that a 425 would have given it.
type dated struct{}

func (dated) RoundTrip(r *http.Request) (*http.Response, error) {
	if name := r.Header.Get(client.CallHeader); name != "" {
		basis, _ := strconv.ParseUint(r.Header.Get(client.BasisHeader), 10, 64)
		r.Header.Set(client.KeyHeader, callKey{name: name}.renewed(attempts.Basis(basis)))
		r.Header.Del(client.BasisHeader)
		r.Header.Del(client.CallHeader)
	}
	return http.DefaultTransport.RoundTrip(r)
}

func TestALateTryWithAKeyNeverLands(t *testing.T) {
	t.Run("the client's own", func(t *testing.T) {
		eachLateOrder(t, new(apitest.Keys).Over(heldToSpec{t}), func(*delayer) {}, (*delayer).deliver)
	})
	t.Run("a node's", func(t *testing.T) { eachLateOrder(t, dated{}, func(*delayer) {}, (*delayer).deliver) })
}

func TestARepeatWithAKeyDoesNotUndoWhatAColleagueDid(t *testing.T) {
	eachReversal(t, new(apitest.Keys).Over(http.DefaultTransport))
}

// ordinary sends each write as a library does that knows only the usual Idempotency-Key.
type ordinary struct{}

func (ordinary) RoundTrip(r *http.Request) (*http.Response, error) {
	if name := r.Header.Get(client.CallHeader); name != "" {
		r.Header.Set(client.KeyHeader, name)
	}
	for _, header := range []string{client.BasisHeader, client.CallHeader, client.RepeatsHeader} {
		r.Header.Del(header)
	}
	return http.DefaultTransport.RoundTrip(r)
}

func TestARepeatWithAnOrdinaryKeyDoesNotUndoWhatAColleagueDid(t *testing.T) {
	eachReversal(t, ordinary{})
}

// direct returns a node on simulated time, and a function that hands it a request.
func direct(t *testing.T) (*providertest.Node, func(method, path string, header http.Header, body any) *httptest.ResponseRecorder) {
	return directAt(t, providertest.New(t, providertest.Options{}))
}

func directAt(t *testing.T, pool *providertest.Pool) (*providertest.Node, func(method, path string, header http.Header, body any) *httptest.ResponseRecorder) {
	n := pool.Node("alpha-1")
	server := New(Config{Provider: n.Provider, Index: n.Index, Book: n.Book, Feed: feed.New(feed.Config{}), IndexLog: n.IndexLog, BookLog: n.BookLog})
	return n, func(method, path string, header http.Header, body any) *httptest.ResponseRecorder {
		text, err := json.Marshal(body)
		require.NoError(t, err)
		r, w := httptest.NewRequest(method, path, bytes.NewReader(text)), httptest.NewRecorder()
		r.Header = header.Clone()
		r.Header.Add("Authorization", "Bearer "+n.Credentials.Operator) // The first counts.
		server.ServeHTTP(w, r)
		return w
	}
}

func fromNow(number int) client.FlightRequest {
	volume := pad(number)
	volume.Start, volume.End = time.Now(), time.Now().Add(time.Hour)
	return plan(volume)
}

func TestAWriteWithAKeyTakesOneCommandAndIsNeverHeld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, do := direct(t)
		write := func(status int, method string, header http.Header, body any) string {
			began, seq := time.Now(), n.Index.Seq()
			header.Set(client.KeyHeader, "airpact:used for every call")
			first := do(method, "/v1/flights/f", header, body)
			require.Equal(t, []any{425, seq}, []any{first.Code, n.Index.Seq()})
			header.Set(client.KeyHeader, first.Header().Get(client.KeyHeader))
			second := do(method, "/v1/flights/f", header, body)
			require.Equal(t, []any{status, seq + 1, began}, []any{second.Code, n.Index.Seq(), time.Now()}, second.Body.String())
			return second.Header().Get("ETag")
		}
		write(404, "DELETE", http.Header{}, nil)
		write(201, "PUT", http.Header{}, fromNow(0)) // With no key, this waits a second.
		anyVersion := http.Header{"If-Match": {"*"}}
		require.NotEqual(t, write(200, "PUT", anyVersion, fromNow(1)), write(200, "PUT", anyVersion, fromNow(2)), "another body is another call")
		for _, key := range []string{"airpact:", "airpact:" + strings.Repeat("k", 256)} {
			require.Equal(t, 400, do("DELETE", "/v1/flights/f", http.Header{client.KeyHeader: {key}}, nil).Code)
		}
	})
}

// Many libraries and gateways add a random key by themselves, and never change it.
func TestAKeyThatIsNotAirpactsGetsNo425(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, do := direct(t)
		for i, key := range []string{"8e03978e-40d5-43e8-bc93-6894a57f9324", "", strings.Repeat("k", 300)} {
			path, header, began := "/v1/flights/"+strconv.Itoa(i), http.Header{client.KeyHeader: {key}}, time.Now()
			require.Equal(t, 404, do("DELETE", path, header, nil).Code)
			filed := do("PUT", path, header, fromNow(i))
			require.Equal(t, 201, filed.Code)
			require.Empty(t, filed.Header().Get(client.KeyHeader))
			require.GreaterOrEqual(t, time.Since(began), time.Second, "it is held, like any filing that may be late")
		}
	})
}

func TestAnotherFileUnderAnImportsKeyIsNotCalledImported(t *testing.T) {
	t.Parallel()
	importTwoFilesUnderOneKey(t, 4, http.StatusGatewayTimeout)
	importTwoFilesUnderOneKey(t, 5, http.StatusBadRequest)
}

func atVersion(version versions.Pool) providertest.Options {
	return providertest.Options{Charter: func(c *charter.Charter) { c.SetInForce(version) }}
}

func importTwoFilesUnderOneKey(t *testing.T, version versions.Pool, refused int) {
	n := serve(t, providertest.New(t, atVersion(version)), "alpha-1")
	expect := func(status int, key string, pads ...int) (next string) {
		r, err := http.NewRequestWithContext(t.Context(), http.MethodPut, n.web.URL+"/v1/geozones/land", bytes.NewReader(zonesOver(pads...)))
		require.NoError(t, err)
		r.Header = http.Header{"Authorization": {"Bearer " + n.Credentials.Provider}, client.KeyHeader: {key}}
		answer, err := http.DefaultClient.Do(r)
		require.NoError(t, err)
		require.NoError(t, answer.Body.Close())
		require.Equal(t, status, answer.StatusCode)
		return answer.Header.Get(client.KeyHeader)
	}
	key := expect(425, "airpact:daily", 0)
	expect(200, key, 0)
	expect(200, key, 0)
	expect(refused, key, 0, 1) // A 200 would say that the second zone is closed.
	expect(refused, expect(425, "airpact:daily", 0, 1), 0, 1)
	expect(200, expect(425, "airpact:another", 0, 1), 0, 1)
	expect(200, key, 0)
	if version >= 5 {
		expect(refused, key, 0, 1, 2) // The set no longer shows what the first file held.
	}
	require.EqualValues(t, 2, n.Index.Usage("alpha").Entries)
}

func TestAKeyThatBeginsWithTwoNumbersWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, do := direct(t)
		closeBelow := func(priority int, key string) int {
			header := http.Header{"Authorization": {"Bearer " + n.Credentials.Provider}, client.KeyHeader: {key}}
			terms := map[string]any{"closures": []client.Closure{{BelowPriority: priority}}}
			answer := do("PUT", "/v1/terms", header, terms)
			if answer.Code == http.StatusTooEarly {
				header.Set(client.KeyHeader, answer.Header().Get(client.KeyHeader))
				answer = do("PUT", "/v1/terms", header, terms)
			}
			return answer.Code
		}
		for i := range 3 { // The node then has forgotten a call.
			require.Equal(t, 200, closeBelow(1+i, fmt.Sprint("airpact:call-", i)))
			time.Sleep(2 * time.Minute)
		}
		require.Equal(t, 200, closeBelow(9, "airpact:17:4711:order"))
		require.Equal(t, 400, closeBelow(9, "airpact:1736420000:1736420001:order"), "version 4 could have dated this")
	})
}

func TestAKeyThatVersion4DatedNeverAppliesTwice(t *testing.T) {
	for _, version := range []versions.Pool{4, 5} {
		synctest.Test(t, func(t *testing.T) {
			_, do := directAt(t, providertest.New(t, atVersion(version)))
			change := func(key string, plan client.FlightRequest) *httptest.ResponseRecorder {
				return do("PUT", "/v1/flights/f", http.Header{"If-Match": {"*"}, client.KeyHeader: {key}}, plan)
			}
			require.Equal(t, 201, do("PUT", "/v1/flights/f", http.Header{}, fromNow(0)).Code)
			mine := fromNow(1)
			basis := change("airpact:mine", mine).Header().Get(client.BasisHeader)
			unpadded := "airpact:" + basis + ":" + basis + ":mine"
			first := change(unpadded, mine)
			require.Equal(t, 200, first.Code)
			colleagues := change("", fromNow(2)).Header().Get("ETag")
			require.Equal(t, first.Header().Get("ETag"), change(unpadded, mine).Header().Get("ETag"))
			require.Equal(t, colleagues, do("GET", "/v1/flights/f", http.Header{}, nil).Header().Get("ETag"))
		})
	}
}

func TestARepeatedFilingOfATakenIDIsRefusedAlthoughThatFlightHasChanged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, do := direct(t)
		const path = "/v1/flights/f"
		require.Equal(t, 201, do("PUT", path, http.Header{}, fromNow(0)).Code)
		key, mine := "airpact:mine", fromNow(1)
		try := func() (status int) {
			for status = 425; status == 425; {
				answer := do("PUT", path, http.Header{client.KeyHeader: {key}}, mine)
				if status = answer.Code; status == 425 {
					key = answer.Header().Get(client.KeyHeader)
				}
			}
			return status
		}
		require.Equal(t, 428, try())
		time.Sleep(time.Second)
		require.Equal(t, 200, do("PUT", path, http.Header{"If-Match": {"*"}}, fromNow(2)).Code)
		require.Equal(t, 428, try())
	})
}
