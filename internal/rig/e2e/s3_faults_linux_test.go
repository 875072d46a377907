package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/bucket"
	"github.com/airpact/airpact/internal/base/effort"
)

// linkFault spoils one request. forward passes it to the store.
type linkFault func(w http.ResponseWriter, r *http.Request, forward http.Handler)

// carryOut has the store carry out a request.
func carryOut(r *http.Request, forward http.Handler) *httptest.ResponseRecorder {
	answer := httptest.NewRecorder()
	forward.ServeHTTP(answer, r)
	return answer
}

func halfAnswer(w http.ResponseWriter, r *http.Request, forward http.Handler) {
	answer := carryOut(r, forward)
	for name, values := range answer.Header() {
		w.Header()[name] = values
	}
	if answer.Body.Len() == 0 {
		return
	}
	w.WriteHeader(answer.Code)
	_, _ = w.Write(answer.Body.Bytes()[:answer.Body.Len()/2])
	_ = http.NewResponseController(w).Flush()
}

var linkFaults = map[string]linkFault{
	"refuses": func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		_, _ = io.Copy(io.Discard, r.Body)
		w.WriteHeader(http.StatusServiceUnavailable)
	},
	"drops the request": func(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) },
	"drops the answer": func(_ http.ResponseWriter, r *http.Request, forward http.Handler) {
		carryOut(r, forward)
		panic(http.ErrAbortHandler)
	},
	"cuts the answer": func(w http.ResponseWriter, r *http.Request, forward http.Handler) {
		halfAnswer(w, r, forward)
		panic(http.ErrAbortHandler)
	},
	"stalls": func(w http.ResponseWriter, r *http.Request, forward http.Handler) {
		// A full part, a joining and a deleting may be silent for longer than a test should take.
		if r.ContentLength > 1<<19 || r.Method == http.MethodPost && r.ContentLength > 0 {
			forward.ServeHTTP(w, r)
			return
		}
		halfAnswer(w, r, forward)
		<-r.Context().Done()
	},
}

// behind returns the store as it is through a proxy, which spoils the first tries of every request. It counts the uploads that are sent parts.
func behind(t *testing.T, address bucket.Address, fault linkFault, tries int) (_ bucket.Bucket, uploads func() int) {
	store, err := url.Parse(address.Store)
	require.NoError(t, err)
	forward := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: store.Scheme, Host: store.Host})
	forward.ErrorLog = log.New(io.Discard, "", 0)
	var mu sync.Mutex
	seen, filled := map[string]int{}, map[string]bool{}
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		seen[r.Method+r.RequestURI]++
		spoil := seen[r.Method+r.RequestURI] <= tries
		if query := r.URL.Query(); query.Has("partNumber") {
			filled[query.Get("uploadId")] = true
		}
		mu.Unlock()
		if spoil {
			fault(w, r, forward)
		} else {
			forward.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(proxy.Close)
	address.Store = proxy.URL + store.Path
	b, err := bucket.Open(address)
	require.NoError(t, err)
	return b, func() int {
		mu.Lock()
		defer mu.Unlock()
		return len(filled)
	}
}

func TestS3KeepsObjectsBehindAProxyThatDropsStallsAndRefuses(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	server := startS3(t)
	large := make([]byte, 17<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(large)
	for name, fault := range linkFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tries := 1
			if name == "refuses" {
				tries = 4
			}
			writer, uploads := behind(t, server.writer, fault, tries)
			reader, _ := behind(t, server.reader, fault, tries)
			folder := strings.ReplaceAll(name, " ", "-")
			for _, content := range [][]byte{large[:999], large} {
				name := fmt.Sprint(folder, "/", len(content))
				require.NoError(t, writer.Put(patient(t), name, bytes.NewReader(content)))
				stored, err := reader.Get(patient(t), name)
				require.NoError(t, err)
				got, err := io.ReadAll(stored)
				require.NoError(t, errors.Join(err, stored.Close()))
				require.True(t, bytes.Equal(content, got), name)
			}
			require.Equal(t, 1, uploads(), "the parts that have landed are kept")
			objects, err := writer.List(patient(t), folder)
			require.NoError(t, err)
			require.Len(t, objects, 2)
			require.NoError(t, writer.Delete(patient(t), []string{objects[0].Name}))
			for i, o := range objects {
				has, err := writer.Has(patient(t), o.Name)
				require.NoError(t, err)
				require.Equal(t, i == 1, has)
			}
		})
	}
	t.Run("joins slowly", func(t *testing.T) {
		t.Parallel()
		writer, _ := behind(t, server.writer, func(w http.ResponseWriter, r *http.Request, forward http.Handler) {
			if r.Method == http.MethodPost && r.URL.Query().Has("uploadId") {
				time.Sleep(4 * time.Second)
			}
			forward.ServeHTTP(w, r)
		}, 1)
		ctx, _, stop := bucket.Watch(patient(t), 3*time.Second)
		defer stop()
		require.NoError(t, writer.Put(ctx, "slow", bytes.NewReader(large)))
	})
}
