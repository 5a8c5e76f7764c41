/*
 * Why a collection of any set of packs leaves every prefix of the list closed, and takes nothing that a ref needs.
 *
 * There are three objects, one bit each. A tree names a blob. A second blob is stored whole,
 * or as a delta on the first. The list begins as any three packs whose prefixes are closed, so an object may be in
 * several, or have nothing that names it. Ahead of each is a slot for what is staged. One push may come at any time.
 *
 * A stager copies what its marks say is live. They may be out of date, and it may search for a delta. Anyone
 * may condemn any packs, with or without staging. A dropper works out the rescue from one state, and logs it
 * in a later one. It knows a pack that stays only by its graph's list of needs, and must read the pack if that is missing.
 * Only a collection closes a generation here. Other closings take no pack, so staging need not heed them.
 *
 * Each MISTAKE_ name plants one mistake, which the assertion must catch.
 */

#define BLOB 1
#define TREE 2
#define OTHER 4
/* In a pack's bits, this says that OTHER is a delta. */
#define DELTA 8
#define OBJECTS 7
#define SLOTS 7
#define PUSHED 6

#define covers(have, want) (((have) & (want)) == (want))
#define named(p) ((p) & TREE -> BLOB : 0)
#define reached(p) ((p) | named(p))
#define bases(p) ((p) & DELTA -> BLOB : 0)
#define needs(p) ((named(p) | bases(p)) & ~(p))
#define isCondemned(n) (condemned >> (n) & 1)

byte packs[SLOTS], condemned, refs, generation;
bool begun;
/* These are used only within one step. */
hidden byte n, before, some;

inline check() {
	before = 0;
	for (n : 0 .. SLOTS - 1) {
		assert(covers(before, needs(packs[n])));
		before = before | packs[n]
	}
	assert(covers(before, reached(refs)))
}

inline gather(to, end, among) {
	to = 0;
	for (n : 0 .. SLOTS - 1) {
		to = to | (n < end && among >> n & 1 -> packs[n] & OBJECTS : 0)
	}
}

inline anyPack(slot, earlier) {
	if :: packs[slot] = BLOB :: skip fi;
	if :: packs[slot] = packs[slot] | TREE :: skip fi;
	if
	:: !((earlier) & OTHER) -> packs[slot] = packs[slot] | OTHER
	:: !((earlier) & OTHER) -> packs[slot] = packs[slot] | OTHER | DELTA
	:: skip
	fi;
	packs[slot] = packs[slot] | needs(packs[slot]) & ~(earlier)
}

active proctype world() {
	atomic {
		anyPack(1, 0);
		anyPack(3, packs[1]);
		anyPack(5, packs[1] | packs[3]);
		if :: refs = 0 :: refs = TREE :: refs = OTHER fi;
		refs = refs & (packs[1] | packs[3] | packs[5]);
		begun = true
	}
end:
	refs = 0
}

/* It sends some objects, and copies whatever else it needs that only condemned packs have. */
active proctype pusher() {
	byte sent, ref, checkedIn;
end0:	atomic {
		begun;
		if :: ref = TREE :: ref = OTHER; sent = OTHER | DELTA fi;
		d_step {
#ifdef MISTAKE_PUSHES_ON_CONDEMNED_PACKS
			gather(before, SLOTS, 255);
#else
			gather(before, SLOTS, ~condemned);
#endif
			sent = sent | ref & ~before;
			sent = sent | needs(sent) & ~before;
			checkedIn = generation
		}
	}
end1:	d_step { checkedIn == generation -> packs[PUSHED] = sent; refs = ref; check(); sent = 0; ref = 0 }
}

active proctype stager() {
	byte input, draft, surveyedIn;
	bool searched;
end0:	atomic {
		begun && !condemned;
		if :: input = 1 :: input = 3 :: input = 5 fi;
		if :: searched = true :: skip fi;
		d_step {
			/* An object is marked in the first pack that has it. */
			gather(before, input, 255);
			draft = packs[input] & reached(refs) & ~before;
#ifdef MISTAKE_MARKS_THE_LAST_FORM
			gather(some, SLOTS, 255 << input + 1);
			draft = packs[input] & reached(refs) & ~some;
#endif
			some = (searched -> DELTA : packs[input] & DELTA);
			draft = draft | (draft & OTHER && (before | draft) & BLOB -> some : 0);
			surveyedIn = generation
		}
	}
end1:	d_step {
#ifdef MISTAKE_STAGES_A_COPY_IN_ANY_COLLECTION
		/* It seems to need nothing that its input does not. But it leaves out what an earlier pack also has. */
		packs[input] && !isCondemned(input) && (generation == surveyedIn || !searched && condemned) ->
#else
		generation == surveyedIn ->
#endif
		packs[input - 1] = draft;
		check();
		draft = 0
	}
}

active proctype collector() {
	byte chosen, wanted, rescued[SLOTS];
	bool unreadable;
end0:	atomic {
		begun;
		if :: chosen = 2 :: skip fi;
		if :: chosen = chosen | 8 :: skip fi;
		if :: chosen = chosen | 32 :: chosen -> skip fi
	}
#ifndef MISTAKE_RESCUES_FROM_THE_SURVEY
	d_step { condemned = chosen; generation++ }
#endif
	atomic {
#ifdef MISTAKE_TAKES_A_MISSING_GRAPH_FOR_AN_EMPTY_ONE
		if :: unreadable = true :: skip fi;
#endif
		d_step {
			/* From the last pack to the first, since none needs a later one. */
			wanted = refs;
			for (some : 0 .. SLOTS - 1) {
#define slot (SLOTS - 1 - some)
				if
				:: chosen >> slot & 1 ->
#ifdef MISTAKE_COUNTS_ON_A_LATER_COPY
					gather(before, SLOTS, (~chosen | (1 << slot) - 1));
#else
					gather(before, slot, 255);
#endif
					/* Only what is rescued is read, and so leads on. */
					rescued[slot] = packs[slot] & wanted & ~before;
					rescued[slot] = rescued[slot] | packs[slot] & named(rescued[slot]) & ~before;
					wanted = wanted | named(rescued[slot])
#ifdef MISTAKE_TAKES_A_MISSING_GRAPH_FOR_AN_EMPTY_ONE
				:: !(chosen >> slot & 1) && unreadable
#elif defined(MISTAKE_HEEDS_ONLY_THE_PACKS_AFTER_THE_LAST)
				:: !(chosen >> slot & 1) && chosen >> slot
#endif
				:: else ->
#ifdef MISTAKE_NEEDS_NO_BASES
					wanted = wanted | needs(packs[slot] & ~DELTA)
#else
					wanted = wanted | needs(packs[slot])
#endif
				fi
			}
			wanted = 0;
			unreadable = false
		}
	}
#ifdef MISTAKE_RESCUES_FROM_THE_SURVEY
	d_step { condemned = chosen; generation++ }
#endif
	d_step {
#ifdef MISTAKE_PUTS_THE_RESCUE_IN_ONE_PLACE
		if
		:: chosen & 2 -> rescued[1] = rescued[1] | rescued[3] | rescued[5]; rescued[3] = 0; rescued[5] = 0
		:: else
		fi;
#endif
		for (n : 0 .. SLOTS - 1) {
			packs[n] = (isCondemned(n) -> rescued[n] : packs[n]);
			rescued[n] = 0
		}
		condemned = 0;
		check()
	}
}
