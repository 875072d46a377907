/*
 * Rules by which four providers might resume from a power cut soon after the fifth, E, has gone down.
 *
 * Checked, all at once:
 *   1. E clears a flight with any two others that it meets.
 *   2. If E never came back and no disk is harmed, the four resume.
 *   3. They never resume without a flight that was cleared.
 *
 * A disk is a number: the four have logged that E is away, or it has since synced E's return, or a flight too.
 * After the cut E is down, and any two of the four may come back with any older disk.
 *
 * Spin finds an error under each of these rules but the last two:
 *   WAIT     they wait for E, as built for the first three minutes. This fails 2
 *   VACATE   E counts again only once three others have synced its return, as built afterwards. This fails 1
 *   NOTE     it counts once those that it meets have, and the four resume if none has. This fails 3
 *   LEVEL    they resume if their disks are all alike. This fails 3
 *   FOLDER   as NOTE, where the administrators of those that it meets also leave a note beside the disk. This fails 3
 *   FOURTH   as FOLDER, and the administrator of a provider that is down leaves that note too
 *   COUNTER  as NOTE, where hardware shows that a disk has gone back
 */

#define AWAY 1
#define BACK 2
#define CLEARED 3

byte disk[4] = AWAY;

active proctype pool() {
	byte n, met, harmed, most;
	byte least = CLEARED;
	bool cleared, resumes, noted, note[4];

	for (n : 0 .. 3) {
		if
		:: disk[n] = BACK; met++
		:: true
		fi
	}
#ifdef VACATE
	cleared = met >= 3;
#else
	cleared = met >= 2;
#endif
	assert(cleared || met < 2);
#if defined(FOLDER) || defined(FOURTH)
	for (n : 0 .. 3) {
		note[n] = disk[n] == BACK;
#ifdef FOURTH
		if
		:: cleared && !note[n] && !noted -> note[n] = true; noted = true
		:: else
		fi
#endif
	}
	noted = false;
#endif

	for (n : 0 .. 3) {
		disk[n] = (cleared && disk[n] == BACK -> CLEARED : disk[n]);
		if
		:: harmed < 2 ->
			harmed++;
			note[n] = false; /* A machine that is put back takes its folder with it. */
			disk[n]--;
			do
			:: disk[n] > 0 -> disk[n]--
			:: break
			od
		:: true
		fi;
		noted = noted || note[n];
		most = (disk[n] > most -> disk[n] : most);
		least = (disk[n] < least -> disk[n] : least)
	}
#ifdef WAIT
	resumes = false;
#elif defined(LEVEL)
	resumes = most == least;
#elif defined(COUNTER)
	resumes = most == AWAY && harmed == 0;
#else
	resumes = most == AWAY && !noted;
#endif
	assert(resumes || met > 0 || harmed > 0);
	assert(!resumes || !cleared || most == CLEARED)
}
