# Late refusals were posts, and a push has no large cost left to cut

Topic: the log.

2027-01-10. This stands. It follows [thousands of pushes on separate machines](../measurements/full-size-of-format-9.md#thousands-of-pushes), where three times the peak kept 78% of it, and refusals had a p99 of up to 1,500 ms.

## The method

One server with TLS had six processors of a quiet machine, and `kedge-lab rate --by library` and the store had ten others. It was offered 5,200 pushes a second, a little over its peak, and then 15,600 for 12 s.
Each variant ran three times, beside another. Like runs differed by up to a fifth.

## Late refusals

In most intervals their p99 was either under 50 ms or near 190. That is how long a listing waits for a processor. The backlog swings by more than the five halvings that a post was spared,
so about one refusal in a hundred was of a post whose listing had been served. **A post now gets five more halvings of the processors' credit if its listing was on the same connection.** Behind a proxy that pools connections it mostly does not.

| in 15 intervals of 2 s | refusals' p99 within 50 ms | its median; worst | accepted, of the rate before the overload |
|---|--:|--:|--:|
| before | 7 | 55; 343 ms | 86, 85, 92% |
| **after** | **13** | **7; 252 ms** | 82, 83, 86% |
| and steps of 100 ms | 12 | 5; 80 ms | 70, 78, 71% |
| and `GOGC=1500` | 14 | 5; 58 ms | 58, 75, 83% |

The change may cost some points of the rate. Each pair shows that, but each variant always had the same half of the machine, so we cannot tell.

These were tried at 19,500 offered, and left out. Each was a line or two, and none was committed.

| | refusals' p99 | µs for a push |
|---|---|---|
| nothing | about 190 ms | 1,436; 1,410; 1,315 |
| A push's listing may wait 3 s for its first turn in an overload, not 500 ms. | the same | 1,267; 1,308; 1,226 |
| And a request that is given a turn first yields, so that those which the network has woken run. | the same | 1,243; 1,321; 1,232 |
| A build with profile-guided optimization. It compiles every package again. | the same | 1,423; 1,407; 1,243 |

The middle two were as much cheaper before the overload, when the first does nothing, so that is no gain of theirs.

## Where the time goes

A small push took 850 to 1,000 µs of servers on a busy machine. These are shares of a receiver's profile at 2,600 a second, without TLS.

| | % |
|---|--:|
| checking the pack | 16 |
| package http, reading a request and ending its answer | 8 |
| the listing | 9 |
| submitting the entry, and waiting for it | 7 |
| applying the log | 6 |
| the tenth of the pushes that are fetched | 6 |
| looking for LFS pointers | 4 |
| reads of the index | 3 |
| sending the headers early, which keeps Git from repeating a push | 2 |
| flow control | about 4 |

Allocation is 11% and system calls 7%, spread over all of those. No function but the system call has over 4%, so **we cut nothing.** With TLS, the handshakes of the fetches add 4%.

- **A refusal** takes about 40 µs with TLS, by the profile, of which 6 are Kedge's own. The rest is a read that finds nothing, a read and a write. 90% at three times the peak needs it under a twentieth of a push, and it is about that.
  So a cheaper push would lower that share. **90% is missed,** and only a client that waits after a 503 can mend it.
- **Following** took about 28 µs of a push in that profile: 18 to apply, 5 to decode and 4 to list its pack. [Only a committer that judges](bytes-leave-the-log.md#measured) would remove them. **25 µs is missed.**

## Why folds still rewrite

At 12 KB a push, the primary's link carries each byte in and out. Leaving a batch's bytes where they are needs all of these, and none was built:

1. **An index over many files.** Each push's pack is a line of the state, 15,200 a second, and only a fold shortens that list. A pack is one range of one file, with its own hashes of blocks. One that names ranges of hundreds of records is a new stored format, which every reader, `verify`, `repair`, the copy and the forks' pins must follow.
2. **Sweeps and purges by parts of files.** A record has refused pushes' packs too. Today it goes once it is folded. It would stay, so a purge would have to find and rewrite records that no lookup leads to.
3. **A graph without the bytes.** A fold reads commits and trees for its graph, and checks what it writes. An appendix has them among the blobs, so the primary would read it all anyway. That saves only the outward half, unless receivers wrote the graphs.
4. **A later merge.** Ten minutes leave 200,000 files, and a clone would need a request for each. So the rewriting is put off, not saved, and must happen while pushes go on.

The cheaper way is to share the folds. Those of different runs of the list are independent, and a second primary can do no harm. So each server could fold its part, and no link would carry them all. That needs no new format, only a rule for who takes which run.

## Also found

When sockets ran out, the heaviest owner lost the request that had waited longest, which could be a push that awaited its verdict. A storm of handshakes at 8,400 offered to two processors left 30 outcomes unknown, we think by this.
Its other connections now go first. **That storm is itself a collapse,** to 153 pushes a second: a client that dials for each request that waits, from no connections, outruns the handshakes. The generator was short of processors too. It is not mended.

## Wrong guesses

- That late refusals waited behind Go's scheduler, or were starts that the entrance had timed out. The two trials above changed nothing.
- That flow control's one lock was dear. All locks together are 2 to 3% of a server on two processors. We did not profile eight.
