package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/node"
)

// The drones of an archive, each named for what it was doing when its pool was killed.
// Each has a place of its own, and the last is a standard intent that has half a minute left.
var aloftDrones = []string{"on-course", "strayed", "declared", "cancelled", "intent"}

// aloftPlace is 1.2 km east of the middle of a drone's plan for each step.
func aloftPlace(drone string, steps float64) client.LngLat {
	for i, name := range aloftDrones {
		if name == drone {
			return client.LngLat{-97.5 + 0.014*steps, 38.1 + 0.1*float64(i)}
		}
	}
	panic(drone)
}

func aloftVolumes(at client.LngLat, radiusM float64, from time.Time, length time.Duration) []client.Volume {
	return []client.Volume{{Circle: &client.Circle{Center: at, RadiusM: radiusM}, FloorM: 400, CeilingM: 450, Start: from, End: from.Add(length)}}
}

// Drones that were in the air under an earlier release keep their sky under this one.
func TestDronesKeepTheirSkyThroughAnUpgrade(t *testing.T) {
	t.Parallel()
	archives, err := filepath.Glob("testdata/aloft-*.zip")
	require.NoError(t, err)
	require.NotEmpty(t, archives)
	for _, archive := range archives {
		t.Run(filepath.Base(archive), func(t *testing.T) {
			p, was := unpackPool(t, archive)
			offset := time.Until(was.Stopped)
			require.NoError(t, p.Start(patient(t)))
			home, rival := nodeClient(t, p.Nodes[0]), nodeClient(t, p.Nodes[1])
			ask := func(drone string, steps float64) error {
				volumes := aloftVolumes(aloftPlace(drone, steps), 10, time.Now().Add(offset), time.Minute)
				_, err := rival.File(patient(t), uuid.NewString(), client.FlightRequest{Volumes: volumes})
				return err
			}
			requireClosed := func() {
				for drone, steps := range map[string]float64{"on-course": 0, "strayed": 1, "declared": 1, "cancelled": 0, "intent": 0} {
					require.NotNil(t, client.Refusal(ask(drone, steps)), "%s", drone)
				}
			}
			requireClosed()

			// By now every plan has ended, and nothing has been heard from any drone.
			p.Stop()
			offset += 3 * time.Minute
			for _, n := range p.Nodes {
				n.Args = []string{"--clock-offset-file", writeFile(t, offset.String())}
			}
			require.NoError(t, p.Start(patient(t)))
			requireClosed()

			strayed := was.Flights[1]
			moved := client.Position{Point: aloftPlace("strayed", 2), AltitudeM: 420, Time: time.Now().Add(offset)}
			_, err := home.ReportPositionWithPass(patient(t), strayed.Reservation, strayed.Pass, moved)
			require.NoError(t, err)
			require.NotNil(t, client.Refusal(ask("strayed", 2)))
			_, err = home.End(patient(t), strayed.ID)
			require.NoError(t, err)
			require.NoError(t, ask("strayed", 1))
			require.NoError(t, ask("strayed", 2))
			requireHealthy(t, p.Nodes...)
		})
	}
}

// TestArchiveAReleaseWithDronesInTheAir makes an archive for the test above. See CONTRIBUTING.md.
func TestArchiveAReleaseWithDronesInTheAir(t *testing.T) {
	version := os.Getenv("AIRPACT_ARCHIVE")
	if version == "" {
		t.Skip("set AIRPACT_ARCHIVE to a version, and AIRPACT_OLD_BINARY to its program")
	}
	p := newOldPool(t, lastRelease(t), 3, 1)
	require.NoError(t, p.Start(patient(t)))
	home, began := nodeClient(t, p.Nodes[0]), time.Now().Truncate(time.Second).UTC()
	var was answers
	for _, drone := range aloftDrones[:4] {
		_, err := home.File(patient(t), drone, client.FlightRequest{Volumes: aloftVolumes(aloftPlace(drone, 0), 800, began, 2*time.Minute)})
		require.NoError(t, err)
		flight, err := home.Activate(patient(t), drone)
		require.NoError(t, err)
		_, err = home.ReportPosition(patient(t), drone, client.Position{Point: aloftPlace(drone, 0), AltitudeM: 420, Time: time.Now()})
		require.NoError(t, err)
		was.Flights = append(was.Flights, flight)
	}
	_, err := home.ReportPosition(patient(t), "strayed", client.Position{Point: aloftPlace("strayed", 1), AltitudeM: 420, Time: time.Now()})
	require.NoError(t, err)
	_, err = home.Declare(patient(t), "declared", client.Declaration{
		State: client.StateContingent, Volumes: aloftVolumes(aloftPlace("declared", 1), 300, began, 9*time.Minute),
	})
	require.NoError(t, err)
	_, err = home.Cancel(patient(t), "cancelled")
	require.NoError(t, err)
	activateIntent(t, p, client.FlightRequest{Volumes: aloftVolumes(aloftPlace("intent", 0), 100, began, 30*time.Second)})

	for _, n := range p.Nodes {
		n.Kill()
	}
	was.Stopped = time.Now().UTC()
	require.NoError(t, node.WriteJSON(filepath.Join(p.Dir, answersFile), was))
	zipPool(t, p.Dir, "testdata/aloft-"+version+".zip")
}

func activateIntent(t *testing.T, p *pool.Pool, plan client.FlightRequest) {
	n := p.Nodes[0]
	bearer := strings.TrimSpace(airpact(t, "token", "--dir", p.Dir, "--provider", n.Provider, "--sub", "uss", "--scope", "utm.strategic_coordination"))
	u, path := &standardUSS{t: t, dss: n}, "/dss/v1/operational_intent_references/"+uuid.NewString()
	intent := object{"extents": []object{extentOf(plan)}, "state": "Accepted", "uss_base_url": "https://127.0.0.1:1", "priority": 0}
	status, answer := u.call(bearer, http.MethodPut, path, intent)
	require.Equal(t, http.StatusCreated, status, answer.Raw)
	intent["state"], intent["new_subscription"] = "Activated", object{"uss_base_url": "https://127.0.0.1:1"}
	status, answer = u.call(bearer, http.MethodPut, path+"/"+answer.Get("operational_intent_reference.ovn").String(), intent)
	require.Equal(t, http.StatusOK, status, answer.Raw)
}
