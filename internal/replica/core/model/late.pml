/*
 * When rebooted seats may commit an entry by what their disks hold (commit_departure.go).
 *
 * Checked: if a majority's disks, each copied at any moment, count for a term, every later leader has that term's first entry.
 *
 * Three seats have logs of two entries, each of which is its term. A write may be torn, so that a seat stores
 * only the start of its leader's log, with or without the leader's term. Seats that forget are left to return.pml.
 *
 * Each of these definitions breaks the rule, and spin must then find an error:
 *   ANY_TERM  a disk counts for the term in which its log ends, although it has reached a later one
 *   ANY_END   it counts for the term that it has reached, although its log ends in an earlier one
 */

#define TERMS 4
#define end(n) (second[n] > 0 -> second[n] : first[n])
#define rank(n) (2 * end(n) + (second[n] > 0))

byte term[3], first[3], second[3], leads[3];
byte firstOf[TERMS + 1]; /* the first entry of each term's leader */
byte counted[TERMS + 1]; /* the seats whose disks have ever counted for it, as bits */
byte newest;

inline oneOf(v, last) {
	v = 0;
	do
	:: v < last -> v++
	:: break
	od
}

active proctype pool() {
	byte me, other, n, t;
	do
	:: atomic {
			oneOf(me, 2);
			oneOf(other, 2);
			if
			:: me != other && newest < TERMS && rank(me) >= rank(other) ->
				newest++;
				term[me] = newest; term[other] = newest; leads[me] = newest;
				first[me] = (first[me] == 0 -> newest : first[me]);
				firstOf[newest] = first[me]
			:: leads[me] == term[me] && term[me] > 0 && second[me] == 0 -> second[me] = term[me]
			:: me != other && leads[me] == term[me] && term[me] > 0 && term[me] >= term[other] ->
				second[other] = (first[other] == first[me] -> second[other] : 0);
				first[other] = first[me];
				leads[other] = 0;
				if
				:: term[other] = term[me]; second[other] = (second[me] > 0 -> second[me] : second[other])
				:: term[other] = term[me]
				:: term[other] = (first[me] > term[other] -> first[me] : term[other])
				fi
			:: true
			fi;
			for (n : 0 .. 2) {
#ifdef ANY_TERM
				t = end(n);
#elif defined(ANY_END)
				t = (first[n] == firstOf[term[n]] -> term[n] : 0);
#else
				t = (end(n) == term[n] -> term[n] : 0);
#endif
				counted[t] = counted[t] | 1 << n
			}
			for (t : 1 .. newest) {
				for (n : t .. newest) { assert((counted[t] & (counted[t] - 1)) == 0 || firstOf[n] == firstOf[t]) }
			}
			me = 0; other = 0; n = 0; t = 0; counted[0] = 0
		}
	od
}
