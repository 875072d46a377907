/*
 * Siblings vouch for a seat that stopped cleanly (seat_farewell.go).
 *
 * Checked: the seat never votes with a disk that lacks a promise.
 *
 * The seat may stop cleanly or die, with or without a reboot, and its disk may be put back
 * from a copy taken at any moment. Each of its two siblings may restart, and so forget. A
 * farewell may be lost, or arrive at any later time, and more than once. One step stands for
 * both a recovery and a claim on its own seat, which return.pml checks: it restores all
 * promises, and the node then answers for the same id.
 *
 * The siblings may be retired, and run on without knowing it. The seat learns of that from its
 * log or from a peer, and saves it later. A start that has not saved it may not know of it.
 *
 * Each of these definitions breaks the rule, and spin must then find an error:
 *   KEEP_NOTE    a sibling vouches to more than one start
 *   ANY_ROUND    it takes a farewell from before it last met a new start, or restarted
 *   ONE_VOUCHES  one sibling's word is enough
 *   MARK_ALONE   a seat that its mark proves votes before it has met a sibling
 *   CLAIM_ALONE  so does one that claims or recovers
 *   UNSAVED      it goes without its siblings before it has saved their retirement
 */

#ifndef STARTS
#define STARTS 3
#endif

/* The seat's starts are numbered, and a note is the number of the start that wrote it. */
byte start = 1, promised, disk, note, copy, copyNote;
bool voting = true, stopping, proved, known, saved; /* the last two are of the retirement */

/* Each sibling's memory, and the farewells on their way to it that answer its present round, or an older one. */
byte met[2] = 1, kept[2], shown[2], fresh[2], stale[2];

#define starting (!voting && !stopping)
#ifdef UNSAVED
#define spent (known || met[0] == start || met[1] == start)
#else
#define spent (saved || met[0] == start || met[1] == start)
#endif
#define vouches(k) (!known && met[k] == start && shown[k] == note)

inline newRound(k) {
#ifdef ANY_ROUND
	stale[k] = (fresh[k] != 0 -> fresh[k] : stale[k]);
#endif
	fresh[k] = 0
}

inline vote() {
	assert(disk == promised);
	voting = true; note = 0
}

#ifdef KEEP_NOTE
#define spend(k) skip
#else
#define spend(k) kept[k] = 0
#endif

#define sibling(k) \
	:: d_step { stopping && met[k] == start -> fresh[k] = start } \
	:: d_step { fresh[k] != 0 -> kept[k] = fresh[k] } \
	:: d_step { stale[k] != 0 -> kept[k] = stale[k] } \
	:: d_step { met[k] != start -> met[k] = start; newRound(k); shown[k] = kept[k]; spend(k) } \
	:: d_step { met[k] = 0; newRound(k); kept[k] = 0; shown[k] = 0 }

active proctype provider() {
end:
	do
	sibling(0)
	sibling(1)
	:: d_step { voting && promised < STARTS -> promised++; disk = promised }
	:: d_step { copy = disk; copyNote = note }
	:: known = true
	:: d_step { known -> saved = true }
	:: d_step { voting && !known -> voting = false; stopping = true; note = start }
	:: atomic { start < STARTS ->
			proved = voting || stopping || proved;
			start++; voting = false; stopping = false; known = saved;
			if
			:: skip
			:: proved = false
			:: proved = false; disk = copy; note = copyNote
			fi
		}
	:: d_step { starting && proved && (note == 0 || spent) -> vote() }
	:: d_step { starting && note != 0 && vouches(0) && vouches(1) -> vote() }
	:: d_step { starting && spent -> disk = promised; vote() }
#ifdef ONE_VOUCHES
	:: d_step { starting && note != 0 && vouches(0) -> vote() }
#endif
#ifdef MARK_ALONE
	:: d_step { starting && proved -> vote() }
#endif
#ifdef CLAIM_ALONE
	:: d_step { starting -> disk = promised; vote() }
#endif
	od
}
