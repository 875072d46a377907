package main

// This file has the commands of someone who oversees a pool.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/rules/charter"
)

func observerCommand() *cobra.Command {
	return parentCommand("observer", "Keep and check a copy of the pool, with no vote and no book", observerInitCommand(), observerRunCommand())
}

func observerInitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "init", Short: "Make an observer's folder, with its key, its credential and its card", Args: cobra.NoArgs,
		Example: "  airpact observer init --dir city --id larkmoor --charters exported",
	}
	flags := cmd.Flags()
	dir, id := flags.String("dir", "", "the folder to make"), flags.String("id", "", "its id in the charter")
	name, listen := flags.String("name", "", "its name in the charter; by default the id"), flags.String("listen", "127.0.0.1:7900", "the `HOST:PORT` of its API")
	exported := flags.String("charters", "", "the `FOLDER` that 'airpact charter export' wrote")
	requireFlags(cmd, "dir", "id", "charters")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		charters, err := node.ReadCharters(*exported)
		if err != nil {
			return fmt.Errorf("--charters: %w", err)
		}
		if err := node.InitObserver(*dir, *id, *name, *listen, charters); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), `Charter digest: %s. Check that a second provider sees the same.
Send %s to a provider, which proposes: airpact charter propose --observer card.json
Then run: airpact observer run --dir %s
Its credential is in %s.
`, digest(charters.Present), filepath.Join(*dir, node.ObserverCardFile), *dir, filepath.Join(*dir, node.FirstCredentialFile))
		return nil
	}
	return cmd
}

func observerRunCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "run", Short: "Run an observer, in the foreground", Args: cobra.NoArgs}
	dir := cmd.Flags().String("dir", "", "the observer's folder")
	requireFlags(cmd, "dir")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		signal.Ignore(syscall.SIGPIPE, syscall.SIGHUP)
		return node.RunObserver(cmd.Context(), *dir, slog.New(slog.NewJSONHandler(cmd.ErrOrStderr(), nil)))
	}
	return cmd
}

func editRemoveObserver(c *charter.Charter, id string) error {
	i := slices.IndexFunc(c.Observers, func(o charter.Observer) bool { return o.ID == id })
	if i < 0 {
		return errors.New("no observer has that id")
	}
	c.Observers = slices.Delete(c.Observers, i, i+1)
	return nil
}

func editObserver(c *charter.Charter, path string) error {
	var card charter.Observer
	if err := node.ReadJSON(path, &card); err != nil {
		return err
	}
	_ = editRemoveObserver(c, card.ID) // if it exists, it is being replaced
	c.Observers = append(c.Observers, card)
	return nil
}

func listRestrictionsCommand() *cobra.Command {
	var o operator
	cmd := &cobra.Command{Use: "list", Short: "List every restriction that is in force or to come", Args: cobra.NoArgs}
	authority := cmd.Flags().String("authority", "", "only those of the authority with this `ID`")
	return o.mapCommand(cmd, func(ctx context.Context, _ []string) error {
		list, err := collect(o.client.Restrictions(ctx, *authority))
		if err != nil {
			return err
		}
		return o.show(map[string]any{"reservations": list}, func(f *features) { f.addReservations(list) }, func() {
			if len(list) == 0 {
				o.sayf("There are no restrictions.")
			} else {
				o.reservations(list)
			}
		})
	})
}

// historyDuring is 'history' for a period.
func (o *operator) historyDuring(ctx context.Context, from, until time.Time, areas []client.Area) error {
	past := new(client.Period)
	for _, area := range areas {
		more, err := o.client.HistoryDuring(ctx, from, until, area)
		if err == nil {
			err = past.Add(more)
		}
		if err != nil {
			return err
		}
	}
	inOrder := func(a, b client.Holding) int { return cmp.Or(a.From.Compare(b.From), cmp.Compare(a.ID, b.ID)) }
	slices.SortFunc(past.Holdings, inOrder)
	past.Holdings = slices.CompactFunc(past.Holdings, func(a, b client.Holding) bool { return inOrder(a, b) == 0 })
	return o.show(past, func(f *features) { f.addReservations(asReservations(past.Holdings)) }, func() {
		rows := [][]string{{"RESERVATION", "KIND", "PROVIDER", "STATE", "PRIORITY", "IN FORCE FROM", "UNTIL"}}
		for _, h := range past.Holdings {
			rows = append(rows, []string{h.ID, h.Kind, h.Provider, h.State, strconv.Itoa(h.Priority), utc(h.From), utc(h.Until)})
		}
		o.table(rows)
		o.notices(asReservations(past.Holdings))
		o.coverage(past.Coverage)
	})
}

func (p *printer) coverage(c client.Coverage) {
	for _, gap := range c.Gaps {
		p.sayf("This node has NO RECORD from %s until %s.", utc(gap.From), utc(gap.Until))
	}
	if len(c.Incomplete) > 0 {
		p.sayf("Some of what %s held is NOT recorded.", strings.Join(c.Incomplete, " and "))
	}
	if !c.Proved {
		p.sayf("A majority of the present charter's providers have NOT signed all of this.")
	}
}

func activityCommand() *cobra.Command {
	var (
		o           operator
		from, until time.Time
	)
	cmd := &cobra.Command{
		Use: "activity --from TIME", Short: "Report each provider's flights, priorities and conformance in a period",
		Example: "  airpact activity --from=-24h", Args: cobra.NoArgs,
	}
	periodFlags(cmd, &from, &until)
	requireFlags(cmd, "from")
	return o.providerCommand(cmd, func(ctx context.Context, _ []string) error {
		report, err := o.client.Activity(ctx, from, until)
		if err != nil {
			return err
		}
		return o.show(report, nil, func() {
			rows := [][]string{{"PROVIDER", "FLIGHTS", "ACTIVATED", "NONCONFORMING", "CONTINGENT", "ACTIVE FOR", "OFF NOMINAL FOR", "BY PRIORITY"}}
			lasting := func(seconds float64) string { return (time.Duration(seconds+0.5) * time.Second).String() }
			for _, p := range report.Providers {
				var priorities []string
				for _, use := range p.Priorities {
					priorities = append(priorities, fmt.Sprintf("%d at %d", use.Flights, use.Priority))
				}
				rows = append(rows, []string{
					p.Provider, strconv.Itoa(p.Flights), strconv.Itoa(p.Activated), strconv.Itoa(p.Nonconforming), strconv.Itoa(p.Contingent),
					lasting(p.ActiveS), lasting(p.OffNominalS), strings.Join(priorities, ", "),
				})
			}
			o.table(rows)
			o.coverage(report.Coverage)
		})
	})
}

func periodFlags(cmd *cobra.Command, from, until *time.Time) {
	*until = time.Now().Truncate(time.Minute)
	cmd.Flags().Func("from", "the first `TIME` of a period: -24h or 2027-03-01T17:00:00Z", setMoment(from))
	cmd.Flags().Func("until", "the `TIME` at which it ends; by default the start of this minute", setMoment(until))
}
