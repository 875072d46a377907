package main

import (
	"cmp"
	"slices"
	"sync/atomic"
)

// A table is a set of fingerprints that many workers share.
type table []atomic.Uint64

// insert reports whether a fingerprint is new.
func (t table) insert(sum uint64) bool {
	sum |= 1
	for i := sum >> 1; ; i++ {
		slot := &t[i&uint64(len(t)-1)]
		if slot.Load() == 0 && slot.CompareAndSwap(0, sum) {
			return true
		}
		if slot.Load() == sum {
			return false
		}
	}
}

func mix(a, b uint64) uint64 {
	h := (a*0x9e3779b97f4a7c15 ^ b + 0x632be59bd9b4e019) * 0xbf58476d1ce4e5b9
	h = (h ^ h>>31) * 0x94d049bb133111eb
	return h ^ h>>29
}

func pack(flags ...bool) (bits uint64) {
	for _, flag := range flags {
		if bits <<= 1; flag {
			bits++
		}
	}
	return bits
}

// fingerprint hashes a state. Most states that differ only in the names of providers or entries hash alike.
func (s *State) fingerprint() (sum uint64) {
	var logs [maxLogs]uint64
	var providers [5]uint64
	for l := range s.Logs {
		e := &s.Tree[l]
		twins := uint64(0)
		for other := Log(1); other < l; other++ {
			twins += pack(s.Tree[other].Parent == e.Parent && s.term(other) == e.Term)
		}
		flags := pack(e.Forged, e.NeedsLiar, e.Recovering, s.ReadAt != 0 && l >= s.ReadAt, s.BeforeRead.Any.has(l), s.BeforeRead.Certified.has(l))
		logs[l] = mix(logs[e.Parent], uint64(s.length(e.Settled))<<32|flags<<16|twins<<8|uint64(e.Term))
		sum += logs[l]
	}
	for id := range s.Made.all() {
		n := &s.Nodes[id]
		h := pack(s.Running.has(id), s.Replied.has(id), s.WereWiped.has(id), s.WereRestored.has(id), s.WereMoved.has(id))
		h = mix(h, logs[n.Reply])
		if s.Running.has(id) {
			h = mix(h+uint64(n.Term)<<1+pack(n.HasProof), logs[n.Log])
		}
		for l := range s.Logs {
			e := &s.Tree[l]
			h += logs[l] * (pack(n.Acked.has(l), e.Leader == id, e.Seats.has(id), e.OldSeats.has(id), e.Openers.has(id))*0x2545f4914f6cdd1d + 1)
		}
		providers[id.provider()] += mix(h, uint64(n.Machine)<<8|uint64(id%idsEach))
	}
	for _, v := range s.votes() {
		providers[v.Voter.provider()] += mix(logs[v.Head], uint64(v.Term)<<8|uint64(v.Voter%idsEach)<<2|pack(v.Candidate == liar, v.Candidate == v.Voter))
	}
	order := [5]int{0, 1, 2, 3, 4}
	slices.SortFunc(order[:], func(a, b int) int { return cmp.Compare(providers[a], providers[b]) })
	rank := [6]uint64{5: 5}
	for place, p := range order {
		rank[p], sum = uint64(place), mix(sum, providers[p])
	}
	name := func(id ID) uint64 { return rank[id.provider()]*idsEach + uint64(id%idsEach) }
	for _, v := range s.votes() {
		sum += mix(uint64(v.Term), name(v.Voter)<<8|name(v.Candidate))
	}
	return mix(sum, pack(s.ReadAt != 0))
}
