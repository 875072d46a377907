// Record writes the logs that hold later programs to this one's rules. Run it once, at a release:
//
//	go run ./internal/rig/recorded/record internal/rules/index/testdata/RELEASE.logs.gz
//
// It runs the project's own tests with a tap on the index, and judges each log that they sent from
// an empty state. Arguments after the file replace those that it gives to 'go test'.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"

	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/rig/recorded"
)

func main() {
	check := flag.Bool("check", false, "replay the file, and do not write it")
	flag.Parse()
	var err error
	switch {
	case flag.NArg() == 0:
		err = errors.New("usage: record [-check] FILE [ARGUMENTS OF 'go test']")
	case *check:
		err = replay(flag.Arg(0))
	default:
		err = record(flag.Arg(0), flag.Args()[1:])
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func record(path string, tests []string) error {
	if len(tests) == 0 {
		tests = []string{
			"./internal/rules/index", "./internal/rules/standard/registry", "./internal/serve/f3548",
			"./internal/provider", "./internal/provider/restrictions", "./internal/provider/shifts",
		}
	}
	dir, err := os.MkdirTemp("", "airpact-record")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	sent, err := tap(dir, tests)
	if err != nil {
		return err
	}
	var kept []recorded.Recording
	for _, l := range choose(sent) {
		switch err := l.Judge(); {
		case errors.As(err, new(versions.TooNewError)): // The next release will pass that gate.
		case err != nil:
			return fmt.Errorf("%s: %w", l.Name, err)
		default:
			kept = append(kept, l)
		}
	}
	if err := recorded.Write(path, kept); err != nil {
		return err
	}
	fmt.Printf("Kept %d of %d logs.\n", len(kept), len(sent))
	return replay(path)
}

func replay(path string) error {
	logs, err := recorded.Read(path)
	if err != nil {
		return err
	}
	if len(logs) == 0 {
		return fmt.Errorf("%s has no logs", path)
	}
	for _, l := range logs {
		if _, _, err := l.Replay(); err != nil {
			return fmt.Errorf("%s: %w", l.Name, err)
		}
	}
	return nil
}
