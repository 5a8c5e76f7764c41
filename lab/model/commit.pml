/*
 * The commit protocol of internal/log/commit, with what reads and deletes its files.
 *
 * Two committers make ATTEMPTS swaps between them. Attempt n has the nonce n, which is also the
 * version of the index that it would write, and may write one record, which is bit n of a set.
 * A record stands for the pushes in it.
 *
 * There is no clock. Any process may pause for ever between two steps. A write that has been
 * sent may land at any later time, more than once, or never, which covers lost answers,
 * retries and hedged twins. So nobody learns anything from a failure.
 *
 * Each MISTAKE_ name plants one mistake, which some assertion must catch.
 */

#define ATTEMPTS 3
#define BIT(n) (1 << (n))

typedef Index {
	byte version;
	byte generation;
	byte log;          /* every record that has been committed */
	byte named;        /* those whose files a cold start needs */
	byte checkpointed; /* those of them that only the checkpoint names, for the packs inside */
	byte carried       /* the one whose bytes are in the index, if any */
}

/* The bucket. */
Index index;
byte stored;
byte generationOf[ATTEMPTS + 1];

/* Writes that have been sent. */
byte sentRecords;
Index sentIndex[ATTEMPTS + 1];
byte condition[ATTEMPTS + 1];

/* Each committer's latest head. */
Index heads[2];
#define head heads[_pid]

byte attempts;

/* What only the assertions know. */
byte written, landed, acknowledged, refused;

inline copy(to, from) {
	to.version = from.version;
	to.generation = from.generation;
	to.log = from.log;
	to.named = from.named;
	to.checkpointed = from.checkpointed;
	to.carried = from.carried
}

inline clear(ix) {
	ix.version = 0;
	ix.generation = 0;
	ix.log = 0;
	ix.named = 0;
	ix.checkpointed = 0;
	ix.carried = 0
}

inline checkBucket() {
	/* Durable: the index leads to nothing that the bucket lacks. */
	assert((index.named & ~index.carried & ~stored) == 0);
	assert((index.checkpointed & ~stored) == 0);
	assert((acknowledged & ~index.log) == 0);
	assert((refused & index.log) == 0)
}

inline put(records) {
	stored = stored | records;
	written = written | records
}

/* A receiver answers from a head, whoever it came from. Rule 1: both writes have succeeded by then. */
inline mayAnswerFrom(ix) {
#ifdef MISTAKE_ACKNOWLEDGE_CARRIED
	assert((ix.log & ~written) == 0)
#else
	assert((ix.log & ~ix.carried & ~written) == 0)
#endif
}

inline landRecord(n) {
	(sentRecords & BIT(n) & ~stored) -> put(BIT(n))
}

inline landSwap(n) {
	(sentIndex[n].version == n && condition[n] == index.version) ->
	/* Ordered: the log only grows. */
	assert((index.log & ~sentIndex[n].log) == 0);
	copy(index, sentIndex[n]);
	landed = landed | BIT(n);
	checkBucket();
	mayAnswerFrom(index);
	/* No version recurs, so the other swaps on this condition are dead. */
	for (i : 1 .. ATTEMPTS) {
		if
		:: i != n && condition[i] == condition[n] -> clear(sentIndex[i]); condition[i] = 0
		:: else
		fi
	}
	i = 0;
	clear(sentIndex[n]);
	condition[n] = 0
}

inline link(n) {
	next.log = next.log | BIT(n);
	next.named = next.named | BIT(n)
}

active [2] proctype committer() {
	Index next;
	byte n;
	byte ready; /* an attempt whose record is durable, and not known to be linked */
end:
	do
	:: atomic { attempts < ATTEMPTS -> copy(head, index) } /* It reads the index, */
	:: atomic { attempts < ATTEMPTS -> copy(head, heads[1 - _pid]) } /* or takes a peer's word. */

	/* It reads a carried record back, or failing that writes it, as any committer may. A head that carries none says that all are durable. */
	:: atomic {
		attempts < ATTEMPTS && head.carried ->
		if
		:: (stored & head.carried)
#ifdef MISTAKE_TRUST_FAILED_WRITE
		:: sentRecords = sentRecords | head.carried
#else
		:: put(head.carried)
#endif
		fi;
		head.carried = 0
	}

	:: atomic {
#if defined(MISTAKE_DROP_CARRIED) || defined(MISTAKE_CHECKPOINT_CARRIED)
		attempts < ATTEMPTS ->
#else
		attempts < ATTEMPTS && !head.carried ->
#endif
		attempts++;
		n = attempts;
		generationOf[n] = head.generation;
		copy(next, head);
		next.version = n;
#ifndef MISTAKE_CHECKPOINT_CARRIED
		next.carried = 0;
#endif
		if
		:: !next.carried -> /* One write: the record and the swap leave together. */
			link(n);
			next.carried = BIT(n);
			sentRecords = sentRecords | BIT(n)
		:: !next.carried -> /* No index carries it, so it is written first, here or by a receiver. Only such a record may close the generation. */
			put(BIT(n));
			ready = n;
			link(n);
			if
			:: next.generation++
			:: skip
			fi
#ifdef MISTAKE_LINK_CLOSED_GENERATION
		:: ready && !(head.log & BIT(ready)) -> link(ready)
#else
		:: ready && !(head.log & BIT(ready)) && generationOf[ready] == head.generation -> link(ready)
#endif
		:: next.named -> next.checkpointed = next.named /* a checkpoint, a spill or a fork's hold */
		:: next.named -> /* a fold and its checkpoint */
			next.named = next.carried;
			next.checkpointed = 0
		fi;
		if
		:: head.version == index.version -> copy(sentIndex[n], next); condition[n] = head.version
		:: else /* It can never land. */
		fi
	}
	atomic {
		if
#ifdef MISTAKE_ANSWER_BEFORE_RECORD
		:: (landed & BIT(n)) ->
#elif defined(MISTAKE_CONFLICT_IS_TWINS)
		:: index.version != head.version && (next.carried & ~written) == 0 ->
#else
		/* A swap has said yes, or a read has shown its bytes. So has a write of the record. */
		:: (landed & BIT(n)) && (next.carried & ~written) == 0 ->
#endif
			next.carried = 0;
			copy(head, next);
			mayAnswerFrom(head);
			acknowledged = acknowledged | head.log;
			checkBucket();
			ready = 0
		:: (next.carried & written) -> ready = n /* The record may be linked by a later swap. */
#ifdef MISTAKE_CONFLICT_IS_REFUSAL
		:: index.version != head.version -> refused = refused | BIT(n); checkBucket()
#endif
		:: skip /* A 412, a 409 or no answer. */
		fi;
		clear(next);
		n = 0
	}
	od
}

active proctype store() {
	byte i;
end:
	do
	:: d_step { landRecord(1) }
	:: d_step { landRecord(2) }
	:: d_step { landRecord(3) }
	:: d_step { landSwap(1) }
	:: d_step { landSwap(2) }
	:: d_step { landSwap(3) }
	od
}

/* The sweep deletes the files of closed generations that one state does not name. */
active proctype sweep() {
	byte doomed, i;
	byte from; /* the first generation that the next sweep lists */
end:
	d_step {
		index.version ->
		for (i : 1 .. ATTEMPTS) {
			if
#ifdef MISTAKE_SWEEP_OPEN_GENERATION
			:: generationOf[i] <= index.generation && i <= attempts -> doomed = doomed | BIT(i)
#else
			:: generationOf[i] < index.generation && i <= attempts -> doomed = doomed | BIT(i)
#endif
			:: else
			fi
		}
		i = 0;
		doomed = doomed & ~index.named;
#ifdef MISTAKE_SWEEP_GENERATION_ONCE
		from = index.generation
#endif
	}
	d_step {
		stored = stored & ~doomed;
		doomed = 0;
		checkBucket()
	}
	/* A hedged twin may have made a deleted file again. Nothing names it, and the next sweep must find it. */
	d_step {
		for (i : 1 .. ATTEMPTS) {
			assert(!(stored & BIT(i) & ~index.named) || generationOf[i] >= from)
		}
		i = 0
	}
}

/* A reader, which also looks for lost files. This bucket loses none. */
active proctype reader() {
	byte wanted;
	d_step {
		/* Fresh: one read of the index has all that was acknowledged before it. */
#ifdef MISTAKE_IGNORE_CARRIED
		assert((acknowledged & ~(index.log & ~index.carried)) == 0);
#else
		assert((acknowledged & ~index.log) == 0);
#endif
		wanted = index.named
	}
#ifndef MISTAKE_CARRIED_IS_LOST
	wanted = wanted & ~index.carried;
#endif
	wanted = wanted & ~stored;
	/* Lost: no such key, and an index that is read afterwards still links it and does not carry it. */
	assert((wanted & index.named & ~index.carried) == 0)
}
