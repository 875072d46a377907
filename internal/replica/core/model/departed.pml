/*
 * When a recovery may go without a seat whose node has left the roster (seat_departed.go).
 *
 * Checked: no seat votes again with a floor below the last answer.
 *
 * A log is its length. Entry LEAVES takes the last seat's node out of the roster, and that seat is
 * never dropped. Seats store entries at their own pace. Any one of them may count the others,
 * commit and answer, and it applies what it has committed at some later time. The power then fails.
 * A minority of seats may come back with an older disk or an empty one, and the last stays away.
 *
 * Terms and votes are left to return.pml, and moves to absent.pml.
 *
 * Each of these definitions breaks a rule, and spin must then find an error:
 *   COUNT_PAST   a bare majority commits past a change of roster that it has not applied
 *   COUNT_SELF   a node that has applied its own departure still counts itself
 *   HEARSAY      a seat goes without the node before its own log has the departure
 *   TWO_LEAVE    it goes without two departed seats
 *   TWO_STEPS    a leaver counts for commits until its seat is dropped, and a recovery still goes without it
 *
 * With TWO_STEPS and AWAIT, a recovery hears the leaver, which is safe but waits for a provider that may be dead.
 */

#ifndef SEATS
#define SEATS 5
#endif
#define ENTRIES 3
#define LEAVES 2
#define MAJORITY (SEATS / 2 + 1)
#define CERTIFYING (SEATS - MAJORITY + 2)
#ifdef TWO_LEAVE
#define departs(n) ((n) >= SEATS - 2)
#else
#define departs(n) ((n) == SEATS - 1)
#endif

#ifdef TWO_STEPS
#define COUNT_PAST
#define COUNT_SELF
#define counts(n) true
#else
#define counts(n) (n == me || !(applied[me] && departs(n)))
#endif
#ifdef AWAIT
#define heard(n) true
#else
#define heard(n) (!departs(n))
#endif

byte log[SEATS], commit[SEATS], answered;
bool applied[SEATS]; /* the departure */

inline oneOf(v, last) {
	v = 0;
	do
	:: v < last -> v++
	:: break
	od
}

active proctype pool() {
	byte me, n, holders, harmed, floor;
	bool bare;

	do
	:: atomic {
			oneOf(me, SEATS - 1);
			if
			:: log[me] < ENTRIES -> log[me]++
			:: commit[me] >= LEAVES -> applied[me] = true
			:: commit[me] < log[me] ->
				for (n : 0 .. SEATS - 1) {
					holders = holders + (log[n] > commit[me] && counts(n) -> 1 : 0)
				}
				bare = holders >= MAJORITY;
#ifndef COUNT_PAST
				bare = bare && (commit[me] < LEAVES || applied[me]);
#endif
#ifndef COUNT_SELF
				bare = bare && !(applied[me] && departs(me));
#endif
				commit[me] = commit[me] + (bare || holders >= CERTIFYING -> 1 : 0);
				answered = (commit[me] > answered -> commit[me] : answered)
			:: true
			fi;
			me = 0; n = 0; holders = 0; bare = false
		}
	:: answered >= LEAVES -> break
	od;

	/* The worst that can befall a disk is to keep the departure and nothing after it, or nothing at all. */
	atomic {
		for (n : 0 .. SEATS - 1) {
			if
			:: !departs(n) && harmed < (SEATS - 1) / 2 && applied[n] -> harmed++; log[n] = LEAVES
			:: !departs(n) && harmed < (SEATS - 1) / 2 -> harmed++; log[n] = 0; applied[n] = false
			:: true
			fi;
			floor = (heard(n) && log[n] > floor -> log[n] : floor)
		}
		oneOf(me, SEATS - 1);
#ifdef HEARSAY
		assert(departs(me) || floor >= answered)
#else
		assert(departs(me) || !applied[me] || floor >= answered)
#endif
	}
}
