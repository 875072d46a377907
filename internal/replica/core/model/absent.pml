/*
 * Whom a recovery may go without (seat_absent.go), and whether a sibling could stand in for a seat.
 *
 * Checked: no seat votes again with a floor below the last answer.
 *
 * Five providers have two nodes each. A log is its length. Each entry is an answer that a
 * bare majority of seats holds. It may also give one provider's seat to its other node, or
 * to no node, which is a vacancy. The power then fails. Any two seats, and any mirrors,
 * former seats too, may come back with an older disk or an empty one. Any nodes may stay away.
 *
 * Terms, votes and the target term are left to return.pml. A liar is left out: with sound disks
 * a floor only withholds votes, and disks that go back beside a liar are outside the budget.
 *
 * Each of these definitions breaks the rule, and spin must then find an error:
 *   OWN_MOVE       a seat helps to commit the entry that gives it away
 *   BARE_VACANCY   a seat is vacated on the word of seats that need not hold the move before
 *   TWO_PROVIDERS  a recovery goes without mirrors of two providers
 *   ANY_NODE       it goes without one provider even if that has a seat
 *   WITNESS        a sibling syncs all that a seat acknowledges, and is heard in its place
 *   ANNOUNCED UNHEEDED  a recovery pays no heed to announcements
 *   ANNOUNCED TWO_TOLD  only two other providers hold one
 * ANNOUNCED alone is the rule as built. A seat may then help to commit the entry that gives it away, if three other
 * providers' seats hold an announcement of its heir (seat_announce.go). Each remembers that until its log grows.
 * WITNESS is safe together with COUNT_WITNESSES, under which a provider with any older disk
 * is one of the two that may be harmed. That is a smaller budget than the pool promises.
 */

#ifndef ENTRIES
#define ENTRIES 2
#endif
#define bit(n) (1 << (n))
#define in(set, n) (((set) >> (n)) & 1)
#define count(s) (in(s, 0) + in(s, 1) + in(s, 2) + in(s, 3) + in(s, 4))
#define nodesOf(p) (3 << 2 * (p))
#define providers(s) (((s) & 3 -> 1 : 0) + ((s) & 12 -> 1 : 0) + ((s) & 48 -> 1 : 0) + ((s) & 192 -> 1 : 0) + ((s) & 768 -> 1 : 0))

short seats[ENTRIES + 1]; /* the nodes with a seat, after each entry */
byte log[10], answered, moved;
short told[10]; /* the heirs that have been announced at the end of each node's log */
#ifdef TWO_TOLD
#define TOLD 2
#else
#define TOLD 3
#endif

inline oneOf(v, last) {
	v = 0;
	do
	:: v < last -> v++
	:: break
	od
}

active proctype pool() {
	byte mover, to, holders, hearers, n, back, floor;
	short seated, harmed, away, needed;
	seats[0] = 341; /* the even nodes */

	do
	:: answered < ENTRIES -> atomic {
			oneOf(mover, 5); /* 5 is nobody */
			mover = (mover > answered -> 5 : mover); /* providers are alike, so they first move in order */
			oneOf(to, 2);
			oneOf(holders, 31);
			seated = 0;
			for (n : 0 .. 4) { seated = seated | (in(holders, n) -> seats[answered] & nodesOf(n) : 0) }
#ifdef ANNOUNCED
			oneOf(hearers, 31);
			hearers = (mover < 5 && to < 2 && in(holders, mover) && providers(seated) == 3 && !in(hearers, mover) && count(hearers) == TOLD -> hearers : 0);
			for (n : 0 .. 4) { hearers = (in(hearers, n) && (seats[answered] & nodesOf(n)) == 0 -> 0 : hearers) }
			for (n : 0 .. 9) {
				if
				:: in(hearers, n / 2) && in(seats[answered], n) -> told[n] = bit(2 * mover + to); log[n] = answered
				:: else
				fi
			}
#endif
#ifndef OWN_MOVE
			seated = (mover < 5 && hearers == 0 -> seated & ~nodesOf(mover) : seated);
#endif
			if
			:: providers(seated) == 3 && (mover == 5 || to < 2 || providers(seats[answered]) == 5) ->
				seats[answered + 1] = seats[answered];
				if
				:: mover < 5 ->
					seats[answered + 1] = seats[answered] & ~nodesOf(mover) | (to < 2 -> bit(2 * mover + to) : 0);
					seated = seated | seats[answered + 1] & nodesOf(mover) /* a new holder has its own claim */
				:: else
				fi;
#ifndef BARE_VACANCY
				/* The four that sign for a vacancy hold the last move. */
				for (n : 0 .. 9) {
					if
					:: mover < 5 && to == 2 && n / 2 != mover && in(seats[answered], n) && log[n] < moved -> log[n] = moved; told[n] = 0
					:: else
					fi
				}
#endif
				answered++;
				moved = (mover < 5 -> answered : moved);
#ifdef WITNESS
				for (n : 0 .. 4) { seated = seated | (seated & nodesOf(n) -> nodesOf(n) : 0) }
#endif
				for (n : 0 .. 9) { log[n] = (in(seated, n) -> answered : log[n]); told[n] = (in(seated, n) -> 0 : told[n]) }
			:: else
			fi;
			mover = 0; to = 0; holders = 0; hearers = 0; seated = 0; n = 0
		}
	:: answered > 0 -> break
	od;

	/*
	 * A loss needs a floor, here called back, that is below the last answer. So each node that holds
	 * more is harmed or away. No other node needs to be either, unless it holds an announcement,
	 * and the recovering seat holds at most back.
	 */
	atomic {
		oneOf(back, answered - 1);
		for (n : 0 .. 9) {
			if
			:: log[n] > back || told[n] -> harmed = harmed | bit(n); log[n] = (log[n] > back -> back : log[n]); told[n] = 0
			:: log[n] > back || told[n] -> away = away | bit(n); told[n] = 0
			:: log[n] <= back
			fi
		}
		/* It needs the seats of its own log, and of each later one that it hears of. */
		for (n : 0 .. 9) { floor = (!in(away, n) && log[n] > floor -> log[n] : floor) }
		needed = seats[floor];
#ifndef UNHEEDED
		for (n : 0 .. 9) { needed = needed | told[n] }
#endif
#ifdef ANY_NODE
		needed = 0;
#endif
#ifdef WITNESS
		for (n : 0 .. 4) { needed = ((away & nodesOf(n)) == nodesOf(n) -> needed : needed & ~nodesOf(n)) }
#endif
#ifndef COUNT_WITNESSES
		harmed = harmed & seats[answered];
#endif
#ifdef TWO_PROVIDERS
		assert(providers(harmed) > 2 || providers(away) > 2 || (away & needed) != 0)
#else
		assert(providers(harmed) > 2 || providers(away) > 1 || (away & needed) != 0)
#endif
	}
}
