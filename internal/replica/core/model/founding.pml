/*
 * One history: whom a seat with an old or empty disk must hear from, once seats have moved.
 *
 * Checked: no majority of seats ever serves a log that lacks the last answer.
 *
 * Three providers have two nodes each, and the first nodes start with the seats. A log is
 * its length. Each entry is an answer, and may also move one seat to its sibling, so a
 * node knows only the seats as of its own log. The power then fails. Any mirror, a former
 * seat too, and one seat may come back with an older disk or an empty one. Nodes boot in
 * any order, and some never do. With TOTAL every disk may be emptied.
 *
 * Terms, votes and the target term are left to return.pml. Here a seat that has heard enough
 * serves the longest log that it was told of.
 *
 * Each of these definitions breaks the rule, and spin must then find an error:
 *   SEATS_ONLY  it asks only the seats that its own log names, and any that they name
 *   NO_GENESIS  empty disks found a pool (with TOTAL)
 */

#define NODES 6
#define ENTRIES 3
#define bit(n) (1 << (n))
#define in(set, n) (((set) >> (n)) & 1)
#define count(s) (in(s, 0) + in(s, 1) + in(s, 2) + in(s, 3) + in(s, 4) + in(s, 5))
#define EVERYONE 63
#define FIRST_SEATS 21 /* nodes 0, 2 and 4 */

#ifdef NO_GENESIS
#define mayFound true
#else
#define mayFound ((FIRST_SEATS & ~genesis) == 0)
#endif

byte seats[ENTRIES + 1]; /* after each entry */
byte log[NODES];
byte answered, up, genesis = EVERYONE;
byte voters, served; /* the seats that vote again, and the longest log that one must have */

active proctype pool() {
	byte n, i, asked, floor;
	bool harmed;
	seats[0] = FIRST_SEATS;

	do
	:: answered < ENTRIES ->
		if /* providers are alike, so their seats move in order */
		:: n = answered
		:: n = 3 /* none */
		fi;
		atomic {
			seats[answered + 1] = (n < 3 -> seats[answered] ^ (3 << 2 * n) : seats[answered]);
			answered++; genesis = 0;
			for (i : 0 .. NODES - 1) { log[i] = answered }
		}
	:: break
	od;

	for (n : 0 .. NODES - 1) {
		if
#ifdef TOTAL
		:: log[n] = 0
#else
		:: skip
		:: !in(seats[answered], n) || !harmed ->
			harmed = harmed || in(seats[answered], n);
			select (i : 0 .. answered);
			log[n] = i; i = 0
#endif
		fi
	}

end:
	do
	:: atomic {
			select (n : 0 .. NODES - 1);
			up = up | bit(n);
#ifdef SEATS_ONLY
			asked = seats[log[n]];
			for (i : 0 .. NODES - 1) { asked = asked | (in(seats[log[n]] & up, i) -> seats[log[i]] : 0) }
#else
			asked = EVERYONE;
#endif
			floor = 0;
			for (i : 0 .. NODES - 1) { floor = (in(asked, i) && log[i] > floor -> log[i] : floor) }
			if
			:: in(seats[log[n]], n) && (asked & ~up) == 0 && (floor > 0 || mayFound) ->
				voters = voters | bit(n); served = (floor > served -> floor : served)
			:: else
			fi;
			assert(count(voters) < 2 || served == answered);
			n = 0; i = 0; asked = 0; floor = 0
		}
	od
}
