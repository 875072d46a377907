package check

import (
	"bytes"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// judgeSplit judges histories as load machines do, with the street cut at a place. There must be two at least.
// It also returns how many calls each share was sent to judge.
func judgeSplit(t *testing.T, place float64, skew time.Duration, histories ...*History) (_ *Report, calls []int, _ error) {
	var surveys []Survey
	for _, h := range histories {
		s := h.Survey()
		s.Points = [][2]float64{{place / 1000, 45}}
		surveys = append(surveys, s)
	}
	cut, named := NewCut(surveys), make([][]string, len(histories))
	var splits []*Split
	for _, h := range histories {
		split, err := h.Split(cut)
		if err != nil {
			return nil, nil, err
		}
		for share, list := range split.Named() {
			named[share] = append(named[share], list...)
		}
		splits = append(splits, split)
	}
	whole, versions, calls := new(Report), make([][]Version, len(histories)), make([]int, len(histories))
	for share := range histories {
		gathered := NewShare(len(splits))
		for part, split := range splits {
			var file bytes.Buffer
			require.NoError(t, split.WriteShare(&file, share, named[share], skew))
			require.NoError(t, gathered.Read(part, &file))
			calls[share] += len(gathered.parts[part].Calls)
		}
		report, found := gathered.Judge()
		whole.Add(report)
		for part := range found {
			versions[part] = append(versions[part], found[part]...)
		}
	}
	for part, split := range splits {
		var file bytes.Buffer
		require.NoError(t, split.WriteStreams(&file))
		order, err := JudgeStreamOrder(&file, versions[part])
		require.NoError(t, err)
		whole.Add(order)
		whole.Add(split.Judge())
	}
	return whole, calls, nil
}

func TestPlantedFaultsAreFoundWhereverTheGroundIsCut(t *testing.T) {
	judged := 0
	for _, fault := range slices.Concat(faults, skyFaults, tierFaults, choiceFaults, keptFaults, doubtFaults) {
		for _, planted := range []bool{false, true} {
			t.Run(fault.name, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					s := newScript(planted)
					fault.write(s)
					history := s.History()
					want := Judge(history, Options{}) // A split run is told of no outages.
					for _, place := range []float64{-9, 0.5, 1.95, 3.5, 7, 11, 20} {
						got, _, err := judgeSplit(t, place, 0, history, NewRecorder().History())
						if err != nil {
							return
						}
						judged++
						require.Equal(t, want.OK(), got.OK(), "cut at %v: %v\nand whole: %v", place, got, want)
						// A violation or an overlap may be counted in several shares.
						got.Broken, got.Violations, got.KeptOverlaps = want.Broken, want.Violations, want.KeptOverlaps
						require.Equal(t, want, got, "cut at %v", place)
					}
				})
			})
		}
	}
	require.Greater(t, judged, 1000)
}

func TestPartsJudgeTheirQueriesByAllWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writer, reader := newScript(false), newScript(false)
		writer.file(a)
		reader.query()
		time.Sleep(time.Second)
		reader.query(a)
		require.Contains(t, Judge(reader.History(), Options{}).Broken, Phantom)
		exact, _, err := judgeSplit(t, 1, 0, writer.History(), reader.History())
		require.NoError(t, err)
		require.Contains(t, exact.Broken, Visible)
		skewed, _, err := judgeSplit(t, 1, 5*time.Millisecond, writer.History(), reader.History())
		require.NoError(t, err)
		require.True(t, skewed.OK(), "%v", skewed)
	})
}

func TestAShareGetsAFlightFromElsewhereOnlyAsTheEvidenceForARefusal(t *testing.T) {
	for _, planted := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			east, west := newScript(planted), newScript(planted)
			blocker, bystander := newTrip("b", "blocker", cell{90, 1}), newTrip("b", "bystander", cell{95, 1})
			east.file(blocker, bystander)
			west.file(a)
			west.put(newTrip("a", "corridor", cell{5, 0}, cell{90, 1}), "", http.StatusConflict, pick(west, []trip{blocker}, []trip{blocker, bystander})...)
			report, calls, err := judgeSplit(t, 50, 0, east.History(), west.History())
			require.NoError(t, err)
			require.Equal(t, []int{2, 3}, calls)
			require.Equal(t, planted, report.Broken[TrueRefusal] > 0)
			require.Equal(t, !planted, report.OK(), "%v", report)
		})
	}
}

func TestAStreamIsJudgedAcrossShares(t *testing.T) {
	near, distant := newTrip("a", "near", cell{0, 0}), newTrip("a", "distant", cell{90, 0})
	tail := make([]trip, 2*tailEvents)
	for i := range tail {
		tail[i] = newTrip("a", "tail"+string(rune('a'+i)), cell{0, 1 + i})
	}
	for rule, order := range map[Rule][]trip{"": {near, distant}, EventOrder: {distant, near}, EventGap: {near}} {
		synctest.Test(t, func(t *testing.T) {
			s := newScript(false)
			s.exchange("b", http.MethodPut, "/v1/subscriptions/east", "", object{"area": object{"polygon": square(89, 92)}}, http.StatusCreated, nil)
			stream := s.subscribe()
			s.file(append([]trip{near, distant}, tail...)...)
			for _, heard := range append(order, tail...) {
				audience := map[bool]string{false: "street", true: "east"}[heard.id == distant.id]
				stream.Event("change", heard.token, encode(object{"change": "put", "reservation": s.entries(heard)[0], "subscriptions": []string{audience}}))
			}
			report, _, err := judgeSplit(t, 50, 0, s.History(), NewRecorder().History())
			require.NoError(t, err)
			require.Equal(t, rule == "", report.OK(), "%v", report)
			require.True(t, rule == "" || report.Broken[rule] > 0, "%v", report)
		})
	}
}

// A share gets none of the events of other places, but for those that tell it how far a stream had come.
func TestAShareFollowsAStreamThatResumesFromAnEventElsewhere(t *testing.T) {
	lost, distant := newTrip("a", "lost", cell{0, 0}), newTrip("a", "distant", cell{90, 0})
	for _, from := range []string{"its last event", "an earlier event"} {
		for _, planted := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				s := newScript(planted)
				s.exchange("b", http.MethodPut, "/v1/subscriptions/east", "", object{"area": object{"polygon": square(89, 92)}}, http.StatusCreated, nil)
				stream := s.subscribe()
				s.file(distant)
				s.cancel(distant, http.StatusOK)
				stream.Event("change", "east", encode(object{"change": "put", "reservation": s.entries(distant)[0], "subscriptions": []string{"east"}}))
				stream.Event("change", "gone", encode(object{"change": "removed", "reservation": s.entries(distant)[0], "subscriptions": []string{"east"}}))
				if from == "an earlier event" {
					stream.Event("", "later", nil)
				}
				time.Sleep(time.Millisecond)
				s.file(lost)
				stream = s.connect("gone")
				s.file(b)
				s.send(stream, "put", pick(s, []trip{lost, b}, []trip{b})...)
				report, _, err := judgeSplit(t, 50, 0, s.History(), NewRecorder().History())
				require.NoError(t, err)
				require.Equal(t, pick(s, nil, map[Rule]int{EventGap: 1}), report.Broken, "from %s: %v", from, report)
			})
		}
	}
}
