package main

// This file has the commands by which a provider oversees its operators.

import (
	"context"
	"fmt"
	"iter"
	"net/http"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/airpact/airpact/client"
)

func operatorsCommand() *cobra.Command {
	cmd := parentCommand("operators", "See and limit what a provider's operators hold",
		operatorsListCommand(), operatorsFlightsCommand(), operatorsWhoseCommand(), operatorsCancelCommand(),
		operatorsLimitCommand(),
		suspensionCommand("suspend", "Stop an operator from filing, changing and activating flights on the ground", true),
		suspensionCommand("resume", "End an operator's suspension", false))
	cmd.Long = `See and limit what a provider's operators hold. Each command needs the provider's
own credential, and uses it by default. Rivals learn nothing of any of this.`
	return cmd
}

// providerCommand is command, with the provider's own credential as the default.
func (o *operator) providerCommand(cmd *cobra.Command, run func(ctx context.Context, args []string) error) *cobra.Command {
	as := o.command(cmd, run).Flags().Lookup("as")
	o.role, as.DefValue = "provider", "provider"
	return cmd
}

func collect[T any](items iter.Seq2[T, error]) ([]T, error) {
	all := []T{}
	for item, err := range items {
		if err != nil {
			return nil, err
		}
		all = append(all, item)
	}
	return all, nil
}

func operatorsListCommand() *cobra.Command {
	var o operator
	cmd := &cobra.Command{Use: "list", Short: "List the operators, with their usage and limits", Args: cobra.NoArgs}
	return o.providerCommand(cmd, func(ctx context.Context, _ []string) error {
		operators, err := collect(o.client.Operators(ctx))
		if err != nil {
			return err
		}
		return o.show(client.OperatorList{Operators: operators}, nil, func() { o.operatorTable(operators...) })
	})
}

func (o *operator) operatorTable(operators ...client.Operator) {
	limit := func(n int) string {
		if n == 0 {
			return "any"
		}
		return strconv.Itoa(n)
	}
	rows := [][]string{{"OPERATOR", "STATE", "FLIGHTS", "HELD KM²·H", "STORED MiB", "FILED MiB/DAY", "VOLUME KM²", "SUBSCRIPTIONS", "STREAMS", "REQUESTS/S"}}
	for _, each := range operators {
		state, l := "active", each.Limits
		if each.Suspended {
			state = "suspended"
		}
		rows = append(rows, []string{
			each.Name, state, fmt.Sprintf("%d of %s", each.Usage.Flights, limit(l.Flights)),
			fmt.Sprintf("%.2f of %s", each.Usage.HeldKm2Hours, limit(l.HeldKm2Hours)),
			fmt.Sprintf("%.1f of %s", each.Usage.StoredMiB, limit(l.StoredMiB)), limit(l.FiledMiBPerDay),
			limit(l.VolumeKm2), limit(l.Subscriptions), limit(l.Streams), limit(l.RequestsPerSecond),
		})
	}
	o.table(rows)
}

func operatorsFlightsCommand() *cobra.Command {
	var o operator
	cmd := &cobra.Command{Use: "flights OPERATOR", Short: "List an operator's flights", Args: cobra.ExactArgs(1)}
	all := cmd.Flags().Bool("all", false, "also list flights that have ended or been cancelled")
	return o.providerCommand(cmd, func(ctx context.Context, args []string) error {
		flights, err := collect(o.client.OperatorFlights(ctx, args[0], !*all))
		if err != nil {
			return err
		}
		return o.show(client.FlightList{Flights: flights}, nil, func() {
			rows := [][]string{{"FLIGHT", "RESERVATION", "STATE", "PRIORITY", "FROM", "UNTIL", "ALTITUDE"}}
			for _, f := range flights {
				rows = append(rows, append([]string{f.ID, f.Reservation, f.State, strconv.Itoa(f.Priority)}, extentOf(f.Volumes).cells()...))
			}
			o.table(rows)
		})
	})
}

func operatorsWhoseCommand() *cobra.Command {
	var o operator
	cmd := &cobra.Command{Use: "whose RESERVATION", Short: "Say whose flight a reservation is", Args: cobra.ExactArgs(1)}
	return o.providerCommand(cmd, func(ctx context.Context, args []string) error {
		return o.showOwnership(o.client.Whose(ctx, args[0]))
	})
}

func operatorsCancelCommand() *cobra.Command {
	var o operator
	cmd := &cobra.Command{Use: "cancel RESERVATION", Short: "Cancel any operator's flight, and free its sky", Args: cobra.ExactArgs(1)}
	token := cmd.Flags().String("if-match", "", "the flight's token, as 'whose' shows it; needed if the drone may be in the air")
	return o.providerCommand(cmd, func(ctx context.Context, args []string) error {
		owned, err := o.client.CancelFlightOf(ctx, args[0], *token)
		if client.StatusOf(err) == http.StatusPreconditionRequired {
			return fmt.Errorf("%w\nOnce you know that its drone has landed, add --if-match with the token that 'airpact operators whose %s' shows", err, args[0])
		}
		return o.showOwnership(owned, err)
	})
}

func (o *operator) showOwnership(owned *client.Ownership, err error) error {
	if err != nil {
		return err
	}
	return o.show(owned, nil, func() {
		f := owned.Flight
		if owned.Operator == "" {
			o.sayf("The book has lost this flight's name and operator.")
		}
		o.table([][]string{{"Operator", owned.Operator}, {"Flight", f.ID}, {"State", f.State}, {"Reservation", f.Reservation}, {"Token", f.Token}})
	})
}

func (o *operator) changeOperator(ctx context.Context, name string, change client.OperatorChange) error {
	now, err := o.client.ChangeOperator(ctx, name, change)
	if err != nil {
		return err
	}
	return o.show(now, nil, func() { o.operatorTable(*now) })
}

func suspensionCommand(verb, short string, suspended bool) *cobra.Command {
	var o operator
	cmd := &cobra.Command{Use: verb + " OPERATOR", Short: short, Args: cobra.ExactArgs(1)}
	return o.providerCommand(cmd, func(ctx context.Context, args []string) error {
		return o.changeOperator(ctx, args[0], client.OperatorChange{Suspended: &suspended})
	})
}

func operatorsLimitCommand() *cobra.Command {
	var o operator
	cmd := &cobra.Command{
		Use:     "limit OPERATOR",
		Short:   "Change some of an operator's limits; 0 puts one back to its default",
		Example: "  airpact operators limit acme --dir corvid --flights 50000 --held-km2-hours 4000",
		Args:    cobra.ExactArgs(1),
	}
	var given client.LimitsChange
	limits := []struct {
		flag, usage string
		in          **int
	}{
		{"held-km2-hours", "area times duration, summed over its live flights", &given.HeldKm2Hours},
		{"volume-km2", "the area of any one volume", &given.VolumeKm2},
		{"flights", "its live flights", &given.Flights},
		{"stored-mib", "the size of its live flights' plans", &given.StoredMiB},
		{"filed-mib-per-day", "the plans and details that it files", &given.FiledMiBPerDay},
		{"subscriptions", "its subscriptions", &given.Subscriptions},
		{"streams", "its event streams, at each node", &given.Streams},
		{"requests-per-second", "its requests, at each node", &given.RequestsPerSecond},
	}
	for _, limit := range limits {
		*limit.in = cmd.Flags().Int(limit.flag, 0, limit.usage)
	}
	return o.providerCommand(cmd, func(ctx context.Context, args []string) error {
		for _, limit := range limits {
			if !cmd.Flags().Changed(limit.flag) {
				*limit.in = nil
			}
		}
		return o.changeOperator(ctx, args[0], client.OperatorChange{Limits: given})
	})
}
