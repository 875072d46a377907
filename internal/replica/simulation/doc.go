// Package simulation tests replication and the index together, deterministically:
// the real core, ledger, host and disk code run on one goroutine, with a
// simulated clock, network and file system. It crashes nodes, damages disks and
// lets one party lie, and judge_test.go checks what every node applies and answers.
// A seed replays any failure:
//
//	AIRPACT_SEED=1234 go test ./internal/replica/simulation -run Schedules -v
package simulation
