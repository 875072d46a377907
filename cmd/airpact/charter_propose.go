package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/rules/charter"
)

// charterEdits are the flags of 'charter propose', in the order that they apply.
var charterEdits = []struct {
	flag, usage string
	apply       func(c *charter.Charter, value string) error
}{
	{"from", "start from this edited copy of 'charter show --json' (`FILE`)", editFrom},
	{"free", "lift the restrictions of a provider that was removed, and end its reservations that no drone can be using (`ID`)", editFree},
	{"remove", "remove a provider, and the authorities and issuers that act through it (`ID`)", editRemove},
	{"admit", "admit the provider of this card (`FILE`)", editAdmit},
	{"regions", "redraw the regions of the providers in this GeoJSON FeatureCollection (`FILE`)", editRegions},
	{"max-priority", "set the highest priority that a provider may use (`ID=N`)", editMaxPriority},
	{"remove-authority", "remove an authority (`ID`)", editRemoveAuthority},
	{"authority", "name an authority and the provider through which it publishes (`ID=PROVIDER[:NAME]`)", editAuthority},
	{"quota", "set pads, outranking_km2, outranking_minutes, outranked_flights, held_km2_hours, stored_mib, hazards or writes_per_second, for the pool or one provider (`[ID:]QUOTA=N`)", editQuota},
	{"emergency-priority", "set the lowest priority that no terms refuse (`N`)", editEmergencyPriority},
	{"round-trip", "set the expected round trip between providers (`DURATION`)", editRoundTrip},
	{"certified-only", "forbid or allow answers that only a bare majority holds (`true` or false)", editCertifiedOnly},
	{"pool-version", "pass the gate to the next pool version, and change nothing else (`N`)", editPoolVersion},
	{"set-time-back", "set pool time back, after wrong clocks have run it ahead, to 'now' or an RFC 3339 `TIME`", editTimeBack},
}

func charterProposeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "propose",
		Short:   "Write an amendment for the providers to sign",
		Example: "  airpact charter propose --dir corvid --admit card.json --max-priority tessel=50 --quota hazards=500",
		Args:    cobra.NoArgs,
	}
	out := cmd.Flags().String("out", "amendment.json", "the file to write")
	values := make([][]string, len(charterEdits))
	for i, edit := range charterEdits {
		cmd.Flags().StringArrayVar(&values[i], edit.flag, nil, edit.usage)
	}
	return unlockedMemberCommand(cmd, func(m *pool.Member, _ []string) error {
		present, err := m.Charter(cmd.Context())
		if err != nil {
			return err
		}
		a := present.Propose()
		for i, edit := range charterEdits {
			for _, value := range values[i] {
				err := edit.apply(a.Charter, value)
				if err == nil && edit.flag == "admit" {
					err = checkNewcomer(present, a.Charter.Providers[len(a.Charter.Providers)-1].ID)
				}
				if err != nil {
					return fmt.Errorf("--%s %s: %w", edit.flag, value, err)
				}
			}
		}
		// Earlier command lines cannot read Remembers, and only a removal needs it. That provider may found a book before this applies.
		a.Remembers = slices.ContainsFunc(present.Providers, func(p charter.Provider) bool { return a.Charter.Provider(p.ID) == nil })
		if err := cmp.Or(present.CheckNewKeys(a.Charter), a.Charter.Validate()); err != nil {
			return err
		}
		if len(pool.Changes(present, a.Charter)) == 0 {
			return errors.New("that would change nothing; see 'airpact charter propose --help'")
		}
		if err := errors.Join(printAmendment(cmd.Context(), cmd.OutOrStdout(), m, present, a), node.WriteJSON(*out, a)); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Each provider that agrees runs: airpact charter sign --dir ITS_FOLDER %s\n", *out)
		return nil
	})
}

func editPoolVersion(c *charter.Charter, value string) error {
	next := c.InForce() + 1
	if value != strconv.Itoa(int(next)) {
		return fmt.Errorf("the pool is in version %d, so the next is %d", c.InForce(), next)
	}
	c.SetInForce(next)
	return next.Check()
}

func editEmergencyPriority(c *charter.Charter, value string) (err error) {
	if c.EmergencyPriority, err = strconv.Atoi(value); err != nil || c.EmergencyPriority < 1 {
		return errors.New("it must be a whole number from 1 up")
	}
	return nil
}

func editCertifiedOnly(c *charter.Charter, value string) (err error) {
	c.CertifiedOnly, err = strconv.ParseBool(value)
	return err
}

func memberOf(c *charter.Charter, id string) (*charter.Provider, error) {
	if p := c.Provider(id); p != nil {
		return p, nil
	}
	return nil, fmt.Errorf("no provider has the id %q", id)
}

func editFrom(c *charter.Charter, path string) error {
	edited, err := node.ReadCharter(path)
	if err != nil {
		return err
	}
	edited.Amendments++
	if edited.Pool != c.Pool || edited.Amendments != c.Amendments {
		return errors.New("it is not a copy of the charter in force")
	}
	*c = *edited
	return nil
}

func editRemove(c *charter.Charter, id string) error {
	if _, err := memberOf(c, id); err != nil {
		return err
	}
	c.Remove(id)
	return nil
}

func editFree(c *charter.Charter, id string) error {
	if c.Provider(id) != nil {
		return fmt.Errorf("%s is a member: remove it first, by an amendment of its own", id)
	}
	c.Freed = append(c.Freed, id)
	return nil
}

func editAdmit(c *charter.Charter, path string) error {
	var card charter.Provider
	if err := node.ReadJSON(path, &card); err != nil {
		return err
	}
	if c.Provider(card.ID) != nil {
		return fmt.Errorf("%s is a member already", card.ID)
	}
	c.Providers = append(c.Providers, card)
	c.Freed = slices.DeleteFunc(c.Freed, func(id string) bool { return id == card.ID })
	return nil
}

// checkNewcomer refuses the card of a present member, whose old key and nodes would outlast the amendment.
func checkNewcomer(present *charter.Charter, id string) error {
	if present.Provider(id) != nil {
		return fmt.Errorf("%s is a member: remove it first, by an amendment of its own", id)
	}
	return nil
}

func editRegions(c *charter.Charter, path string) error {
	regions, err := pool.ReadRegions(path)
	if err != nil {
		return err
	}
	for _, region := range regions {
		i := slices.IndexFunc(c.Providers, func(p charter.Provider) bool { return p.ID == region.ID })
		if i < 0 {
			i = slices.IndexFunc(c.Providers, func(p charter.Provider) bool { return p.Name == region.Name })
		}
		if i < 0 {
			return fmt.Errorf("no provider has the id %q or the name %q", region.ID, region.Name)
		}
		c.Providers[i].Region, c.Providers[i].MorePolygons = region.Polygon, region.MorePolygons
	}
	return nil
}

// cutNumber splits NAME=N.
func cutNumber(text string) (name string, n int, err error) {
	name, number, _ := strings.Cut(text, "=")
	n, err = strconv.Atoi(number)
	if err != nil {
		return "", 0, errors.New("it must end in = and a whole number")
	}
	return name, n, nil
}

func editMaxPriority(c *charter.Charter, value string) error {
	id, priority, err := cutNumber(value)
	if err != nil {
		return err
	}
	p, err := memberOf(c, id)
	if err == nil {
		p.MaxPriority = priority
	}
	return err
}

func editRemoveAuthority(c *charter.Charter, id string) error {
	if c.Authority(id) == nil {
		return errors.New("no authority has that id")
	}
	c.Authorities = slices.DeleteFunc(c.Authorities, func(a charter.Authority) bool { return a.ID == id })
	return nil
}

func editAuthority(c *charter.Charter, value string) error {
	id, rest, _ := strings.Cut(value, "=")
	provider, name, _ := strings.Cut(rest, ":")
	if _, err := memberOf(c, provider); err != nil {
		return err
	}
	_ = editRemoveAuthority(c, id) // if it exists, it is being replaced
	c.Authorities = append(c.Authorities, charter.Authority{ID: id, Name: cmp.Or(name, id), Provider: provider})
	return nil
}

func editQuota(c *charter.Charter, value string) error {
	name, limit, err := cutNumber(value)
	if err != nil {
		return err
	}
	quotas := &c.Quotas
	if id, quota, own := strings.Cut(name, ":"); own {
		p, err := memberOf(c, id)
		if err != nil {
			return err
		}
		p.Quotas = new(c.QuotasOf(p))
		name, quotas = quota, p.Quotas
	}
	field := map[string]*int64{
		"held_km2_hours": &quotas.HeldKm2Hours, "stored_mib": &quotas.StoredMiB,
		"hazards": &quotas.Hazards, "writes_per_second": &quotas.WritesPerSecond,
		"pads": &quotas.Pads, "outranked_flights": &quotas.OutrankedFlights,
		"outranking_km2": &quotas.OutrankingKm2, "outranking_minutes": &quotas.OutrankingMinutes,
	}[name]
	if field == nil {
		return errors.New("the quotas are pads, outranking_km2, outranking_minutes, outranked_flights, held_km2_hours, stored_mib, hazards and writes_per_second")
	}
	if limit < 1 { // The charter would take 0 for the default.
		return errors.New("quotas: each must be 1 or more")
	}
	*field = int64(limit)
	return nil
}

func editTimeBack(c *charter.Charter, value string) error {
	to, err := time.Parse(time.RFC3339, value)
	if value == "now" {
		to, err = time.Now(), nil
	}
	if err != nil {
		return errors.New("give 'now', or a time such as 2027-01-05T13:00:00Z")
	}
	c.TimeSetBackTo = to.UTC().Truncate(time.Second)
	return nil
}

func editRoundTrip(c *charter.Charter, value string) error {
	roundTrip, err := time.ParseDuration(value)
	c.RoundTripMS = int(roundTrip.Milliseconds())
	return err
}
