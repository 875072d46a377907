package main

import (
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/rig/recorded"
	"github.com/airpact/airpact/internal/rig/variant"
)

// taps make each Index write a file in $AIRPACT_TAP: its test's name and its charter, and then each party and
// command. A test's first twelve are tapped, each for its first 256 KiB.
var taps = []variant.Edit{
	{File: "internal/rules/index/index.go", Old: "type Index struct {", New: "type Index struct {\n tap"},
	{File: "internal/rules/index/index.go", Old: "	p := prepared.(*Prepared)\n", New: "	p := prepared.(*Prepared)\n x.Tap(party, p.data)\n"},
	{File: "internal/rules/standard/registry/machine.go", Old: "	if v := m.index.Pay(", New: "	m.index.Tap(party, p.data)\n if v := m.index.Pay("},
	{File: "internal/rules/index/index.go", Old: "&Index{first: r", New: "&Index{tap: tap{test: tappedTest()}, first: r"},
	{File: "internal/rules/index/tap.go", New: `package index

		import ("encoding/gob"; "os"; "regexp"; "runtime/debug"; "sync"; "sync/atomic")

		type tap struct {
			test     string
			tapping  sync.Mutex
			tapped   *gob.Encoder
			tapBytes int
		}

		var tapsOf, testInStack = new(sync.Map), regexp.MustCompile("\\w+\\.Test\\w+")

		func tappedTest() string {
			test := string(testInStack.Find(debug.Stack()))
			if count, _ := tapsOf.LoadOrStore(test, new(atomic.Int64)); count.(*atomic.Int64).Add(1) > 12 {
				return ""
			}
			return test
		}

		func (x *Index) Tap(party string, command []byte) {
			type step struct { Party string; Command []byte }
			x.tapping.Lock()
			defer x.tapping.Unlock()
			if x.test == "" || x.tapBytes > 256<<10 || len(command) == 0 {
				return
			}
			if x.tapped == nil {
				file, err := os.CreateTemp(os.Getenv("AIRPACT_TAP"), "*.tap")
				if err != nil {
					panic(err)
				}
				x.tapped = gob.NewEncoder(file)
				x.tapped.Encode(step{x.test, x.first.charter.JSON()})
			}
			x.tapBytes += len(command)
			if err := x.tapped.Encode(step{party, command}); err != nil {
				panic(err)
			}
		}`},
}

// tap runs tests, and returns the logs that they sent, not yet judged.
func tap(dir string, tests []string) (logs []recorded.Recording, err error) {
	command, err := variant.Go(dir, taps, "test", append([]string{"-count=1", "-vet=off"}, tests...)...)
	if err != nil {
		return nil, err
	}
	command.Env, command.Stdout, command.Stderr = append(command.Environ(), "AIRPACT_TAP="+dir), os.Stdout, os.Stderr
	if err := command.Run(); err != nil {
		return nil, fmt.Errorf("run the tests: %w", err)
	}
	paths, _ := filepath.Glob(filepath.Join(dir, "*.tap")) // The pattern is well formed.
	for _, path := range paths {
		l, err := readTap(path)
		if err != nil {
			return nil, err
		}
		logs = append(logs, l)
	}
	return logs, nil
}

func readTap(path string) (l recorded.Recording, err error) {
	file, err := os.Open(path)
	if err != nil {
		return l, err
	}
	defer file.Close()
	for steps := gob.NewDecoder(file); ; {
		var step recorded.Step
		switch err := steps.Decode(&step); {
		case errors.Is(err, io.EOF):
			return l, nil
		case err != nil:
			return l, err
		case l.Name == "":
			l.Name, l.Charter = step.Party, step.Command
		default:
			l.Log = append(l.Log, step)
		}
	}
}

// choose keeps each test's two longest logs, of those that reach the newest rules. Earlier releases recorded the others.
func choose(logs []recorded.Recording) (kept []recorded.Recording) {
	first, newest := versions.Pool(versions.First).Formats(), versions.Newest.Formats() // A test's pool is in the newest version, which takes both.
	isNewest := func(s recorded.Step) bool {
		return slices.Contains([]byte{first.Index, first.Standard, newest.Index, newest.Standard}, s.Command[0])
	}
	slices.SortFunc(logs, func(a, b recorded.Recording) int { return cmp.Or(cmp.Compare(a.Name, b.Name), len(b.Log)-len(a.Log)) })
	counts := map[string]int{}
	for _, l := range logs {
		if counts[l.Name] < 2 && slices.ContainsFunc(l.Log, isNewest) {
			counts[l.Name]++
			kept = append(kept, l)
		}
	}
	return kept
}
