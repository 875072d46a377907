package geo

import (
	"crypto/sha256"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/cpu"

	"github.com/airpact/airpact/internal/base/effort"
)

// recordedBits is the hash of what writeVerdicts writes. Every build on every
// processor must give it. If a change alters it, replicas of two releases could
// disagree, so that change needs a new format for the log.
const recordedBits = "63227451f9f6496bce2d3dd3093c0386f7a5d4c1800172d551ebb7481c61fde1"

// writeVerdicts writes derived values to the bit. It makes its input with integers,
// and finds by bisection the very float at which a verdict changes.
func writeVerdicts(t *testing.T, w io.Writer) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		lng, lat, size := r.Int64N(3500e6)-1750e6, r.Int64N(1760e6)-880e6, int64(1000)<<r.IntN(11)
		at := func(x, y int64) LngLat { return LngLat{float64(lng+x) / 1e7, float64(lat+y) / 1e7} }
		teeth := 2 + r.Int64N(50)
		corners := []LngLat{at(size, -size), at(0, -size)}
		for k := range teeth {
			corners = append(corners, at(k*size/(teeth-1), r.Int64N(size)))
		}
		center := at(-size-r.Int64N(size), r.Int64N(size))
		p := mustPlan(t, polygon(corners...), circle(center, 0.01))
		low, high := math.Float64bits(0.01), math.Float64bits(MaxRadiusM)
		for low < high {
			mid := low + (high-low)/2
			if Overlap(p, 0, mustPlan(t, circle(center, math.Float64frombits(mid))), 0) {
				high = mid
			} else {
				low = mid + 1
			}
		}
		points, trees := make([]vec, p.Vertices()), []tree(nil)
		for i, v := range p.volumes {
			o := p.outline(i, new(room))
			if copy(points[v.first:], o.ring); o.tree != nil {
				trees = append(trees, *o.tree)
			}
		}
		fmt.Fprintln(w, points, trees, p.Box(0), p.Box(1), p.AreaKm2(0), low, StaysWithin(p, 0, p, 5000))
	}
}

func TestRecordedBits(t *testing.T) {
	hash := sha256.New()
	writeVerdicts(t, hash)
	require.Equal(t, recordedBits, fmt.Sprintf("%x", hash.Sum(nil)))
}

func goCommand(t *testing.T, environment string, args ...string) string {
	command := exec.CommandContext(t.Context(), "go", args...)
	command.Env = append(os.Environ(), environment)
	out, err := command.CombinedOutput()
	require.NoError(t, err, "%s", out)
	return string(out)
}

func TestBuildsForOldAndNewProcessorsAgree(t *testing.T) {
	effort.NeedsFull(t)
	if runtime.GOARCH != "amd64" || !cpu.X86.HasFMA || !cpu.X86.HasAVX2 {
		t.Skip("this processor cannot run a GOAMD64=v3 build")
	}
	t.Parallel()
	for _, level := range []string{"GOAMD64=v1", "GOAMD64=v3"} {
		require.Contains(t, goCommand(t, level, "test", "-vet=off", "-v", "-run=^TestRecordedBits$", "."), "--- PASS: TestRecordedBits")
	}
}

func TestNothingFusesOnArm64(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	assembly := goCommand(t, "GOARCH=arm64", "build", "-gcflags=-S", ".")
	require.Contains(t, assembly, "FMULD")
	require.Empty(t, regexp.MustCompile(`\(\S+\)\tFN?M(ADD|SUB)[DS]`).FindAllString(assembly, 20))
	require.Empty(t, regexp.MustCompile(`CALL\tmath\.\w+`).FindAllString(assembly, 20), "package math differs between processors")
}
