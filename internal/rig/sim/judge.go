package sim

// This file judges a run. Each of several parts judges one share of the ground, for them all.

import (
	"bufio"
	"context"
	"encoding/gob"
	"fmt"
	"io"
	"math"
	"os"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/airpact/airpact/internal/rig/check"
	"github.com/airpact/airpact/internal/rig/sim/meter"
)

// judge reads what the recorder has postponed, empties the recorder and judges all that was in it.
func judge(ctx context.Context, config Config, parts *meeting, recorder *check.Recorder) (report *check.Report, err error) {
	began := time.Now()
	step := func(format string, args ...any) {
		config.sayf("judging, after %.1f s, with %d MB in use: %s", time.Since(began).Seconds(), meter.LiveHeap()/1e6, fmt.Sprintf(format, args...))
	}
	spilled, err := recorder.Resume()
	if err != nil {
		return nil, err
	}
	history := recorder.History()
	recorder.Empty()
	step("read the answers, %d MB of them from disk", spilled/1e6)
	if config.Parts == 1 {
		report = check.Judge(history, check.Options{})
	} else if report, err = judgeByPlace(ctx, parts, history, step); err != nil {
		return nil, err
	}
	config.sayf("checked every answer in %.1f s", time.Since(began).Seconds())
	return report, nil
}

// judgeByPlace holds only one of three large things at a time: this part's history, its share of all histories, and its streams.
func judgeByPlace(ctx context.Context, parts *meeting, history *check.History, step func(string, ...any)) (*check.Report, error) {
	files := make([]*os.File, parts.parts+1) // one for each share, and one for the streams
	for i := range files {
		var err error
		if files[i], err = check.Scratch(); err != nil {
			return nil, err
		}
		defer files[i].Close()
	}
	report, err := shareOut(ctx, parts, history, files)
	if err != nil {
		return nil, err
	}
	runtime.GC()
	step("sorted them by place, into %d MB on disk; the parts' clocks agree to %v", sizeOfAll(files)/1e6, parts.skew)

	share := check.NewShare(parts.parts)
	give := func(to int, w io.Writer) error {
		_, err := io.Copy(w, fromStart(files[to]))
		return err
	}
	if err := parts.swap(ctx, "shares", give, share.Read); err != nil {
		return nil, err
	}
	step("fetched this part's share")
	ofShare, found := share.Judge()
	step("judged the share")
	report.Add(ofShare)

	versions := make([][]check.Version, parts.parts)
	err = parts.swap(ctx, "versions",
		func(to int, w io.Writer) error { return gob.NewEncoder(w).Encode(found[to]) },
		func(from int, r io.Reader) error { return gob.NewDecoder(r).Decode(&versions[from]) })
	if err != nil {
		return nil, err
	}
	ofStreams, err := check.JudgeStreamOrder(fromStart(files[parts.parts]), slices.Concat(versions...))
	if err != nil {
		return nil, err
	}
	report.Add(ofStreams)
	return report, nil
}

// shareOut writes the history to the files, and judges what needs no other part.
func shareOut(ctx context.Context, parts *meeting, history *check.History, files []*os.File) (*check.Report, error) {
	surveys, err := exchange(ctx, parts, "surveys", history.Survey(), true)
	if err != nil {
		return nil, err
	}
	split, err := history.Split(check.NewCut(surveys))
	if err != nil {
		return nil, err
	}
	lists, err := exchange(ctx, parts, "names", split.Named(), true)
	if err != nil {
		return nil, err
	}
	var writing errgroup.Group
	for share, file := range files {
		writing.Go(func() error {
			if share == parts.parts {
				return split.WriteStreams(file)
			}
			var named []string
			for _, list := range lists {
				named = append(named, list[share]...)
			}
			return split.WriteShare(file, share, named, parts.skew)
		})
	}
	report := split.Judge()
	if err := writing.Wait(); err != nil {
		return nil, fmt.Errorf("sort the answers by place: %w", err)
	}
	return report, nil
}

func fromStart(file *os.File) io.Reader {
	return bufio.NewReaderSize(io.NewSectionReader(file, 0, math.MaxInt64), 1<<20)
}

func sizeOfAll(files []*os.File) (bytes int64) {
	for _, file := range files {
		if info, err := file.Stat(); err == nil {
			bytes += info.Size()
		}
	}
	return bytes
}
