/*
 * How internal/repo/fork keeps a parent's files for its forks. sweeps.pml has what takes two pins.
 *
 * The parent has two files, one bit each, and one pin. The first fork makes the pin. The second shares it: it begins
 * with what the parent uses, or with what the first fork uses, which is a fork of a fork or an undelete.
 * Forks give up files at any time, down to none, as a purge does. A sweeper and a releaser run again and again.
 * Any process may pause for ever, and a deletion that has been sent may land at any later time.
 *
 * An operator may put back the first fork's index, which then uses both files again. From then on
 * that fork is promised nothing until it acknowledges a push. No replica outlasts that: its server was stopped, or holds the fork.
 *
 * A run has the second fork or the operator. With -DTOGETHER it may have both, which is over 100 million states.
 *
 * Each MISTAKE_ name plants one mistake, which the assertion must catch.
 */

#define BOTH 3
#define covers(have, want) (((have) & (want)) == (want))

mtype = { absent, made, live, closing, released, leaving };

byte stored = BOTH, parentUses = BOTH;

mtype pin = absent;
byte pinned;
/* Each says that nobody else has swapped the pin since that process read or wrote it. */
bool releaserHasVersion, joinerHasVersion[3];

/* Membership 0 is the first fork's and 1 the second's. The first makes 2 if it finds that it has lost its own. */
mtype member[3] = absent;
#define forkOf(m) ((m) % 2)
/* A deletion of the membership has been sent. */
bool deleting[3];

byte uses[2];
bool born[2], generationClosed[2], promised[2];

mtype = { undecided, shared, putBack };
mtype story = undecided;
#ifdef TOGETHER
#define mayTell(s) true -> skip
#else
#define mayTell(s) (story == undecided || story == s) -> story = s
#endif

inline swapped() {
	releaserHasVersion = false;
	joinerHasVersion[0] = false;
	joinerHasVersion[1] = false;
	joinerHasVersion[2] = false
}

/* vouch reads the pin, and reopens it if it is closing. Who is the process. */
inline vouch(who, want, ok) {
	d_step {
#ifdef MISTAKE_TRUSTS_AN_UNCHECKED_PIN
		ok = (pin == live || pin == closing || pin == made) && covers(pinned, want);
#else
		ok = (pin == live || pin == closing) && covers(pinned, want);
#endif
		joinerHasVersion[who] = true
	}
#ifndef MISTAKE_TRUSTS_A_CLOSING_PIN
	d_step {
		if
		:: ok && !joinerHasVersion[who] -> ok = false
		:: ok && joinerHasVersion[who] && pin == closing -> pin = live; swapped()
		:: else
		fi;
		joinerHasVersion[who] = false
	}
#endif
}

active [2] proctype forker() {
	byte want;
	bool ok;
end:
	if
	:: d_step { _pid == 0 -> want = parentUses }
		d_step { pin = made; pinned = want; swapped(); joinerHasVersion[0] = true }
#ifndef MISTAKE_NO_CHECK_OF_USE
end1:		covers(parentUses, want);
#endif
end2:		d_step { joinerHasVersion[0] -> pin = live; swapped() }
	:: d_step { _pid == 1 && mayTell(shared); want = parentUses }
	:: d_step { _pid == 1 && born[0] && mayTell(shared); want = uses[0] }
	fi;
#ifdef MISTAKE_READS_BEFORE_JOINING
	vouch(_pid, want, ok);
	member[_pid] = live;
#else
	member[_pid] = live;
	vouch(_pid, want, ok);
#endif
	d_step {
		if
		:: ok && !generationClosed[_pid] -> born[_pid] = true; uses[_pid] = want; promised[_pid] = true
		:: else
		fi;
		want = 0;
		ok = false
	}
}

/* The check before a replica's first push to the first fork. If it fails the fork copies its files, which is to give them up. */
bool sameReplica;
active proctype pusher() {
	byte m, want;
	bool ok;
end:
	do
	:: d_step { born[0] && !promised[0] -> sameReplica = true; want = uses[0] }
		if
#ifdef MISTAKE_ACKNOWLEDGES_WITH_NO_MEMBERSHIP
		:: true
#elif defined(MISTAKE_TRUSTS_A_LEAVING_MEMBER)
		:: member[m] == live || member[m] == leaving
#else
		:: member[m] == live
#endif
#ifdef MISTAKE_REVIVES_A_MEMBERSHIP
		:: d_step { member[m] != live -> member[m] = live }
#else
		:: d_step { member[m] != live && m == 0 -> m = 2; member[m] = live }
#endif
		:: member[m] != live && m == 2 -> break
		fi;
		vouch(2, want, ok);
		d_step { promised[0] = ok && sameReplica; sameReplica = false; ok = false; want = 0 }
	od
}

/* look reads what a fork uses. One that is unborn may be in the making, so its generation is closed first. */
inline look(f, into) {
	d_step {
#ifndef MISTAKE_LEAVES_THE_GENERATION_OPEN
		generationClosed[f] = generationClosed[f] || !born[f];
#endif
		into = into | uses[f]
	}
}

active proctype releaser() {
	byte m, needed;
	bool checked;
end:
	do
	:: /* It removes a membership. */
		atomic { if :: member[0] != absent -> m = 0 :: member[1] != absent -> m = 1 :: member[2] != absent -> m = 2 fi }
#ifdef MISTAKE_LOOKS_BEFORE_LEAVING
		look(forkOf(m), needed);
		if :: needed == 0 -> member[m] = leaving :: else fi;
#else
		member[m] = leaving;
		look(forkOf(m), needed);
#endif
		d_step { deleting[m] = deleting[m] || needed == 0; needed = 0; m = 0 }
	:: /* It narrows or releases the pin. The listing is paged, so it sees each membership at another time. */
		d_step {
			pin == made || pin == live || pin == closing ->
			checked = pin != made;
#ifndef MISTAKE_NARROWS_WITHOUT_CLOSING
			pin = (checked -> closing : made);
#endif
			swapped();
			releaserHasVersion = true
		}
		do
		:: m < 3 && member[m] == absent -> m++
#ifdef MISTAKE_PASSES_OVER_A_LEAVING_MEMBER
		:: m < 3 && member[m] == leaving -> m++
#endif
		:: m < 3 && member[m] != absent -> look(forkOf(m), needed); m++
		:: m == 3 -> break
		od;
		atomic {
			if
#ifdef MISTAKE_NARROWS_WITHOUT_A_CONDITION
			:: true ->
#else
			:: releaserHasVersion ->
#endif
				pinned = pinned & needed;
				pin = (pinned == 0 -> released : (checked -> live : made));
				swapped()
			:: else
			fi;
			m = 0;
			needed = 0;
			checked = false
		}
	:: d_step { pin == live -> pin = closing; swapped() } /* Another releaser closes it, and dies. */
	od
}

active proctype sweeper() {
	byte spared;
end:
	do
	::
#ifdef MISTAKE_LISTS_BEFORE_CONFIRMING
		spared = pinned;
		spared = spared | parentUses;
#else
		spared = parentUses;
#ifdef MISTAKE_SWEEPS_A_CLOSING_PIN
		spared = spared | (pin == live -> pinned : 0);
#else
		spared = spared | pinned;
#endif
#endif
		d_step { stored = stored & spared; spared = 0 }
	od
}

active proctype world() {
end:
	do
	:: d_step { parentUses > 0 -> parentUses = parentUses >> 1 }
	:: d_step { uses[0] > 0 -> uses[0] = uses[0] >> 1 }
	:: d_step { uses[1] > 0 -> uses[1] = uses[1] >> 1 }
	:: d_step { born[0] && mayTell(putBack); uses[0] = BOTH; promised[0] = false; sameReplica = false }
	/* The sweep of all repositories deletes the memberships of a pin that is gone. */
	:: d_step { pin == released && member[0] != absent -> deleting[0] = true }
	:: d_step { pin == released && member[1] != absent -> deleting[1] = true }
	:: d_step { pin == released && member[2] != absent -> deleting[2] = true }
	:: d_step { deleting[0] -> member[0] = absent; deleting[0] = false }
	:: d_step { deleting[1] -> member[1] = absent; deleting[1] = false }
	:: d_step { deleting[2] -> member[2] = absent; deleting[2] = false }
	:: assert((!promised[0] || covers(stored, uses[0])) && (!promised[1] || covers(stored, uses[1])))
	od
}
