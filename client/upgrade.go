package client

// Upgrade is one node's knowledge of the programs in its pool.
type Upgrade struct {
	// PoolVersion names the rules and formats in force, which only a gate changes. BookVersion is that of the provider's book.
	PoolVersion int `json:"pool_version"`
	BookVersion int `json:"book_version"`
	// Waiting says, for people, what the next gate waits for. It is empty if no upgrade is under way.
	Waiting string `json:"waiting,omitempty"`
	// Nodes lists every node in the charter.
	Nodes []NodeRelease `json:"nodes"`
}

// NodeRelease is the program that a node last ran, on its own provider's word.
type NodeRelease struct {
	Node     string `json:"node"`
	Provider string `json:"provider"`
	// Release is empty, and RunsUpTo zero, if the node has not been heard of.
	Release string `json:"release,omitempty"`
	// RunsUpTo is the newest pool version that the program runs.
	RunsUpTo int `json:"runs_up_to,omitzero"`
}
