/*
 * How internal/log/commit lets go of a kept record, while someone puts backups back (seen.go).
 *
 * The index begins with the bytes of one record. Anyone may write that record at any time: its first
 * committer, one that takes over, or a repair. Two committers look for it, and make SWAPS swaps between them.
 * Any process may pause for ever, and a swap may land at any later time, or never.
 *
 * The operator has BACKUPS backups at a time, and restores as often as it likes. Each restore goes
 * back: the backups that were taken after the one that it puts back are not used again.
 *
 * Each MISTAKE_ name plants one mistake, which the assertion must catch.
 */

#define SWAPS 3
#define WRITES 2
#define BACKUPS 2

typedef Bucket {
	byte version;
	byte swaps;
	bool letGo; /* the index no longer has the record's bytes */
	byte mark   /* of the write that the record's key has, or 0 if it has none */
}

Bucket now;
Bucket backups[BACKUPS];
byte taken, writes, attempts;

/* Swaps that have been sent, by the version that they would write. */
bool sent[SWAPS + 1];
bool letsGo[SWAPS + 1];
byte condition[SWAPS + 1];

inline copy(to, from) {
	to.version = from.version;
	to.swaps = from.swaps;
	to.letGo = from.letGo;
	to.mark = from.mark
}

inline forget() {
	taken--;
	backups[taken].version = 0;
	backups[taken].swaps = 0;
	backups[taken].letGo = false;
	backups[taken].mark = 0
}

/* A version with so many swaps was current at some time after the write that the committer knows of. */
inline date(n) {
	if
	:: mark && (!dated || n < datedAt) -> dated = true; datedAt = n
	:: else
	fi
}

active [2] proctype committer() {
	byte version, swaps;  /* its head */
	byte mark, datedAt;   /* its sighting */
	bool dated, seen;
	byte n;
end:
	do
	:: d_step { /* It reads the index. */
		!now.letGo ->
		seen = seen && version == now.version;
		version = now.version;
		swaps = now.swaps;
		date(swaps)
	}
	:: d_step { /* It looks. */
		now.mark ->
		if
		:: now.mark != mark -> mark = now.mark; dated = false; datedAt = 0; seen = false
		:: else -> seen = seen || (dated && swaps > datedAt)
		fi
#ifdef MISTAKE_TRUST_FIRST_LOOK
		seen = true
#endif
	}
	:: d_step { /* It sends a swap. */
		attempts < SWAPS ->
		attempts++;
		n = attempts;
		sent[n] = true;
		condition[n] = version;
#ifdef MISTAKE_LET_GO_UNSEEN
		letsGo[n] = dated && swaps > datedAt
#else
		letsGo[n] = seen
#endif
	}
	atomic {
		if
		:: !sent[n] && !letsGo[n] -> date(swaps); version = n; swaps++ /* It has landed, and says so. */
		:: skip
		fi;
		n = 0
	}
	od
}

inline land(n) {
	sent[n] && condition[n] == now.version ->
	now.version = n;
	now.swaps++;
	now.letGo = now.letGo || letsGo[n];
	assert(!now.letGo || now.mark);
#ifdef MISTAKE_TWIN_HAS_SAME_BYTES
	skip
#else
	sent[n] = false
#endif
}

active proctype store() {
end:
	do
	:: d_step {
		writes < WRITES ->
		writes++;
#ifdef MISTAKE_WRITES_LOOK_ALIKE
		now.mark = 1
#else
		now.mark = writes
#endif
	}
	:: d_step { land(1) }
	:: d_step { land(2) }
	:: d_step { land(3) }
	od
}

active proctype operator() {
end:
	do
	:: d_step { taken < BACKUPS -> copy(backups[taken], now); taken++ }
	:: d_step { taken -> copy(now, backups[taken - 1]) }
	:: d_step { taken -> forget() }
	od
}
