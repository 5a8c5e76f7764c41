# Who commits: racing, announcing or forwarding

Topic: the log.

## The problem

A repository's log moves by one compare-and-swap at a time, about 32 a second when a write takes 30 ms. The target is
250 pushes a second arriving at any server. So pushes from different servers have to share swaps, and a server that can
reach no peer must still get its turn.

## What was tried

All three designs use the same committer, which batches whatever is waiting on its own server. Commit `628b186` holds them
side by side behind `KEDGE_COMMIT_DESIGN`.

- **Racing.** Every server swaps for itself, and backs off at random after a loss.
- **Announcing only.** A loser writes its entries into a marker in the bucket and steps back. The winner lists markers
  and copies their entries into its own records.
- **Forwarding.** Every server sends its entries to the repository's first-ranked server.

Eight server processes and the stand-in (30 ms writes, 10 ms reads) on one 32-core machine, small data, 250 pushes and
333 reads a second for 20 s. The designs ran in turn, twice. The machine was also compiling and testing, which shows in
the second forwarding run: its fetches were slow too, and they commit nothing.

    KEDGE_COMMIT_DESIGN=race bin/kedge-lab bench --start bin/kedge --tier reference \
        --pushes 250 --reads 333 --branches 5000 --duration 20s --git-loops 0

| design | push p50 ms | push p99 ms | worst server's p99 | storage requests/s | failed |
|---|---|---|---|---|---|
| racing | 231, 257 | 2,297, 3,970 | 2,859, 4,796 | 1,638, 1,546 | 0 |
| announcing only | 128, 140 | 217, 242 | 242, 265 | 2,109, 2,208 | 0 |
| forwarding | 91, 104 | 150, 308 | 176, 330 | 1,074, 1,004 | 0 |

About 950 of those requests a second are confirming reads, which all three need.

## What was chosen

Forwarding, with announcing for a server that reaches no peer. Racing was expected to drop most pushes, and did not: with
eight servers each loser's batch just grows until it wins. But it is unfair, with a tail of seconds, and each added
server makes that worse. Announcing costs 40 ms and doubles the requests, which makes it a good fallback.

## Three things that differ from the first sketch

**The committer has no state but the index.** The sketch had it apply entries and hand back verdicts, which needs the
refs, so a failover to a cold server would first download 75 MB of tables. But the proposer has a copy anyway, to check
the pack. It reads its own verdict from the log, and any server can commit after one read. The price is that whatever an
entry does to the index must follow from its form alone: an entry that closes a generation does so even if it is refused.

**Unknown swaps are not settled, only repeated.** An entry applies once however often it is logged, so the committer
treats "lost" and "no answer" alike: read the index, and try again with what is not in it. It never reports a failure to
commit. Only the proposer's deadline ends the attempt, and that aborts the client's connection without a verdict.

**A marker holds the entries, not a pointer to a record.** With a record for each announcement, 300 cut-off servers would
each read 250 records a second: 75,000 requests. The adopter copies entries into its own record, so copies read one
record for a batch. It also saves the announcer a write, and the log never names a marker. This was reasoned, not
measured: the pointer form was not built.

## The baseline

The tag `baseline` is commit `1c945b5941186dd4bcde5eecd9e7067e3a538f0b`, the first to carry the main job from start to
finish. At the reference scale (2 million refs, 100,000 files, 8 servers, views, 40 s), on the same busy machine:

| loop p50 | loop p99 | push p99 | server CPU | peak heap | storage requests | failed or wrong |
|---|---|---|---|---|---|---|
| 146 ms | 419 ms | 296 ms | 3.86 cores | 388 MiB | 998 a second | 0 |

[docs/performance.md](../../docs/performance.md) times it again on a quiet machine, beside later versions.
