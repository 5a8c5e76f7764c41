/*
 * How internal/log/commit lets go of a kept record, while someone puts backups back (settle.go).
 *
 * The index begins with the bytes of one record. Anyone may write that record at any time: its first
 * committer, one that takes over, or a repair. Two committers read it back, and make SWAPS swaps between them.
 * Each version names a write that its committer knew of, so either can settle the record from the index alone.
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
	byte named; /* the write that the index names, or 0 */
	bool letGo; /* the index no longer has the record's bytes */
	byte nonce   /* of the write that the record's key has, or 0 if it has none */
}

Bucket now;
Bucket backups[BACKUPS];
byte taken, writes, attempts;

/* Swaps that have been sent, by the version that they would write. */
bool sent[SWAPS + 1];
bool letsGo[SWAPS + 1];
byte names[SWAPS + 1];
byte condition[SWAPS + 1];

inline copy(to, from) {
	to.version = from.version;
	to.named = from.named;
	to.letGo = from.letGo;
	to.nonce = from.nonce
}

inline forget() {
	taken--;
	backups[taken].version = 0;
	backups[taken].named = 0;
	backups[taken].letGo = false;
	backups[taken].nonce = 0
}

active [2] proctype committer() {
	byte version, named; /* its head */
	byte nonce;           /* the last write that it has read back */
	bool settled;
	byte n;
end:
	do
	:: d_step { /* It reads the index. */
		!now.letGo ->
#ifndef MISTAKE_SETTLED_ON_ANY_VERSION
		settled = settled && version == now.version;
#endif
		version = now.version;
		named = now.named
	}
	:: d_step { /* It reads the record back. */
		now.nonce ->
		nonce = now.nonce;
#ifdef MISTAKE_TRUST_FIRST_READ_BACK
		settled = true
#else
		settled = (nonce == named)
#endif
	}
	:: d_step { /* It sends a swap. */
		attempts < SWAPS ->
		attempts++;
		n = attempts;
		sent[n] = true;
		condition[n] = version;
		names[n] = (nonce -> nonce : named);
#ifdef MISTAKE_LET_GO_UNREAD
		letsGo[n] = (named != 0)
#else
		letsGo[n] = settled
#endif
	}
	if /* A read-back may end while the swap is in flight. It counts for the version after which it began. */
	:: d_step { now.nonce -> nonce = now.nonce; settled = (nonce == named) }
	:: skip
	fi;
	atomic {
		if
		:: !sent[n] && !letsGo[n] -> version = n; named = names[n] /* It has landed, and says so. */
		:: skip
		fi;
		n = 0
	}
	od
}

inline land(n) {
	sent[n] && condition[n] == now.version ->
	now.version = n;
	now.named = names[n];
	now.letGo = now.letGo || letsGo[n];
	assert(!now.letGo || now.nonce);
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
		now.nonce = 1
#else
		now.nonce = writes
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
