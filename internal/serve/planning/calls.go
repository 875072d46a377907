package planning

// This file calls the node's own DSS, and other USSs.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/tidwall/gjson"

	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/base/outbound"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/serve/api"
	"github.com/airpact/airpact/internal/serve/f3548/token"
)

const maxAnswerBytes = 4 << 20

type answer struct {
	gjson.Result
	status int
}

func (a answer) isDone() bool { return a.status/100 == 2 }

// outside gives up a request's place at the node, which the planner's own calls will need.
// Its context has none of the request's values, and ends with the request, or when the client hangs up.
func outside(request context.Context) (_ context.Context, stop func()) {
	admission.Of(request).StepAside()
	watched, stopWatching := api.WatchClient(request)
	ctx, cancel := context.WithCancel(context.Background())
	unlink := context.AfterFunc(watched, cancel)
	return ctx, func() { unlink(); cancel(); stopWatching() }
}

// baseURL is the node's own. Its F3548 API is the planner's DSS, and also gives out the planner's details.
func (p *planner) baseURL() string {
	if n, _ := p.dss.Registry.Index().Charter().Node(p.dss.Node); n != nil {
		return n.URL
	}
	return ""
}

// call makes a request of this node, or of a host that the charter lists for its provider. body may be nil.
func (p *planner) call(ctx context.Context, method, to string, body object) (answer, error) {
	var text []byte
	if body != nil {
		text, _ = json.Marshal(body) // Its raw parts have been decoded already.
	}
	request, err := http.NewRequestWithContext(ctx, method, to, bytes.NewReader(text))
	if err != nil {
		return answer{}, err
	}
	bearer, err := p.signer.Mint(p.subject, request.URL.Hostname(), token.StrategicCoordination, p.dss.Now().Add(10*time.Minute))
	if err != nil {
		return answer{}, err
	}
	request.Header.Set("Authorization", "Bearer "+bearer)
	request.Header.Set("Content-Type", "application/json")
	if strings.HasPrefix(to, p.baseURL()+"/") {
		recorded := httptest.NewRecorder()
		p.node.ServeHTTP(recorded, request)
		return answer{gjson.ParseBytes(recorded.Body.Bytes()), recorded.Code}, nil
	}
	if !outbound.Listed(p.dss.Registry.Index().Charter().Standard.NotificationHosts[p.dss.Provider], to) {
		return answer{}, errors.New("the charter's standard.notification_hosts does not list its host")
	}
	response, err := p.client.Do(request)
	if err != nil {
		return answer{}, err
	}
	defer response.Body.Close()
	text, err = io.ReadAll(io.LimitReader(response.Body, maxAnswerBytes))
	return answer{gjson.ParseBytes(text), response.StatusCode}, err
}

// ovnOf reads a neighbour's OVN from its details. The standard forbids planning on details that are not valid.
func (p *planner) ovnOf(ctx context.Context, neighbour gjson.Result) (string, error) {
	id := neighbour.Get("id").Str
	from, _ := url.JoinPath(neighbour.Get("uss_base_url").Str, "uss/v1/operational_intents", id) // The DSS has parsed it.
	got, err := p.call(ctx, http.MethodGet, from, nil)
	if err != nil {
		return "", err
	} else if got.status != http.StatusOK {
		return "", fmt.Errorf("its USS answered %d", got.status)
	}
	var intent struct {
		Reference struct {
			ID    string `json:"id"`
			OVN   string `json:"ovn"`
			State string `json:"state"`
		} `json:"reference"`
		Details *struct {
			Volumes    []struct{} `json:"volumes"`
			OffNominal []struct{} `json:"off_nominal_volumes"`
			Priority   int64      `json:"priority"`
		} `json:"details"`
	}
	switch err := json.Unmarshal([]byte(got.Get("operational_intent").Raw), &intent); {
	case err != nil:
		return "", errors.New("they do not follow the standard's schema")
	case intent.Reference.ID != id || intent.Reference.OVN == "":
		return "", errors.New("they lack its id or its OVN")
	case !slices.Contains([]string{"Accepted", "Activated", "Nonconforming", "Contingent"}, intent.Reference.State):
		return "", errors.New("their state is not one of the standard's")
	case intent.Details == nil || len(intent.Details.Volumes)+len(intent.Details.OffNominal) == 0:
		return "", errors.New("they have no volume")
	}
	return intent.Reference.OVN, nil
}

// notify posts an intent's details to the subscribers that the DSS has listed, or its deletion if details is nil.
// The write stands whatever they answer, and they are told even if the user has hung up.
func (p *planner) notify(ctx context.Context, id index.ID, details jsontext.Value, subscribers gjson.Result) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), callWait)
	defer cancel()
	var posts sync.WaitGroup
	defer posts.Wait()
	for _, subscriber := range subscribers.Array() {
		news := object{"operational_intent_id": id.String(), "subscriptions": jsontext.Value(subscriber.Get("subscriptions").Raw)}
		if details != nil {
			news["operational_intent"] = details
		}
		to, _ := url.JoinPath(subscriber.Get("uss_base_url").Str, "uss/v1/operational_intents") // The DSS has parsed it.
		posts.Go(func() {
			if got, err := p.call(ctx, http.MethodPost, to, news); err != nil || !got.isDone() {
				p.dss.Logger.Warn("a subscriber was not told of a test flight", "intent", id, "url", to, "status", got.status, "error", err)
			}
		})
	}
}
