// Package tradeoffs is an experiment. It runs Larkmoor's traffic through real
// replicas and real indexes in one process, to compare one log with a log for
// each region, signed logs with trusted ones and, with the patches in this
// folder applied, other ways to prove reads fresh and to learn of commits.
//
//	go test ./internal/sim/tradeoffs -v -run Experiment -args -seed 1 -regions
//
// Time is simulated unless -real is given, so waits show the protocol alone:
// work and syncs take no time. Messages stay in memory, with no TLS.
package tradeoffs
