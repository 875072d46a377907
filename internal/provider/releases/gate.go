package releases

import (
	"fmt"
	"strings"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/rules/charter"
)

// lacking names the nodes of a provider that are not known to run a version.
func (c *Census) lacking(p *charter.Provider, v versions.Pool) (names []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, n := range p.Nodes {
		if c.programs[n.Name].Newest < v {
			names = append(names, n.Name)
		}
	}
	return names
}

// MostRun reports whether most of this provider's nodes are up and run a version. The book's gate stops the rest.
// It must not wait for them, since one may be away for days.
func (c *Census) MostRun(own *charter.Provider, v versions.Pool) bool {
	return len(own.Nodes)-len(c.notRunning(own, v)) >= majorityOf(own)
}

func majorityOf(p *charter.Provider) int { return len(p.Nodes)/2 + 1 }

// notRunning names this provider's nodes that lack a version, or are down.
func (c *Census) notRunning(own *charter.Provider, v versions.Pool) (names []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, n := range own.Nodes {
		down := n.Name != c.config.Node && c.rounds-c.heardIn[n.Name] > listenRounds
		if down || c.programs[n.Name].Newest < v {
			names = append(names, n.Name)
		}
	}
	return names
}

// Describe returns each node's release, and what the next gate waits for. book is the version of this provider's book.
func (c *Census) Describe(book versions.Pool) *client.Upgrade {
	pact := c.config.Charter()
	u := &client.Upgrade{PoolVersion: int(pact.InForce()), BookVersion: int(book)}
	newest := pact.InForce()
	c.mu.Lock()
	for _, p := range pact.Providers {
		for _, n := range p.Nodes {
			program := c.programs[n.Name]
			u.Nodes = append(u.Nodes, client.NodeRelease{Node: n.Name, Provider: p.ID, Release: program.Release, RunsUpTo: int(program.Newest)})
			newest = max(newest, program.Newest)
		}
	}
	c.mu.Unlock()
	if own := pact.Provider(c.config.Provider); newest > pact.InForce() {
		u.Waiting = c.poolWaitsFor(pact)
	} else if own != nil && book < pact.InForce() {
		u.Waiting = c.bookWaitsFor(own, pact.InForce())
	}
	return u
}

func (c *Census) poolWaitsFor(pact *charter.Charter) string {
	next, needed := pact.InForce()+1, pact.GateSignatures()
	var behind []string
	for i, p := range pact.Providers {
		if len(c.lacking(&pact.Providers[i], next)) > 0 {
			behind = append(behind, p.ID)
		}
	}
	if more := needed - (len(pact.Providers) - len(behind)); more > 0 {
		return fmt.Sprintf("The gate to version %d waits for %d of these providers to upgrade all their nodes: %s.", next, more, strings.Join(behind, ", "))
	}
	text := fmt.Sprintf("The gate to version %d waits for an amendment with %d signatures.", next, needed)
	if len(behind) > 0 {
		text += fmt.Sprintf(" It will stop the older nodes of %s.", strings.Join(behind, ", "))
	}
	return text
}

func (c *Census) bookWaitsFor(own *charter.Provider, v versions.Pool) string {
	behind := c.notRunning(own, v)
	if more := majorityOf(own) - (len(own.Nodes) - len(behind)); more > 0 {
		return fmt.Sprintf("The gate of the book of %s waits for %d of these nodes to run version %d: %s.", own.ID, more, v, strings.Join(behind, ", "))
	}
	if !c.config.BookRuns() { // A book that is lost has no version to speak of, and status says what that waits for.
		return ""
	}
	return fmt.Sprintf("The gate of the book of %s waits for the pool's gate to be certified.", own.ID)
}
