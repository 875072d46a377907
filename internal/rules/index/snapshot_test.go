package index

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"golang.org/x/sys/cpu"

	"github.com/airpact/airpact/internal/base/effort"
)

func busyPool(t require.TestingT) pool {
	p := newPool(t)
	newTraffic(p, 3).record(150)
	return p
}

func TestSnapshotIsOfTheMomentItWasTaken(t *testing.T) {
	p, other := busyPool(t), emptyPool(t)
	hash, empty := p.Hash(), other.Hash()
	write, release := p.Snapshot()
	defer release()
	log, _ := newTraffic(p, 4).record(500)
	var b bytes.Buffer
	require.NoError(t, write(&b))
	require.NoError(t, other.Restore(&b, hash))
	for _, c := range log {
		other.Apply(c.Party, other.Prepare(c.Party, c.Command))
	}
	require.Equal(t, p.Hash(), other.Hash())
	other.Reset()
	require.Equal(t, empty, other.Hash())
}

// Any byte that can change without changing the hash is state that the hash misses.
func TestDoctoredSnapshotIsRefused(t *testing.T) {
	t.Parallel()
	p := newPool(t)
	f := p.fly("a", flight("f", pad(0, hour)))
	p.must(Done, "a", stray(f, Contingent, pad(0, minute)))
	p.must(Done, "b", &Close{ID: p.file("b", flight("closed", pad(hour, 2*hour))).ID, State: Ended})
	p.must(Refused, "c", flight("claim", pad(minute, hour)).priority(1))
	p.must(Done, "d", &Terms{Closures: []Closure{{1, 2, 3}}})
	good, hash := p.snapshot(), p.Hash()
	for i := range good {
		doctored := slices.Clone(good)
		doctored[i] ^= 2
		if p.Restore(bytes.NewReader(doctored), hash) == nil {
			require.Equal(t, good, p.snapshot(), "byte %d", i)
		}
		if i%16 == 0 {
			require.Error(t, p.Restore(bytes.NewReader(good[:i]), hash))
		}
	}
	require.Equal(t, hash, p.Hash())
}

func TestEntryCannotHideInASnapshotByRepeating(t *testing.T) {
	forged := newPool(t).file("a", flight("f", pad(0, hour)))
	p := newPool(t)
	good := p.snapshot()
	doctored, block := good[:len(good)-4], bytes.Repeat(forged.Append(nil), 1<<10)
	for range 1 << 6 {
		doctored = append(binary.LittleEndian.AppendUint32(doctored, uint32(len(block))), block...)
	}
	require.ErrorIs(t, p.Restore(bytes.NewReader(append(doctored, 0, 0, 0, 0)), p.Hash()), errEncoding)
}

func TestVerifyFindsAnOverlap(t *testing.T) {
	p := newPool(t)
	twin := *p.file("a", flight("f", pad(0, hour)))
	twin.ID = idOf("twin")
	p.state.Load().write(row{}, &twin, newShape(twin.Plan))
	require.ErrorContains(t, p.Verify(), twin.ID.String())
}

func TestEntryRoundTrips(t *testing.T) {
	entries, _ := busyPool(t).All()
	for e := range entries {
		read, err := DecodeEntry(e.Append(nil))
		require.NoError(t, err)
		read.weight = weigh(read.Plan)
		require.Equal(t, e, read)
	}
}

// TestReplay is also the half of TestBuildsAgree that runs in each build.
func TestReplay(t *testing.T) {
	path := os.Getenv("AIRPACT_REPLAY")
	if path == "" {
		t.Skip("TestBuildsAgree runs this")
	}
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	var log []logged
	require.NoError(t, json.Unmarshal(text, &log))
	p := newPool(t)
	for _, c := range log {
		p.Apply(c.Party, p.Prepare(c.Party, c.Command))
	}
	fmt.Printf("hash %x %v\n", p.Hash(), p.Usage("a"))
}

func TestBuildsAgree(t *testing.T) {
	effort.NeedsFull(t)
	if runtime.GOARCH != "amd64" || !cpu.X86.HasFMA || !cpu.X86.HasAVX2 {
		t.Skip("this processor cannot run a GOAMD64=v3 build")
	}
	t.Parallel()
	p, path := newPool(t), filepath.Join(t.TempDir(), "log.json")
	log, _ := newTraffic(p, 5).record(10_000)
	text, err := json.Marshal(log)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, text, 0o600))
	for _, level := range []string{"GOAMD64=v1", "GOAMD64=v3"} {
		command := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-v", "-count=1", "-run=^TestReplay$", ".")
		command.Env = append(os.Environ(), level, "AIRPACT_REPLAY="+path)
		out, err := command.CombinedOutput()
		require.NoError(t, err, "%s", out)
		require.Contains(t, string(out), fmt.Sprintf("hash %x %v\n", p.Hash(), p.Usage("a")), level)
	}
}

// FuzzCommand feeds any bytes to a busy index, twice. The state must stay
// sound, and come back from its own snapshot.
func FuzzCommand(f *testing.F) {
	p := busyPool(f)
	start, hash := p.snapshot(), p.Hash()
	log, _ := newTraffic(p, 6).record(200)
	for _, c := range log {
		f.Add(uint8(slices.Index(parties, c.Party)), c.Command)
	}
	u := p.Charter().ProposeUpdate(p.Charter().Provider("a"))
	u.Sign(keyOf("a"))
	for _, c := range []Command{&Update{u, 1}, &Update{}, &Amend{}, &Commit{}, &Stray{}} {
		f.Add(uint8(0), Encode(c))
	}
	f.Fuzz(func(t *testing.T, who uint8, command []byte) {
		p, party := pool{p.Index, t}, parties[int(who)%len(parties)]
		require.NoError(t, p.Restore(bytes.NewReader(start), hash))
		for range 2 {
			v := p.Apply(party, p.Prepare(party, command)).(*Verdict)
			require.Equal(t, v.Outcome.OK(), v.Reason == "")
		}
		p.tick(minute)
		require.NoError(t, p.Verify())
		p.reload()
	})
}

func FuzzRestore(f *testing.F) {
	p := busyPool(f)
	hash := p.Hash()
	f.Add(p.snapshot())
	f.Fuzz(func(t *testing.T, snapshot []byte) {
		if p.Restore(bytes.NewReader(snapshot), hash) == nil {
			require.NoError(t, p.Verify())
		}
		require.Equal(t, hash, p.Hash())
	})
}
