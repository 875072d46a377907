package sim

// This file judges a run. Each of several parts judges one share of the ground, for them all.

import (
	"context"
	"encoding/gob"
	"io"
	"time"

	"github.com/airpact/airpact/internal/rig/check"
)

func judge(ctx context.Context, config Config, parts *meeting, history *check.History) (report *check.Report, err error) {
	began := time.Now()
	if config.Parts == 1 {
		report = check.Judge(history, check.Options{})
	} else if report, err = judgeByPlace(ctx, config, parts, history); err != nil {
		return nil, err
	}
	config.sayf("checked every answer in %.1f s", time.Since(began).Seconds())
	return report, nil
}

func judgeByPlace(ctx context.Context, config Config, parts *meeting, history *check.History) (*check.Report, error) {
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
	config.sayf("sharing out the answers by place; the parts' clocks agree to %v", parts.skew)
	shares := make([]*check.History, config.Parts)
	err = parts.swap(ctx, "shares", func(share int, w io.Writer) error {
		var named []string
		for _, list := range lists {
			named = append(named, list[share]...)
		}
		return split.Share(share, named, parts.skew).Save(w)
	}, func(part int, r io.Reader) (err error) {
		shares[part], err = check.Load(r)
		return err
	})
	if err != nil {
		return nil, err
	}
	report, found := check.JudgeShare(shares)
	var versions []check.Version
	err = parts.swap(ctx, "versions", func(part int, w io.Writer) error { return gob.NewEncoder(w).Encode(found[part]) }, func(_ int, r io.Reader) error {
		var more []check.Version
		err := gob.NewDecoder(r).Decode(&more)
		versions = append(versions, more...)
		return err
	})
	if err != nil {
		return nil, err
	}
	report.Add(split.Judge(versions))
	return report, nil
}
