package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/serve/console/health"
)

// statusWait is how long a node has to give its status.
const statusWait = 2 * time.Second

// nodeReport is a node's status, or why there is none.
type nodeReport struct {
	Name   string         `json:"name,omitempty"`
	URL    string         `json:"url"`
	Status *client.Status `json:"status,omitempty"`
	Error  string         `json:"error,omitempty"`
}

func statusCommand() *cobra.Command {
	var o operator
	return o.providerCommand(&cobra.Command{
		Use:   "status",
		Short: "Show who leads, who lags, and whether all providers agree on the index",
		Long: `Ask every node of a local pool, or those that --url names. A provider agrees if it
has just signed the same state of the index as a majority. The exit status is 1
unless all agree and clearances are certified. It needs no credential. With the provider's own, it also lists the
latest backups, restores, new nodes and rotations.`,
		Args: cobra.NoArgs,
	}, func(ctx context.Context, _ []string) error {
		reports, err := o.askNodes(ctx)
		if err != nil {
			return err
		}
		var accounts []client.Status
		for _, r := range reports {
			if r.Status != nil {
				accounts = append(accounts, *r.Status)
			}
		}
		verdict := health.Judge(accounts...)
		err = o.show(struct {
			health.Pool
			Nodes []nodeReport `json:"nodes"`
		}{verdict, reports}, nil, func() {
			o.showNodes(reports)
			o.showEvents(accounts)
			o.showUpgrade(accounts)
			o.showProviders(verdict)
		})
		switch {
		case len(accounts) == 0:
			return fmt.Errorf("no node answers: %s\nA local pool starts with 'airpact up' or 'airpact demo'", reports[0].Error)
		case !verdict.Agreed:
			return errors.New("not every provider has signed the latest state of the index")
		case verdict.Assurance == client.Majority:
			return errors.New("the pool is not certifying clearances")
		}
		return err
	})
}

func (o *operator) askNodes(ctx context.Context) ([]nodeReport, error) {
	var reports []nodeReport
	var clients []*client.Client
	for i, url := range o.urls {
		reports, clients = append(reports, nodeReport{URL: url}), append(clients, o.client.At(i))
	}
	if len(o.urls) == 0 {
		local, err := o.localPool()
		if err != nil {
			return nil, err
		}
		for _, p := range local.Providers {
			config := client.Config{URLs: p.URLs(), TLS: p.TLS(), NoRetry: true}
			if p.ID == cmp.Or(o.provider, local.Providers[0].ID) && o.role == "provider" {
				config.Token = p.Credentials.Provider
			}
			c, err := client.New(config)
			if err != nil {
				return nil, err
			}
			defer c.Close()
			for i, n := range p.Nodes {
				reports, clients = append(reports, nodeReport{Name: n.Name, URL: n.URL}), append(clients, c.At(i))
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, statusWait)
	defer cancel()
	var asking sync.WaitGroup
	for i, c := range clients {
		asking.Go(func() {
			if status, err := c.Status(ctx); err != nil {
				reports[i].Error = err.Error()
			} else {
				reports[i].Name, reports[i].Status = status.Node, status
			}
		})
	}
	asking.Wait()
	return reports, nil
}

func (o *operator) showNodes(reports []nodeReport) {
	rows := [][]string{{"NODE", "URL", "INDEX", "APPLIED", "BOOK", "RELEASE", "STATE"}}
	for _, r := range reports {
		s := r.Status
		if s == nil {
			rows = append(rows, []string{cmp.Or(r.Name, "-"), r.URL, "-", "-", "-", "-", "NO ANSWER"})
			continue
		}
		state := "ready"
		if !s.Ready {
			state = "NOT READY: waiting for " + cmp.Or(s.Index.Waiting, s.Book.Waiting, "its start or stop")
		} else if waiting := cmp.Or(s.Index.Waiting, s.Book.Waiting); waiting != "" {
			state += ", but waiting for " + waiting
		}
		rows = append(rows, []string{r.Name, r.URL, roleIn(s.Index, s.Node), strconv.FormatUint(s.Index.Applied, 10), roleIn(s.Book, s.Node), s.Version, state})
	}
	o.table(rows)
	for _, r := range reports {
		if r.Status != nil {
			for _, alarm := range slices.Concat(r.Status.Index.Alarms, r.Status.Book.Alarms) {
				o.sayf("ALARM at %s: %s %s: %s", r.Name, alarm.Kind, alarm.Party, alarm.Message)
			}
		}
	}
}

// showEvents prints those of the first node that gave any, since siblings share them.
func (o *operator) showEvents(accounts []client.Status) {
	i := slices.IndexFunc(accounts, func(s client.Status) bool { return len(s.Events) > 0 })
	if i < 0 {
		return
	}
	rows := [][]string{{"WHEN", "AT " + accounts[i].Provider, "WHAT"}}
	for _, e := range accounts[i].Events {
		rows = append(rows, []string{utc(e.Time), e.Kind, e.What})
	}
	o.sayf("")
	o.table(rows)
}

func roleIn(log client.LogStatus, node string) string {
	switch {
	case log.Leader == node:
		return "leader"
	case log.Voter:
		return "seat"
	}
	return "mirror"
}

func (o *operator) showProviders(verdict health.Pool) {
	if len(verdict.Providers) == 0 {
		return
	}
	rows, agreeing := [][]string{{"PROVIDER", "SEAT", "ZONE", "BEHIND", "CHECKPOINT"}}, 0
	for _, p := range verdict.Providers {
		behind := "-"
		if p.Behind != nil {
			behind = strconv.FormatUint(*p.Behind, 10)
		}
		if p.Leads {
			p.Seat += " (leads)"
		}
		if p.State == health.Agrees {
			agreeing++
		}
		rows = append(rows, []string{p.ID, cmp.Or(p.Seat, "(vacant)"), cmp.Or(p.Zone, "-"), behind, p.State})
	}
	o.sayf("")
	o.table(rows)
	o.sayf("")
	switch verdict.Assurance {
	case client.Certified:
		o.sayf("New clearances are certified.")
	case client.Majority:
		o.sayf("New clearances have ONLY A MAJORITY: too few providers are voting to certify them, or a seat waits for a node of its provider.")
	}
	o.showRemedies(verdict)
	o.showSpread(verdict)
	if len(verdict.Slow) > 0 {
		o.sayf("These providers have SLOW disks or links, or have just stalled: %s.", strings.Join(verdict.Slow, ", "))
	}
	switch c := verdict.Checkpoint; {
	case c == nil:
		o.sayf("There is no checkpoint yet.")
	case verdict.Agreed:
		o.sayf("All %d providers agree on the index: entry %d, hash %.16s, %.1f s ago.", agreeing, c.Index, c.Hash, c.AgeS)
	default:
		o.sayf("%d of %d providers agree on the index. The last checkpoint is entry %d, hash %.16s, %.1f s ago.", agreeing, len(verdict.Providers), c.Index, c.Hash, c.AgeS)
	}
}

func (o *operator) showRemedies(verdict health.Pool) {
	for _, p := range verdict.Providers {
		if p.Remedy != "" {
			o.sayf("The seat of %s waits for a silent node. Start that node, or have %[1]s run this, with its own folder:", p.ID)
			o.sayf("  %s", p.Remedy)
		}
	}
}

func (o *operator) showSpread(verdict health.Pool) {
	switch {
	case verdict.Spread:
		o.sayf("The seats are spread: the pool outlasts the loss of any one zone.")
	case verdict.Unspread != "":
		o.sayf("The seats are NOT SPREAD: %s.", verdict.Unspread)
	}
}
