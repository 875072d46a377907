/*
 * Who turns away a machine that a seat has left behind (seat_tenure.go).
 *
 * Checked: in any majority that includes such a machine, some seat knows that it was left. The machine then
 * counts toward no election, commit or read there, so it helps to make no second history and no stale answer.
 *
 * There are five seats. Up to two recover on other machines. A seat may be vacant, may lose its disk, or may
 * move to a mirror that missed everything. Either way it knows nothing until it votes again, which
 * takes three other seats. Machines that were left and disks that are lost are two at most.
 *
 * Terms and logs are left to return.pml.
 *
 * Each of these definitions breaks the rule, and spin must then find an error:
 *   WITHOUT_SEAT   a recovery goes without a seat that is silent
 *   NO_INHERITING  a node that begins to vote knows only the tenures of the seats that it hears
 */

#define bit(n) (1 << (n))
#define in(set, n) (((set) >> (n)) & 1)
#define count(s) (in(s, 0) + in(s, 1) + in(s, 2) + in(s, 3) + in(s, 4))

byte left;     /* the seats that have left a machine behind, under their present ids */
byte blank;    /* those that know nothing, and do not vote */
byte knows[5]; /* for each seat that has left one, the seats that keep its later tenure */

inline oneOf(v, last) {
	v = 0;
	do
	:: v < last -> v++
	:: break
	od
}

active proctype pool() {
	byte seat, others, n;
	do
	:: atomic {
		oneOf(seat, 4);
		oneOf(others, 31);
		others = others & ~bit(seat) & ~blank;
		if
		:: !in(blank, seat) && count(left | blank | bit(seat)) <= 2 -> /* it recovers elsewhere */
#ifdef WITHOUT_SEAT
			others = (count(others) == 3 -> others : 31 & ~bit(seat) & ~blank);
#else
			others = 31 & ~bit(seat) & ~blank;
#endif
			left = left | bit(seat);
			knows[seat] = others
		:: count(left | blank | bit(seat)) <= 2 || blank == 0 -> /* it loses its disk, or is to move */
			blank = blank | bit(seat);
			for (n : 0 .. 4) { knows[n] = knows[n] & ~bit(seat) }
		:: in(blank, seat) && count(others) >= 3 -> /* it takes a new id, which ends the old */
			blank = blank & ~bit(seat);
			left = left & ~bit(seat);
			knows[seat] = 0;
			for (n : 0 .. 4) {
#ifdef NO_INHERITING
				knows[n] = knows[n] | (in(left & others, n) -> bit(seat) : 0)
#else
				knows[n] = knows[n] | (in(left & others, n) || count(knows[n] & others) >= 2 -> bit(seat) : 0)
#endif
			}
		:: in(left, seat) && count(others) >= 2 -> /* the old machine returns, perhaps beside another */
			assert((knows[seat] & others & ~left) != 0)
		:: skip
		fi;
		seat = 0; others = 0; n = 0
	}
	od
}
