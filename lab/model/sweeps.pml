/*
 * Why no sweep takes a file that a fork has pinned. pins.pml shows that a live pin keeps what its members use,
 * so here a join and a shrinking are one step each. That leaves room for two pins, for generations, and for revival.
 *
 * The owner has two files, one bit each. It writes the second at any time, gives up either, and closes generations.
 * Two forks each make a pin, on their files or on the open generation too. A third joins either. Each may pause
 * for as long as it likes after its snapshot. Once, a fork is forked into the owner's name, which revives its files.
 * The sweeper lists and reads each pin at a time of its own.
 *
 * A run has the third fork, and then one pin, or the revival. With -DTOGETHER it may have all, which is 20 million states.
 *
 * Each MISTAKE_ name plants one mistake, which the assertion must catch.
 */

#define covers(have, want) (((have) & (want)) == (want))
#define NONE 9
#define LAST_GENERATION 2

byte stored = 1, ownerUses = 1, generation;
/* The first file is of generation 0. */
byte secondWrittenIn = NONE;
#define filesOf(g) (((g) == 0 -> 1 : 0) | ((g) != NONE && (g) == secondWrittenIn -> 2 : 0))
#define closedFiles ((generation > 0 -> 1 : 0) | (generation > secondWrittenIn -> 2 : 0))

mtype = { absent, unchecked, live };
mtype pin[2] = absent;
byte listed[2], pinnedGeneration[2] = NONE;
#define pinned(p) (listed[p] | filesOf(pinnedGeneration[p]))

byte uses[3];
/* A revived owner is a member of its source's pin. Nothing relies on that, since its own log keeps its files. */
byte pinOf[3];
bool revived;
#define usedBy(f, p) (pinOf[f] == (p) -> uses[f] : 0)
#define needed(p) (usedBy(0, p) | usedBy(1, p) | usedBy(2, p))

mtype = { undecided, shared, twoPins };
mtype story = undecided;
#ifdef TOGETHER
#define mayTell(s) true -> skip
#else
#define mayTell(s) (story == undecided || story == s) -> story = s
#endif

#ifdef MISTAKE_JOINS_AN_UNCHECKED_PIN
#define vouches(p, want) (pin[p] != absent && covers(pinned(p), want))
#else
#define vouches(p, want) (pin[p] == live && covers(pinned(p), want))
#endif

active [2] proctype maker() {
	byte want, open;
end0:	atomic { if :: _pid == 0 :: _pid == 1 && mayTell(twoPins) fi; want = ownerUses; if :: open = generation :: open = NONE fi }
	d_step { pin[_pid] = unchecked; listed[_pid] = want; pinnedGeneration[_pid] = open }
end:
	d_step {
#ifdef MISTAKE_PINS_A_CLOSED_GENERATION
		covers(ownerUses | filesOf(generation), want) ->
#elif defined(MISTAKE_PINS_GARBAGE_OF_A_CLOSED_GENERATION)
		covers(stored, want) && (open == NONE || open == generation) ->
#else
		covers(ownerUses | filesOf(generation), want) && (open == NONE || open == generation) ->
#endif
		open = 0
	}
end1:	d_step { pin[_pid] == unchecked -> pin[_pid] = live }
end2:	d_step { vouches(_pid, want) -> uses[_pid] = want; pinOf[_pid] = _pid; want = 0 }
}

active proctype joiner() {
	byte want;
end0:	atomic { mayTell(shared); if :: want = ownerUses :: want = uses[0] fi }
end:
	if
	:: d_step { vouches(0, want) -> uses[2] = want; pinOf[2] = 0; want = 0 }
	:: d_step { vouches(1, want) -> uses[2] = want; pinOf[2] = 1; want = 0 }
	fi
}

inline readPin(p) {
	d_step {
#ifdef MISTAKE_SPARES_ONLY_WHAT_IS_LISTED
		doomed = doomed & ~(found[p] -> listed[p] : 0);
#else
		doomed = doomed & ~(found[p] -> pinned(p) : 0);
#endif
		found[p] = false
	}
}

active proctype sweeper() {
	byte doomed;
	bool found[2], wasRevived, confirmsAgain = true;
end:
	do
	:: d_step { stored & closedFiles & ~ownerUses -> doomed = stored & closedFiles & ~ownerUses; wasRevived = revived }
		found[0] = pin[0] != absent;
		found[1] = pin[1] != absent;
#ifdef MISTAKE_MISSES_A_REVIVAL
		confirmsAgain = false;
#elif defined(MISTAKE_TRUSTS_AN_EMPTY_LISTING)
		confirmsAgain = found[0] || found[1];
#endif
		readPin(0);
		readPin(1);
		d_step { doomed = (confirmsAgain && revived != wasRevived -> 0 : doomed); wasRevived = false }
		d_step { stored = stored & ~doomed; doomed = 0 }
	od
}

inline shrink(p) {
	listed[p] = needed(p);
	pinnedGeneration[p] = NONE;
	pin[p] = (listed[p] == 0 -> absent : pin[p])
}

active proctype world() {
end:
	do
	:: d_step { secondWrittenIn == NONE -> secondWrittenIn = generation; stored = stored | 2; ownerUses = ownerUses | 2 }
	:: d_step { generation < LAST_GENERATION -> generation++ }
	:: ownerUses = ownerUses & 1
	:: ownerUses = ownerUses & 2
	:: uses[0] = 0
	:: uses[1] = 0
	:: uses[2] = 0
	:: d_step { !revived && uses[0] && mayTell(twoPins); revived = true; ownerUses = ownerUses | uses[0] }
	:: d_step { !revived && uses[1] && mayTell(twoPins); revived = true; ownerUses = ownerUses | uses[1] }
	:: d_step { shrink(0) }
	:: d_step { shrink(1) }
	:: assert(covers(stored, ownerUses | uses[0] | uses[1] | uses[2]))
	od
}
