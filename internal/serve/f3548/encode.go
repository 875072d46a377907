package f3548

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/standard/registry"
	"github.com/airpact/airpact/internal/rules/standard/tally"
	"github.com/airpact/airpact/internal/serve/api"
	"github.com/airpact/airpact/internal/serve/f3548/token"
)

// Answers are appended by hand, since lists of references are most of this API's work.

const (
	hiddenOVN = "Available from USS"
	// noSubscription is what an intent without one shows, since the field is required.
	noSubscription = "00000000-0000-4000-8000-000000000000"
)

// stateNames is indexed by index.State.
var stateNames = []string{"Accepted", "Activated", "Nonconforming", "Contingent"}

func appendList[T any](dst []byte, items []T, appendItem func([]byte, T) []byte) []byte {
	dst = append(dst, '[')
	for i, item := range items {
		if i > 0 {
			dst = append(dst, ',')
		}
		dst = appendItem(dst, item)
	}
	return append(dst, ']')
}

func appendTimes(dst []byte, start, end int64) []byte {
	dst = geo.AppendTimeJSON(append(dst, `,"time_start":{"format":"RFC3339","value":`...), start)
	return append(geo.AppendTimeJSON(append(dst, `},"time_end":{"format":"RFC3339","value":`...), end), '}')
}

// view writes references as one caller may see them.
type view struct {
	registry *registry.Machine
	// caller is nil for a notification.
	caller *token.Caller
	// showsOVNs is set where this node speaks as the references' USS.
	showsOVNs bool
	// nodeURL is where native entries' details are: here, since every node has them.
	nodeURL string
	// nativeManager, if set, is shown as the manager of every native entry. A USS takes news of a
	// reference only from its manager, and a node with client credentials can post under no other name.
	nativeManager string
}

func (s *Server) view(caller *token.Caller) *view {
	v := &view{registry: s.Registry, caller: caller}
	pact := s.Registry.Index().Charter()
	if caller == nil || caller.Provider == s.Provider {
		v.nativeManager = s.usses.subject()
	} else { // A rival's USS is notified by its own provider's node.
		v.nativeManager = s.senderOf(caller.Provider)
	}
	if n, _ := pact.Node(s.Node); n != nil {
		v.nodeURL = n.URL
	}
	return v
}

func (v *view) appendReference(dst []byte, r *registry.Reference) []byte {
	ovn, url, manager := hiddenOVN, r.URL, r.ManagerName()
	if v.showsOVNs || r.Manager == v.caller.Subject && r.Owner == v.caller.Provider {
		ovn = r.OVN()
	}
	if r.IsNative() {
		url, manager = v.nodeURL, cmp.Or(v.nativeManager, manager)
	}
	dst = api.AppendID(append(dst, `{"id":`...), r.ID)
	dst = api.AppendString(append(dst, `,"manager":`...), manager)
	dst = api.AppendString(append(dst, `,"uss_availability":`...), v.registry.Availability(r).String())
	dst = strconv.AppendUint(append(dst, `,"version":`...), uint64(r.Revision), 10)
	dst = api.AppendString(append(dst, `,"ovn":`...), ovn)
	start, end := r.Span()
	dst = api.AppendString(append(appendTimes(dst, start, end), `,"uss_base_url":`...), url)
	if r.IsConstraint() {
		return append(dst, '}')
	}
	dst = append(api.AppendString(append(dst, `,"state":`...), stateNames[r.State]), `,"subscription_id":`...)
	if r.Subscription == (index.ID{}) {
		return append(dst, `"`+noSubscription+`"}`...)
	}
	return append(api.AppendID(dst, r.Subscription), '}')
}

// appendObstacles appends the members that say why a write was refused.
func (v *view) appendObstacles(dst []byte, result *registry.Result) []byte {
	lists := func(prefix string, all []*registry.Reference) {
		for _, k := range []kind{intent, constraint} {
			var some []*registry.Reference
			for _, r := range all {
				if r.IsConstraint() == k.constraint {
					some = append(some, r)
				}
			}
			if len(all) > 0 {
				dst = appendList(append(dst, `,"`+prefix+k.name+`s":`...), some, v.appendReference)
			}
		}
	}
	lists("missing_", result.Missing)
	lists("conflicting_", result.Conflicts)
	return dst
}

// appendDetails appends a native entry's reference and details.
func (v *view) appendDetails(dst []byte, r *registry.Reference) []byte {
	v.showsOVNs = true
	dst = v.appendReference(append(dst, `{"reference":`...), r)
	nominal, offNominal := r.Volumes()
	dst = appendList(append(dst, `,"details":{"volumes":`...), nominal, appendVolume)
	if len(offNominal) > 0 {
		dst = appendList(append(dst, `,"off_nominal_volumes":`...), offNominal, appendVolume)
	}
	if !r.IsConstraint() {
		dst = strconv.AppendInt(append(dst, `,"priority":`...), int64(r.Priority), 10)
	}
	return append(api.AppendNotice(dst, r.Entry), `}}`...)
}

func appendNumber(dst []byte, x float64) []byte { return strconv.AppendFloat(dst, x, 'f', -1, 64) }

func appendPoint(dst []byte, at geo.LngLat) []byte {
	return append(appendNumber(append(appendNumber(append(dst, `{"lng":`...), at.Lng), `,"lat":`...), at.Lat), '}')
}

// appendVolume keeps to the standard, which allows no repeated vertex and no altitude below lowestM.
func appendVolume(dst []byte, v geo.Volume) []byte {
	const lowestM = -8000
	if v.Polygon == nil {
		dst = appendPoint(append(dst, `{"volume":{"outline_circle":{"center":`...), v.Center)
		dst = append(appendNumber(append(dst, `,"radius":{"units":"M","value":`...), v.RadiusM), '}')
	} else {
		var ring []geo.LngLat
		for i, at := range v.Polygon {
			if at != v.Polygon[(i+1)%len(v.Polygon)] {
				ring = append(ring, at)
			}
		}
		dst = appendList(append(dst, `{"volume":{"outline_polygon":{"vertices":`...), ring, appendPoint)
	}
	dst = appendNumber(append(dst, `},"altitude_lower":{"reference":"W84","units":"M","value":`...), max(v.FloorM, lowestM))
	dst = appendNumber(append(dst, `},"altitude_upper":{"reference":"W84","units":"M","value":`...), max(v.CeilingM, lowestM))
	return append(appendTimes(append(dst, `}}`...), v.Start, v.End), '}')
}

// byURL groups notices by where they go, in the order of first appearance.
func byURL(notices []tally.Notice) (groups [][]tally.Notice) {
	if !slices.ContainsFunc(notices, func(n tally.Notice) bool { return n.URL != notices[0].URL }) {
		return slices.Collect(slices.Chunk(notices, max(1, len(notices))))
	}
	places := map[string]int{}
	for _, n := range notices {
		i, ok := places[n.URL]
		if !ok {
			i = len(groups)
			places[n.URL], groups = i, append(groups, nil)
		}
		groups[i] = append(groups[i], n)
	}
	return groups
}

func appendNotice(dst []byte, n tally.Notice) []byte {
	return appendNoticeTail(appendNoticeHead(dst, n), n)
}

func appendNoticeHead(dst []byte, n tally.Notice) []byte {
	return append(api.AppendID(append(dst, `{"subscription_id":`...), n.ID), `,"notification_index":`...)
}

func appendNoticeTail(dst []byte, n tally.Notice) []byte {
	return append(strconv.AppendUint(dst, uint64(n.Count), 10), '}')
}

func appendSubscriber(dst []byte, group []tally.Notice) []byte {
	dst = api.AppendString(append(dst, `{"uss_base_url":`...), group[0].URL)
	return append(appendList(append(dst, `,"subscriptions":`...), group, appendNotice), '}')
}

// subscription is one with what it has been used for.
type subscription struct {
	*registry.Subscription
	count      uint32
	dependents []index.ID
}

// inUse returns false for a subscription that has gone since it was read, whose count is lost.
func (s *Server) inUse(sub *registry.Subscription) (subscription, bool) {
	count, dependents, ok := s.Registry.Usage(sub.ID)
	return subscription{sub, count, dependents}, ok
}

func appendSubscription(dst []byte, sub subscription) []byte {
	dst = api.AppendID(append(dst, `{"id":`...), sub.ID)
	dst = api.AppendString(append(dst, `,"version":`...), sub.Version)
	dst = strconv.AppendUint(append(dst, `,"notification_index":`...), uint64(sub.count), 10)
	dst = api.AppendString(append(appendTimes(dst, sub.Extent.Start, sub.Extent.End), `,"uss_base_url":`...), sub.Url)
	dst = strconv.AppendBool(append(dst, `,"notify_for_operational_intents":`...), sub.Intents)
	dst = strconv.AppendBool(append(dst, `,"notify_for_constraints":`...), sub.Constraints)
	dst = strconv.AppendBool(append(dst, `,"implicit_subscription":`...), sub.Implicit)
	return append(appendList(append(dst, `,"dependent_operational_intents":`...), sub.dependents, api.AppendID), '}')
}
