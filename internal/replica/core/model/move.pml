/*
 * A seat moves while leaders change and a disk goes back (commit.go, seat_absent.go).
 *
 * Checked: no two nodes commit different entries at one index.
 *
 * Three providers have seats: OLD, B and C. OLD's seat may move to its sibling HEIR, by an entry
 * that starts the move and one that ends it. Each node counts acknowledgements by the seats that
 * it has applied, at any time, and may take a peer's word for part of the count. One seat may lose
 * the end of its log and its term, and so may OLD once it is a mirror. Such a node then recovers,
 * perhaps without some nodes of a rival.
 *
 * An election and a recovery are each one step; return.pml has their messages. Terms are even, and
 * a target term is odd. A log is a prefix of the log of the leader that wrote its last entry. Nobody lies.
 *
 * Each of these definitions breaks the rule, and spin must then find an error:
 *   ONE_WITNESS  C stands in as a witness without holding the move, as a retired node once did
 *   NO_WORD      the new seats end a move alone, although no peer calls that committed
 *   NO_LIMIT     seats that have not applied a move count past its end
 *   ANNOUNCED LATE  a move counts as announced although another entry, perhaps a checkpoint, came between
 *
 * Under ANNOUNCED, B and C hold an announcement of HEIR from before the first entry (seat_announce.go), so the first leader's
 * first entry may start the move with no witness. Each forgets it with its disk, or on applying any entry.
 */

#ifndef LEADERS
#define LEADERS 2
#endif
#ifndef ENTRIES
#define ENTRIES 3
#endif
#define OLD 0
#define B 1
#define C 2
#define HEIR 3
#define in(set, n) (((set) >> (n)) & 1)
#define oldSeats(s) (in(s, OLD) + in(s, B) + in(s, C) >= 2)
#define newSeats(s) (in(s, HEIR) + in(s, B) + in(s, C) >= 2)

/* By leader: who wrote each entry, and where the move starts and ends. */
typedef Log { byte by[ENTRIES + 1], length, start, end }
Log log[LEADERS + 1];
byte chosen[ENTRIES + 1];
/* By node. A point is a leader and an index in one number, so points compare as Raft's logs do. */
byte term[4], held[4], commit[4], floor[4], leads[4];
bool lost[4], told[4], harmed, ended;
hidden byte i, k, set, top, seated;

#define point(l, index) (8 * (l) + (index))
#define of(n) log[held[n] / 8]
#define last(n) (held[n] % 8)
#define holds(n, at) (of(n).at != 0 && of(n).at <= last(n))
#define applied(n, at) (of(n).at != 0 && of(n).at <= commit[n])
#define seat(n) (n == OLD -> !applied(n, end) : (n == HEIR -> applied(n, start) : true))
#define votes(n) (seat(n) && !lost[n])
#define majority(n, s) ((applied(n, end) || oldSeats(s)) && (!applied(n, start) || newSeats(s)))
#define says(m, n, index) (commit[m] >= index && of(m).by[index] == of(n).by[index])
#define word(n, at) (says(0, n, of(n).at) || says(1, n, of(n).at) || says(2, n, of(n).at) || says(3, n, of(n).at))
#define seatNodes(n) ((applied(n, end) -> 6 : 7) | (holds(n, start) || told[n] && commit[n] == 0 -> 8 : 0))
#ifdef LATE
#define announced(n) (of(n).by[of(n).start] == 1)
#elif defined(ANNOUNCED)
#define announced(n) (of(n).start == 1 && of(n).by[1] == 1)
#else
#define announced(n) false
#endif

inline commitTo(n, index) {
	for (i : 1 .. index) {
		assert(chosen[i] == 0 || chosen[i] == of(n).by[i]);
		chosen[i] = of(n).by[i]
	}
	commit[n] = index;
	ended = ended || applied(n, end);
	leads[n] = (seat(n) -> leads[n] : 0)
}

/* Counting an acknowledgement late changes nothing, so only present ones count. */
#define acked(m, n) (held[m] / 8 == held[n] / 8 && term[m] == term[n] && !lost[m] && held[m] >= floor[m] && (m != HEIR || seat(m)) -> last(m) : 0)

inline append(n) {
	log[leads[n]].length++;
	log[leads[n]].by[log[leads[n]].length] = leads[n];
	held[n] = point(leads[n], log[leads[n]].length)
}

/* A voter refuses a seat whose end it has applied. */
#define grants(v, n, l) (votes(v) && term[v] < 2 * l && held[v] <= held[n] && floor[v] <= held[n] && !(n == OLD && applied(v, end)))
#define backers(n, l) (grants(0, n, l) + 2 * grants(1, n, l) + 4 * grants(2, n, l) + 8 * grants(3, n, l))

/* The library counts by the applied seats, and the opening by those before the log's last change. */
inline elect(n, l, voters) {
	set = voters;
	if
	:: in(set, n) && (set & backers(n, l)) == set && log[l].length == 0 &&
	   majority(n, set) && (holds(n, end) -> newSeats(set) : oldSeats(set)) ->
		for (i : 0 .. 3) { term[i] = (in(set, i) -> 2 * l : term[i]); leads[i] = (in(set, i) -> 0 : leads[i]) }
		for (i : 1 .. last(n)) { log[l].by[i] = of(n).by[i] }
		log[l].length = last(n);
		log[l].start = (holds(n, start) -> of(n).start : 0);
		log[l].end = (holds(n, end) -> of(n).end : 0);
		leads[n] = l;
		append(n)
	:: else
	fi
}

inline count(n, index) {
	set = 0;
	for (i : 0 .. 3) { set = set | (acked(i, n) >= index -> 1 << i : 0) }
	k = majority(n, set);
#ifdef NO_WORD
	k = k || index == of(n).end && applied(n, start) && newSeats(set);
#else
	k = k || index == of(n).end && applied(n, start) && newSeats(set) && word(n, end);
#endif
#ifndef NO_LIMIT
	k = k && (applied(n, start) || !holds(n, end) || index < of(n).end);
#endif
#ifdef ONE_WITNESS
	top = acked(B, n);
#else
	top = (acked(B, n) < acked(C, n) -> acked(B, n) : acked(C, n));
#endif
	k = k && (applied(n, start) || !holds(n, start) || index < of(n).start || top >= of(n).start || word(n, start) || announced(n));
	if
	:: k && of(n).by[index] == held[n] / 8 -> commitTo(n, index)
	:: else
	fi
}

/* It goes without silent nodes only if no log that it hears of gives them a seat. */
inline recover(n, silent) {
	seated = 0; top = 0; k = 0;
	for (i : 0 .. 3) {
		if
		:: !in(silent, i) ->
			seated = seated | seatNodes(i);
			top = (term[i] > top -> term[i] : top);
			k = (held[i] > k -> held[i] : k)
		:: else
		fi
	}
	if
	:: (seated & silent) == 0 && (silent == 0 || n == B || n == C) ->
		for (i : 0 .. 3) { term[i] = (in(silent, i) -> term[i] : top | 1); leads[i] = (in(silent, i) -> leads[i] : 0) }
		floor[n] = (k > held[n] -> k : 0); lost[n] = false
	:: else
	fi
}

inline oneOf(v, first, final) {
	v = first;
	do
	:: v < final -> v++
	:: break
	od;
	skip
}

active proctype pool() {
	byte n, a, b;
	atomic { /* B and C are alike, so one of two leads first. */
		oneOf(n, OLD, B);
		leads[n] = 1; held[n] = point(1, 0); term[OLD] = 2; term[B] = 2; term[C] = 2; n = 0;
#ifdef ANNOUNCED
		told[B] = true; told[C] = true
#endif
	}
	do
	:: atomic {
		oneOf(n, 0, 3);
		if
		:: votes(n) && last(n) < ENTRIES && (log[2].length == 0 || log[LEADERS].length == 0) ->
			oneOf(a, 2, LEADERS); oneOf(b, 3, 15); d_step { elect(n, a, b) }
		:: leads[n] && last(n) < ENTRIES ->
			if
			:: skip
			:: of(n).start == 0 -> of(n).start = last(n) + 1
			:: applied(n, start) && of(n).end == 0 -> of(n).end = last(n) + 1
			fi;
			d_step { append(n) }
		:: votes(n) && held[n] < point(LEADERS, ENTRIES) -> /* It takes a run that ends in a leader's own term, whenever that was sent. */
			oneOf(a, 1, LEADERS); oneOf(b, 1, ENTRIES);
			d_step {
				if
				:: 2 * a >= term[n] && log[a].by[b] == a && point(a, b) > held[n] && b >= commit[n] && log[a].by[commit[n]] == of(n).by[commit[n]] ->
					term[n] = 2 * a; leads[n] = 0; held[n] = point(a, b)
				:: else
				fi
			}
		:: votes(n) && term[n] == held[n] / 8 * 2 && commit[n] < last(n) -> oneOf(a, commit[n] + 1, last(n)); d_step { count(n, a) }
		:: commit[n] < ENTRIES && chosen[commit[n] + 1] != 0 -> /* It catches up by one committed entry. */
			d_step {
				a = commit[n] + 1;
				if
				:: last(n) < a || of(n).by[a] != chosen[a] ->
					held[n] = point(chosen[a], a); leads[n] = 0;
					term[n] = (term[n] < 2 * chosen[a] -> 2 * chosen[a] : term[n])
				:: else
				fi;
				commitTo(n, a)
			}
		:: !harmed || n == OLD && ended ->
			harmed = harmed || !(n == OLD && ended);
			oneOf(a, 0, last(n));
			held[n] = point(of(n).by[a], a); term[n] = held[n] / 8 * 2;
			commit[n] = (commit[n] < a -> commit[n] : a); leads[n] = 0; floor[n] = 0; lost[n] = true; told[n] = false
		:: lost[n] && seat(n) ->
			if
			:: a = 0
			:: a = 1 << OLD
			:: a = 1 << HEIR
			fi;
			d_step { recover(n, a) }
		:: else
		fi;
		floor[n] = (held[n] >= floor[n] -> 0 : floor[n]); n = 0; a = 0; b = 0
	}
	od
}
