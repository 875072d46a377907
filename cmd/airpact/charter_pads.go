package main

// This file tells whoever proposes, signs or applies an amendment which pads it drops.

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/rules/charter"
)

// printDroppedPads is given no member if the pool cannot be reached.
func printDroppedPads(ctx context.Context, out io.Writer, m *pool.Member, present, next *charter.Charter) {
	owners := pool.PadsAtRisk(present, next)
	if len(owners) == 0 {
		return
	}
	if m != nil {
		if dropped, err := m.PadsDroppedBy(ctx, next); err == nil {
			printPadsToAddAgain(out, dropped)
			return
		}
	}
	fmt.Fprintf(out, "It may drop pads of %s, which could not be listed. Save the output of 'airpact pads list' before it is applied.\n", strings.Join(owners, ", "))
}

func printPadsToAddAgain(out io.Writer, pads []client.Pad) {
	if len(pads) > 0 {
		fmt.Fprintln(out, "It drops these pads, and rivals can then book them. Send each line to its owner, who can run it once the charter allows the pad again:")
	}
	for _, p := range pads {
		fmt.Fprintf(out, "  airpact pads add --provider %s --id %s --at=%v,%v --radius %v --floor=%v --ceiling=%v",
			p.Provider, p.ID, p.Circle.Center[0], p.Circle.Center[1], p.Circle.RadiusM, p.FloorM, p.CeilingM)
		if len(p.Guests) > 0 {
			fmt.Fprintf(out, " --guest %s", strings.Join(p.Guests, ","))
		}
		if p.Group != 0 {
			fmt.Fprintf(out, " --group %d", p.Group)
		}
		fmt.Fprintln(out)
	}
}
