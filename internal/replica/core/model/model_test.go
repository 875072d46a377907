package model

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
)

// search explores every state of the model under some definitions, and returns spin's report.
func search(t *testing.T, file, definitions string) string {
	if _, err := exec.LookPath("spin"); err != nil {
		t.Skip("needs the spin model checker and a C compiler: apt-get install spin gcc")
	} else if testing.Short() {
		t.Skip("compiles and runs a model")
	}
	t.Parallel()
	model, err := os.ReadFile(file)
	require.NoError(t, err)
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, file), model, 0o600))
	run := func(command string) string {
		words := strings.Fields(command)
		cmd := exec.CommandContext(t.Context(), words[0], words[1:]...)
		cmd.Dir = dir
		output, err := cmd.CombinedOutput()
		require.NoError(t, err, "%s\n%s", command, output)
		return string(output)
	}
	optimize, tableBits := "-O0", "-w21"
	if effort.Long() {
		optimize, tableBits = "-O2", "-w24"
	}
	run("spin -D" + strings.ReplaceAll(definitions, " ", " -D") + " -a " + file)
	run("cc -w -DSAFETY -DNOREDUCE -o pan pan.c " + optimize)
	return run("./pan -n -m100000 " + tableBits)
}

func TestTheRuleIsSafe(t *testing.T) {
	sizes := []string{"TERMS=2 REBOOTS=1"}
	if effort.Long() {
		sizes = append(sizes, "TERMS=3 REBOOTS=1", "TERMS=2 REBOOTS=1 PER_TERM=2", "TERMS=2 REBOOTS=2 SHAKY=2")
	}
	for _, size := range sizes {
		t.Run(size, func(t *testing.T) {
			report := search(t, "return.pml", size)
			require.Contains(t, report, "errors: 0")
			require.NotContains(t, report, "Search not completed")
			require.NotContains(t, report, "depth too small")
		})
	}
}

func TestEachPartOfTheRuleIsNeeded(t *testing.T) {
	effort.NeedsFull(t)
	// With NO_READS the error is a lost entry or two leaders in a term. Without
	// the floor, two terms are enough for a stale read, and a loss takes three.
	broken := []string{"NO_RULE NO_READS TERMS=2", "NO_TARGET NO_READS TERMS=2", "NO_FLOOR TERMS=2", "NOT_ALL NO_READS TERMS=2", "ASK_EARLY NO_READS TERMS=2", "ANY_BALLOT NO_READS TERMS=2"}
	if effort.Long() {
		broken = append(broken, "NO_FLOOR NO_READS TERMS=3")
	}
	for _, rule := range broken {
		t.Run(rule, func(t *testing.T) {
			require.Contains(t, search(t, "return.pml", rule+" REBOOTS=1"), "pan:1: assertion violated")
		})
	}
}

func TestAPoolHasOneHistory(t *testing.T) {
	requireVerdicts(t, "founding.pml", []string{"SOME", "TOTAL"}, []string{"SEATS_ONLY", "TOTAL NO_GENESIS"})
}

// requireVerdicts demands a whole search with no error under some definitions, and an error under others.
func requireVerdicts(t *testing.T, file string, safe, broken []string) {
	for _, definitions := range slices.Concat(safe, broken) {
		t.Run(definitions, func(t *testing.T) {
			want := "pan:1: assertion violated"
			if slices.Contains(safe, definitions) {
				want = "errors: 0"
			}
			report := search(t, file, definitions)
			require.Contains(t, report, want)
			require.NotContains(t, report, "depth too small")
		})
	}
}

func TestARecoveryMayGoWithoutOneProvidersMirrors(t *testing.T) {
	effort.NeedsFull(t)
	safe := []string{"ENTRIES=3", "WITNESS COUNT_WITNESSES"}
	broken := []string{"OWN_MOVE", "BARE_VACANCY ENTRIES=3", "TWO_PROVIDERS ENTRIES=3", "ANY_NODE", "WITNESS", "ANNOUNCED UNHEEDED", "ANNOUNCED TWO_TOLD"}
	if effort.Long() {
		safe = append(safe, "ENTRIES=4", "ANNOUNCED ENTRIES=3")
	}
	requireVerdicts(t, "absent.pml", safe, broken)
}

func TestSiblingsMayVouchForACleanStop(t *testing.T) {
	effort.NeedsFull(t)
	safe := []string{"STARTS=3"}
	if effort.Long() {
		safe = append(safe, "STARTS=5")
	}
	requireVerdicts(t, "farewell.pml", safe, []string{"KEEP_NOTE", "ANY_ROUND", "ONE_VOUCHES", "MARK_ALONE", "CLAIM_ALONE", "UNSAVED"})
}

func TestASeatMayMoveWhileLeadersChange(t *testing.T) {
	effort.NeedsLong(t)
	requireVerdicts(t, "move.pml", []string{"LEADERS=2", "ANNOUNCED"}, []string{"ONE_WITNESS", "NO_WORD", "NO_LIMIT", "ANNOUNCED LATE"})
}

func TestARecoveryMayGoWithoutADepartedSeat(t *testing.T) {
	effort.NeedsFull(t)
	requireVerdicts(t, "departed.pml", []string{"SEATS=3", "SEATS=4", "SEATS=5", "TWO_STEPS AWAIT SEATS=3"},
		[]string{"COUNT_PAST", "COUNT_SELF", "HEARSAY", "TWO_LEAVE", "TWO_STEPS", "TWO_STEPS SEATS=3"})
}

func TestEveryMajorityTurnsAwayAMachineThatWasLeftBehind(t *testing.T) {
	effort.NeedsFull(t)
	requireVerdicts(t, "tenures.pml", []string{"AS_BUILT"}, []string{"WITHOUT_SEAT", "NO_INHERITING"})
}

func TestRebootedSeatsMayCountTheirDisksLate(t *testing.T) {
	effort.NeedsFull(t)
	requireVerdicts(t, "late.pml", []string{"AS_BUILT"}, []string{"ANY_TERM", "ANY_END"})
}

func TestOnlyAnOutsideWitnessLetsFourResumeSoonAfterTheFifthHasGone(t *testing.T) {
	effort.NeedsFull(t)
	requireVerdicts(t, "away.pml", []string{"COUNTER", "FOURTH"}, []string{"WAIT", "VACATE", "NOTE", "LEVEL", "FOLDER"})
}
