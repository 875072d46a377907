// Package releases lets each node know which program every other one runs, and works out from
// that what the next gate waits for.
//
// A rival may say anything of its nodes. So its word is shown to people, and decides no verdict
// and no gate. The most that a lie can do is to keep a faulty node from rebuilding by itself, or have the liar ignored.
package releases

import (
	"context"
	"encoding/json"
	"regexp"
	"sync"
	"time"

	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/rules/charter"
)

// Program is what a node runs.
type Program struct {
	Release string `json:"release"`
	// Newest is the last pool version that it runs.
	Newest versions.Pool `json:"newest"`
}

// Network carries messages between authenticated nodes.
type Network interface {
	Send(to string, message []byte)
}

// Config describes one node.
type Config struct {
	Node, Provider string
	Program        Program
	Network        Network
	// Charter returns the newest charter that the node knows.
	Charter func() *charter.Charter
	// Mirrors reports whether the node follows a seat of its provider, which then speaks to rivals for it.
	Mirrors func() bool
	// BookRuns reports whether the provider's book takes writes at this node.
	BookRuns func() bool
}

// Census is one node's knowledge of the pool's programs. It is safe for concurrent use.
type Census struct {
	config Config
	mu     sync.Mutex
	// programs has each node's last known program, so that of a node that is down too.
	programs map[string]Program
	rounds   int // of telling, so far
	// heardIn has the round in which each sibling last spoke.
	heardIn map[string]int
}

const (
	tellEvery = 2 * time.Second
	// listenRounds is how long a node waits to hear from peers before it takes the silent ones to be down.
	listenRounds    = 5
	maxMessageBytes = 256 * charter.MaxNodes
)

// releasePattern keeps a rival's text from acting on a terminal.
var releasePattern = regexp.MustCompile(`^[!-~]{1,100}$`)

// New returns a census that knows only its own node.
func New(config Config) *Census {
	return &Census{config: config, programs: map[string]Program{config.Node: config.Program}, heardIn: map[string]int{}}
}

// Run tells the other nodes what this provider's nodes run, until ctx ends.
func (c *Census) Run(ctx context.Context) {
	for tick := time.Tick(tellEvery); ; {
		c.tell()
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
	}
}

func (c *Census) tell() {
	pact, mirrors := c.config.Charter(), c.config.Mirrors()
	own := map[string]Program{}
	c.mu.Lock()
	c.rounds++
	for name, program := range c.programs {
		switch _, p := pact.Node(name); {
		case name == c.config.Node, p != nil && p.ID == c.config.Provider:
			own[name] = program
		case p == nil:
			delete(c.programs, name)
			delete(c.heardIn, name)
		}
	}
	c.mu.Unlock()
	message, _ := json.Marshal(own) // It holds only texts and numbers.
	for _, p := range pact.Providers {
		for _, n := range p.Nodes {
			if n.Name != c.config.Node && (p.ID == c.config.Provider || !mirrors) {
				c.config.Network.Send(n.Name, message)
			}
		}
	}
}

// Hear takes a peer's message. A rival speaks for its provider's nodes, and a sibling only for itself.
func (c *Census) Hear(from, provider string, message []byte) {
	var told map[string]Program
	if len(message) > maxMessageBytes || json.Unmarshal(message, &told) != nil {
		return
	}
	p := c.config.Charter().Provider(provider)
	if p == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if provider == c.config.Provider {
		c.heardIn[from] = c.rounds
	}
	for _, n := range p.Nodes {
		believed := n.Name == from || provider != c.config.Provider
		if believed && releasePattern.MatchString(told[n.Name].Release) {
			c.programs[n.Name] = told[n.Name]
		}
	}
}

// NewestAt returns the last pool version that a node runs, or zero if it has yet to say. One that the charter does not list
// cannot say, and its vote may be needed to move its seat. It is taken to run this node's program.
func (c *Census) NewestAt(node string) versions.Pool {
	if listed, _ := c.config.Charter().Node(node); listed == nil {
		return c.config.Program.Newest
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.programs[node].Newest
}

// OneProgram reports whether every node that has been heard of runs this node's program, and the rest have had time to speak.
func (c *Census) OneProgram() bool {
	pact := c.config.Charter()
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range pact.Providers {
		for _, n := range p.Nodes {
			switch program, heard := c.programs[n.Name]; {
			case heard && program != c.config.Program:
				return false
			case !heard && c.rounds <= listenRounds:
				return false
			}
		}
	}
	return true
}
