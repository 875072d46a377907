/*
 * The safe-return rule: when a seat whose disk may have gone back votes again.
 *
 * Checked: no term has two leaders; no committed entry is ever lost; and no
 * majority of the seats that count toward a read lacks a committed entry.
 *
 * Faults: any seat may reboot at any time, all of them at once too, and then
 * cannot prove its disk. A minority at a time may also find any older term and
 * log there. Such a seat is whole again once it votes and has reached its floor.
 *
 * Messages are never consumed, so each may be lost, delayed without limit,
 * repeated or overtaken. One order is assumed, which the mesh provides: once a
 * node has heard from a peer's new process, nothing from the old one arrives.
 *
 * Seats keep their nodes here. founding.pml checks whom to ask once they have moved.
 *
 * Simplified: an append brings the leader's whole log up to one entry. There
 * are no pre-votes or timeouts, which only withhold steps. A claimed seat keeps
 * its id, so the votes and acknowledgements that it gave before still count, as
 * they do while a real one answers for its old id. The rest of the change of id,
 * through joint consensus, only takes quorums away.
 *
 * Each of these definitions breaks the rule, and spin must then find an error:
 *   NO_RULE    a seat votes again at once
 *   NO_TARGET  it hears everyone, but no one has to leave the old term
 *   NO_FLOOR   it backs any candidate that is ahead of its own log
 *   NOT_ALL    it hears from all the others but one
 *   ASK_EARLY  a candidate asks for votes before its term is on its disk
 *   ANY_BALLOT a stranded seat goes back a term although it has voted since its claim
 *   ANY_ORDER  messages from a peer's old process may arrive at any time
 * NO_READS leaves out the third check, so that the error must be one of the others.
 */

#ifndef SEATS
#define SEATS 3
#endif
#ifndef TERMS
#define TERMS 3
#endif
#ifndef PER_TERM /* entries */
#define PER_TERM 1
#endif
#ifndef REBOOTS /* in all, with or without damage */
#define REBOOTS 2
#endif
#ifndef SHAKY /* how many seats' disks ever go back; with a majority, they take turns */
#define SHAKY ((SEATS - 1) / 2)
#endif

/* Entries are numbered from 1 in the order of (term, index). A log is its last entry. */
#define ENTRIES (TERMS * PER_TERM)
#define first(t) (((t) - 1) * PER_TERM + 1)
#define termOf(e) (((e) + PER_TERM - 1) / PER_TERM)

#define bit(n) (1 << (n))
#define in(set, n) (((set) >> (n)) & 1)
#define count(s) (in(s, 0) + in(s, 1) + in(s, 2) + in(s, 3) + in(s, 4))
#define majority(s) (2 * count(s) > SEATS)
#define max(a, b) ((a) > (b) -> (a) : (b))
#define slot(n, t) ((n) * TERMS + (t) - 1)
#define me _pid

#ifdef NOT_ALL
#define heardEnough (count(heard[me]) >= SEATS - 2)
#else
#define heardEnough (count(heard[me]) == SEATS - 1)
#endif

#ifdef ASK_EARLY
#define heldTerm(n) (term[n] - unwritten[n])
#else
#define heldTerm(n) term[n]
#endif

/* A seat votes in the first three roles. The last two are the steps of recovery. */
#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2
#define ASKING 3
#define RAISING 4
#define member(n) (role[n] <= LEADER)
#define counts(n) (member(n) && log[n] >= floor[n])

/* On each seat's disk. */
byte term[SEATS], log[SEATS];
bool voted[SEATS];

/* In its memory. */
byte role[SEATS], votes[SEATS], heard[SEATS], target[SEATS], floor[SEATS];
byte unwritten[SEATS]; /* terms that its disk is behind by */

/* In the network. */
byte asked[SEATS * TERMS]; /* 1 + the best log with which a seat asked for votes in a term */
byte late[SEATS * TERMS];  /* votes that wait for a seat to stand in that term again */
byte prefix[ENTRIES + 1];  /* the set of entries up to this one; empty until it is made */
byte acks[ENTRIES + 1];    /* who has stored it in its own term */
byte claims[ENTRIES + 1];  /* whose present process it gives a seat */
byte strands[ENTRIES + 1]; /* the same for voters, while their term and vote stay as they were */

/* What no seat can see. */
byte damaged, reboots;
byte counted;   /* entries that a majority acknowledged in their own term */
byte committed; /* those, and all before them */

hidden byte i, j, k, lacking;

inline lapse(n) {
	for (k : 1 .. ENTRIES) { strands[k] = strands[k] & ~bit(n) }
}

#ifdef ANY_BALLOT
#define newBallot(n) skip
#else
#define newBallot(n) lapse(n)
#endif

inline enter(n, t) {
	if
	:: t > term[n] ->
		newBallot(n);
		term[n] = t; voted[n] = false; votes[n] = 0;
		role[n] = (member(n) -> FOLLOWER : role[n])
	:: else
	fi;
	unwritten[n] = 0
}

/* The leader's own copy is written like anyone else's: later, or never. */
inline make(e, previous) {
	assert(prefix[e] == 0); /* one leader in a term */
	prefix[e] = prefix[previous] | bit(e - 1);
	for (i : 0 .. SEATS - 1) {
		claims[e] = claims[e] | (member(i) || i >= SHAKY -> 0 : bit(i));
		strands[e] = strands[e] | (member(i) && i < SHAKY && reboots < REBOOTS -> bit(i) : 0)
	}
}

inline resume() {
	lapse(me);
	role[me] = FOLLOWER; heard[me] = 0; target[me] = 0;
	for (i : 1 .. ENTRIES) { claims[i] = claims[i] & ~bit(me) }
}

inline hear(n) {
	heard[me] = heard[me] | bit(n);
#ifndef ANY_ORDER
	for (i : 1 .. TERMS) { late[slot(n, i)] = late[slot(n, i)] & ~bit(me) }
#endif
}

/* The process ends. What it had received may still be on its way to the next one. */
inline reboot() {
	if
	:: role[me] == CANDIDATE -> late[slot(me, term[me])] = votes[me] & ~bit(me)
	:: else
	fi;
	reboots++;
	term[me] = heldTerm(me);
	resume();
	votes[me] = 0; floor[me] = 0; unwritten[me] = 0; voted[me] = false;
#ifndef NO_RULE
	role[me] = ASKING
#endif
}

/* Follows every step. It also forgets what can no longer matter, to keep the states few. */
inline check() {
	for (i : 1 .. ENTRIES) {
		/* commit.go: any seat in the entry's term counts acknowledgements, however old. */
		for (j : 0 .. SEATS - 1) {
			if
			:: member(j) && term[j] == termOf(i) && majority(acks[i]) && !in(committed, i - 1) ->
				counted = counted | bit(i - 1); committed = committed | prefix[i]
			:: else
			fi
		}
		acks[i] = (in(committed, i - 1) -> bit(SEATS) - 1 : acks[i])
	}
	for (i : 0 .. SEATS - 1) {
		if
		:: counts(i) -> damaged = damaged & ~bit(i); floor[i] = 0
		:: else
		fi;
		for (j : 1 .. TERMS) {
			if
			:: (i >= SHAKY || reboots == REBOOTS) && (term[i] > j || (term[i] == j && role[i] != CANDIDATE)) ->
				asked[slot(i, j)] = 0; late[slot(i, j)] = 0
			:: else
			fi
		}
	}
	for (i : 1 .. ENTRIES) {
		if
		:: in(counted, i - 1) ->
			for (j : i .. ENTRIES) { assert(prefix[j] == 0 || in(prefix[j], i - 1)) } /* nothing is lost */
#ifndef NO_READS
			lacking = 0;
			for (j : 0 .. SEATS - 1) { lacking = lacking | (counts(j) && log[j] < i -> bit(j) : 0) }
			assert(!majority(lacking)) /* no stale read */
#endif
		:: else
		fi
	}
	skip
}

/* step(condition, effect) is one indivisible action. */
#define step(condition, ...) :: d_step { (condition) -> __VA_ARGS__; check() }

/* Raft. */

#ifdef ASK_EARLY
#define stand(t) step(t <= TERMS && t > term[me] && counts(me), \
	j = unwritten[me] + t - term[me]; campaign(t); unwritten[me] = j)
#else
#define stand(t) step(t <= TERMS && t > term[me] && counts(me), campaign(t))
#endif

inline campaign(t) {
	enter(me, t);
	role[me] = CANDIDATE; voted[me] = true;
	votes[me] = bit(me) | late[slot(me, t)];
	asked[slot(me, t)] = max(asked[slot(me, t)], log[me] + 1)
}

#ifdef ANY_ORDER
#define overtaken(n) false
#else
#define overtaken(n) in(heard[n], me) /* by its new process */
#endif

/* order_guard.go, admitCandidate. */
#define vote(n, t) step(n < SEATS && t <= TERMS && n != me && member(me) && (t > term[me] || (t == term[me] && !voted[me])) && \
		!overtaken(n) && asked[slot(n, t)] > max(log[me], floor[me]), \
	enter(me, t); voted[me] = true; newBallot(me); \
	if \
	:: role[n] == CANDIDATE && term[n] == t -> votes[n] = votes[n] | bit(me) \
	:: else -> late[slot(n, t)] = late[slot(n, t)] | bit(me) \
	fi)

#define extend(e) step(e <= ENTRIES && role[me] == LEADER && termOf(e) == term[me] && prefix[e] == 0 && prefix[e - 1] != 0, \
	make(e, e - 1))

#define store(e) step(e <= ENTRIES && prefix[e] != 0 && member(me) && termOf(e) >= term[me] && (e > log[me] || !in(acks[e], me)), \
	enter(me, termOf(e)); log[me] = max(log[me], e); \
	if \
	:: role[me] == CANDIDATE -> role[me] = FOLLOWER; votes[me] = 0 \
	:: else \
	fi; \
	for (i : first(termOf(e)) .. e) { acks[i] = acks[i] | bit(me) })

/* seat.go: an entry made after this process started is committed, so it has the seat. */
#define claim(e) step(e <= ENTRIES && in(claims[e], me) && in(committed, e - 1), \
	enter(me, termOf(e)); log[me] = (in(prefix[log[me]], e - 1) -> log[me] : e); \
	for (j : 1 .. TERMS) { asked[slot(me, j)] = 0; late[slot(me, j)] = 0 } /* addressed to the old id */ \
	voted[me] = false; floor[me] = 0; resume())

/* The same for a stranded seat, which goes back to the leader's term. It counts as a reboot, to bound the search. */
#define rejoin(e) step(e <= ENTRIES && in(strands[e], me) && in(committed, e - 1) && reboots < REBOOTS, \
	log[me] = (in(prefix[log[me]], e - 1) -> log[me] : e); term[me] = termOf(log[me]); \
	for (j : 1 .. TERMS) { asked[slot(me, j)] = 0; late[slot(me, j)] = 0 } \
	reboots++; voted[me] = false; votes[me] = 0; unwritten[me] = 0; floor[me] = 0; resume())

/* seat_recover.go. An answer shows its sender at one moment after this process started. */

#ifdef NO_TARGET
#define ask(n) step(n < SEATS && n != me && role[me] == ASKING && !in(heard[me], n), \
	hear(n); target[me] = max(target[me], heldTerm(n)); floor[me] = max(floor[me], log[n]))
#else
#define ask(n) step(n < SEATS && n != me && role[me] == ASKING && !in(heard[me], n), \
	hear(n); target[me] = max(target[me], heldTerm(n)))
#endif

#define raise(n) step(n < SEATS && n != me && role[me] == RAISING && !in(heard[me], n) && (term[n] < target[me] || heldTerm(n) >= target[me]), \
	if \
	:: term[n] < target[me] -> enter(n, target[me]) \
	:: else \
	fi; \
	hear(n); floor[me] = max(floor[me], log[n]))

inline heardByAll() {
	heard[me] = 0;
#ifndef ANY_ORDER
	for (j : 1 .. TERMS) { asked[slot(me, j)] = 0 }
#endif
}

inline voteAgain() {
	heardByAll();
	enter(me, target[me]);
	voted[me] = true;
#ifdef NO_FLOOR
	floor[me] = 0;
#endif
	resume()
}

/* Faults. */

#define rollBack(t, e) step(t <= heldTerm(me) && e <= ENTRIES && (e == 0 || prefix[e] != 0) && termOf(e) <= t && \
		me < SHAKY && reboots < REBOOTS && !majority(damaged | bit(me)), \
	reboot(); term[me] = t; log[me] = e; damaged = damaged | bit(me))

#define eachSeat(action) action(0) action(1) action(2) action(3) action(4)
#define eachTerm(action) action(1) action(2) action(3) action(4)
#define eachEntry(action) eachTerm(action) action(5) action(6)
#define voteIn(t) vote(0, t) vote(1, t) vote(2, t) vote(3, t) vote(4, t)
#define rollBackTo(t) rollBack(t, 0) rollBack(t, 1) rollBack(t, 2) rollBack(t, 3) rollBack(t, 4) rollBack(t, 5) rollBack(t, 6)

#if SEATS > 5 || TERMS > 4 || ENTRIES > 6
#error "the lists of actions go up to 5 seats, 4 terms and 6 entries"
#endif

active [SEATS] proctype seat() {
end:
	do
	eachTerm(stand)
	eachTerm(voteIn)
	step(role[me] == CANDIDATE && majority(votes[me]) && unwritten[me] == 0,
		role[me] = LEADER; votes[me] = 0; make(first(term[me]), log[me]))
	step(unwritten[me] > 0, unwritten[me]--)
	eachEntry(extend)
	eachEntry(store)

	eachEntry(claim)
	eachEntry(rejoin)
	eachSeat(ask)
#ifdef NO_TARGET
	step(role[me] == ASKING && heardEnough, voteAgain())
#else
	step(role[me] == ASKING && heardEnough && max(target[me], term[me]) < TERMS,
		role[me] = RAISING; heardByAll(); target[me] = max(target[me], term[me]) + 1)
#endif
	eachSeat(raise)
	step(role[me] == RAISING && heardEnough, voteAgain())

	step(reboots < REBOOTS, reboot())
	rollBackTo(0)
	eachTerm(rollBackTo)
	od
}
