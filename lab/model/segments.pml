/*
 * Why segments stay exact, every prefix of the list closed, and a purged object gone, though nothing unseals a segment.
 *
 * There are four commits, one bit each. The default branch goes from ROOT to OLD, which has a secret, and then to NEXT.
 * A force-push, or another default branch, can move it to NEW, whose parent is ROOT, at any time.
 *
 * Two sealers each prepare a segment in one state, propose it from a later one, and have it land in a third.
 * Each then trims a pack. A collector condemns any packs, works out the rescue, and drops them, in three steps.
 * If it took every pack with the secret after the branch had left that, it was a purge. A fork or an undelete
 * begins with the packs of any state, all of them live, so each state is checked that way too.
 *
 * Each MISTAKE_ name plants one mistake, which the assertions must catch.
 */

#define ROOT 1
#define OLD 2
#define NEXT 4
#define NEW 8
#define SLOTS 5

#define covers(have, want) (((have) & (want)) == (want))
#define reached(p) ((p) | ((p) & NEXT -> OLD : 0) | ((p) -> ROOT : 0))

/* A pack that ends a segment has a tip. A slot with no objects is empty. */
byte objects[SLOTS], name[SLOTS], tip[SLOTS], since[SLOTS], condemned;
byte branch = NEXT, generation, collections;
bool purged;
/* These are used only within one step. Chain is the tips of the segments, and sealed the slot after the last. */
hidden byte n, before, chain, last, sealed, ended;

inline findSegments(ignored) {
	chain = 0; last = 0; sealed = 0; ended = 0;
	for (n : 0 .. SLOTS - 1) {
		if
		:: !objects[n] || ended
#ifdef MISTAKE_ANY_SEGMENT_FOLLOWS_ANY_OTHER
		:: objects[n] && !ended && tip[n] && !((condemned & ~(ignored)) >> n & 1) ->
#else
		:: objects[n] && !ended && tip[n] && !((condemned & ~(ignored)) >> n & 1) && since[n] == last ->
#endif
			chain = chain | tip[n]; last = tip[n]; sealed = n + 1
		:: else -> ended = 1
		fi
	}
}

inline check() {
	findSegments(255);
	before = 0;
	for (n : 0 .. SLOTS - 1) {
		/* A clone joins them, so they must have each object once, and no other. */
		assert(n >= sealed || !objects[n] || (!(before & objects[n]) && (before | objects[n]) == reached(tip[n])));
		before = before | objects[n];
		assert(covers(before, reached(objects[n])))
	}
	assert(covers(before, reached(branch)));
	assert(!(purged && before & OLD))
}

active proctype pusher() {
	atomic {
		if
		:: objects[0] = ROOT | OLD | NEXT | NEW
		:: objects[0] = ROOT | OLD; objects[1] = NEXT | NEW
		:: objects[0] = ROOT; objects[1] = OLD | NEW; objects[2] = NEXT
		fi;
		name[0] = 1; name[1] = 2; name[2] = 3
	}
	/* A push that needs a condemned pack brings its own copy, which collect.pml checks. */
end:	d_step { !collections -> branch = NEW }
}

active [2] proctype sealer() {
	byte from, to, had, preparedIn, proposedIn, input, rest;
end0:	atomic {
		objects[0] || collections;
		if :: to = ROOT :: reached(branch) & OLD -> to = OLD :: to = branch fi;
		d_step {
			findSegments(0);
			had = last;
			chain = chain & reached(to) & ~to;
			from = (chain & OLD -> OLD : chain & ROOT);
			preparedIn = generation
		}
		/* It may take short segments in. */
		if :: from = 0 :: skip fi
	}
end1:	d_step {
#ifndef MISTAKE_PROPOSES_WHAT_THE_BRANCH_HAS_LEFT
		generation == preparedIn || reached(branch) & to ->
#endif
		proposedIn = generation;
		preparedIn = 0
	}
	d_step {
		findSegments(0);
		if
#ifdef MISTAKE_LANDS_IN_A_CLOSED_GENERATION
		:: last == had && covers(chain, from) ->
#else
		:: generation == proposedIn && last == had && covers(chain, from) ->
#endif
			before = 0;
			for (n : 0 .. SLOTS - 1) {
				before = (from && n < sealed && objects[n] && tip[n] == from -> n + 1 : before)
			}
			/* It goes after the segment that it keeps. The later packs make room, and those that it empties leave. */
			for (n : before + 1 .. SLOTS - 1) {
#define at (SLOTS + before - n)
				objects[at] = objects[at - 1]; name[at] = name[at - 1]; tip[at] = tip[at - 1]; since[at] = since[at - 1];
				if
				:: !(condemned >> (at - 1) & 1) && covers(reached(to) & ~reached(from), objects[at]) ->
					objects[at] = 0; name[at] = 0; tip[at] = 0; since[at] = 0
				:: else
				fi
			}
			condemned = condemned & (1 << before) - 1 | (condemned >> before) << before + 1;
			objects[before] = reached(to) & ~reached(from); name[before] = 4 + _pid; tip[before] = to; since[before] = from
		:: else
		fi;
		check();
		from = 0; to = 0; had = 0
	}
	/* A pack that has sealed objects is replaced by the rest of it. */
	d_step {
		findSegments(0);
		for (n : sealed .. SLOTS - 1) {
			if
			:: !input && !(condemned >> n & 1) && objects[n] & reached(last) -> input = name[n]; rest = objects[n] & ~reached(last)
			:: else
			fi
		}
		proposedIn = collections
	}
	d_step {
		ended = 0;
		for (n : 0 .. SLOTS - 1) {
			ended = (input && name[n] == input -> n + 1 : ended)
		}
		if
#ifdef MISTAKE_TRIMS_IN_ANY_COLLECTION
		:: ended && !(condemned >> ended - 1 & 1) ->
#else
		:: ended && !(condemned >> ended - 1 & 1) && collections == proposedIn ->
#endif
			objects[ended - 1] = rest; name[ended - 1] = 8 + _pid; tip[ended - 1] = 0; since[ended - 1] = 0
		:: else
		fi;
		check();
		input = 0; rest = 0; proposedIn = 0
	}
}

active proctype collector() {
	byte chosen, rescued, wanted;
	bool isPurge;
end:	atomic {
		objects[0];
		select (chosen : 1 .. 31);
		d_step {
			isPurge = branch == NEW;
			for (n : 0 .. SLOTS - 1) {
				condemned = condemned | (objects[n] -> chosen & 1 << n : 0);
				isPurge = isPurge && (condemned >> n & 1 || !(objects[n] & (OLD | NEXT)))
			}
			chosen = 0;
			generation++;
			collections++
		}
	}
	/* The rescue is what the condemned packs must keep, each in its own place. */
	d_step {
		wanted = reached(branch);
		before = 0;
		for (n : 0 .. SLOTS - 1) {
			wanted = wanted | (condemned >> n & 1 -> 0 : reached(objects[n]) & ~objects[n])
		}
		for (n : 0 .. SLOTS - 1) {
			rescued = rescued | (condemned >> n & 1 -> objects[n] & wanted & ~before : 0);
			before = before | objects[n]
		}
		wanted = 0
	}
	d_step {
		for (n : 0 .. SLOTS - 1) {
			if
			:: condemned >> n & 1 -> objects[n] = objects[n] & rescued; name[n] = 16 + n; tip[n] = 0; since[n] = 0
			:: else
			fi
		}
		condemned = 0;
		purged = isPurge;
		check()
	}
}
