# Making each route keep to flow control

Topic: refs and objects.

2027-01-05. This stands, except that [new connections are now counted otherwise](new-connections.md).

## The problem

Flow control shares processors, memory and disk by account, but only as far as code reports what it is about to use. At first the
routes had been converted mechanically. [`kedge-lab abuse`](../../lab/abuse.md), which floods a server with `--memory 1GiB` while an
innocent client works on it, then failed that client in 18 of 131 rounds, and one attack took 3.8 GiB.

## What each attack showed

Each cell is the worse of two attackers, another tenant and a fellow agent: the innocent's failures, or else its loop's p99 as a
multiple of the quiet one; and the peak memory in MiB. Rounds last 2 s, on four processors. Each is one run on a shared machine
of 32 cores, so **the multiples are rough**. The load average was 15 to 35 for the first two columns, and 60 to 90 for the last.
The middle one lacks the queue of long steps, verify's reservation and the last change to new connections.

| attack | before | midway | after |
|---|---|---|---|
| `idle-connections` | **4 failed**; 136 | 15.6; 276 | 40.1; 334 |
| `unfinished-headers` | **40 failed**; 122 | 3.2; 195 | 31.4; 152 |
| `many-headers` | **46 failed**; 119 | 4.1; 56 | 22.0; 184 |
| `unsent-bodies` | **26 failed**; 193 | 7.5; 222 | 10.1; 224 |
| `lfs-drain` | **45 failed**; 220 | 7.3; 334 | 6.5; 361 |
| `two-accounts` | **55 failed**; 197 | 8.5; 230 | 12.4; 299 |
| `impostors` | 3.9; 35 | 1.2; 92 | 1.1; 59 |
| `unread-listings` | **10 failed**; 682 | 1.7; 641 | 2.1; 819 |
| `slow-clones` | **54 failed**; 222 | 1.6; 227 | 2.3; 169 |
| `long-history` | 6.7; 90 | 1.1; 123 | 1.7; 167 |
| `ref-searches` | 5.5; 28 | 1.4; 53 | 1.5; 57 |
| `history-searches` | 4.8; 58 | 1.2; 94 | 1.4; 124 |
| `bundles` | 3.6; 226 | 1.2; 62 | 1.6; 126 |
| `events-page` | **18 failed**; 3861 | 1.7; 331 | 1.1; 338 |
| `idle-streams` | **12 failed**; 891 | 1.4; 348 | 3.3; 357 |
| `escaped-page` | 9.1; 892 | 2.4; 604 | 2.3; 603 |
| `diffs` | **11 failed**; 927 | 5.7; 371 | 1.5; 119 |
| `markdown` | 21.4; 63 | 1.7; 123 | 1.3; 135 |
| `archives` | 4.2; 59 | 1.7; 86 | 1.0; 120 |
| `amplification` | 4.9; 44 | 1.2; 120 | 1.1; 58 |
| `delta-chains` | 3.2; 271 | 2.2; 263 | 1.5; 229 |
| `json-bomb` | 3.4; 272 | 2.3; 439 | 1.5; 282 |
| `lfs-last-byte` | 2.0; 337 | 1.0; 45 | 0.9; 79 |
| `lfs-slow-readers` | **12 failed**; 354 | 1.3; 293 | 1.0; 339 |
| `small-pushes` | 4.2; 189 | 1.2; 323 | 1.2; 313 |
| `repository-flood` | 4.1; 85 | 1.7; 104 | 1.4; 238 |
| `maintenance` | 20.1; 842 | 11.1; 781 | 1.3; 331 |
| `ref-flood` | 12.6; 584 | 12.3; 647 | 3.6; 285 |
| `mass-deletions` | 18.5; 600 | 9.3; 532 | 12.3; 621 |

In the last run, of 141 rounds, the innocent never failed. The most memory was 819 MiB and the most disk 1293 of 2,048 MiB.
Only 96 rounds met the target for latency, 1.5 times; midway, on the quieter machine, 88 of 131 did, and 54 before.

## What was wrong, and what was done

**Most failures were not in any route.** We expected memory, and found the innocent's *connections* being cut off.

- A new connection shared the small account of clients with no token, and in the lab, as behind a load balancer, their address too.
  New connections now have a branch of their own, with four shares.
- Git begins every operation with a request that has no token, to be told 401. It queued behind strangers' costly reads: `long-history`
  cost 3.8 times when a stranger made it, and 1.2 when a reader did. That request is now counted with the handshake.
- Go parses 6,000 tiny headers before any handler can count them. A wrapper above TLS now counts lines as they arrive.
- When memory was full, a new connection cut off another of its address. Charging 20 KiB for a silent one, and not 64, held on a
  quiet machine and failed again on a busy one. Now a silent connection counts only as a socket, and a handshake waits for memory.
  We rejected pausing `accept`, which would make every address wait for one.
- With 10 MB live, a flood of small requests caused 130 collections a second. An untouched ballast, a 32nd of the budget, cut that to about 15.

**Answers.** JSON and pages are written as they are made, 16 KiB at a time, and `<` is no longer escaped to six bytes. Pages of trees,
commits and diffs end at 1 MiB of text. An event is still never split, since clients rely on that: its segment of history and its copy
are reserved first, it is decoded an update at a time, and a stream lets go of it before it waits. We did not share a decoded
segment between readers. It would save reads of the bucket, but makes one account wait on another's turn.

**LFS.** A resumed download was hashed from its start, up to 256 MiB. Now only one that resumes in the first 128 KiB is, or one of an object
that is marked as damaged; `git lfs` checks the rest. Reads of the bucket begin at 128 KiB, and double to 8 MiB only while the client
keeps up. A fast download of 10 MB therefore takes seven reads, where it took two. A batch refuses a `Host` longer than any real one.

**Long work.** Scans of refs and events, hashing, inflating, archives and restores now have checkpoints. A library's diff, a JSON parse and
a delta cannot be interrupted, and a few at once took every processor. Such steps now take turns at a third of them, which took `diffs`
from 5.7 to 1.1 in the next run. The price is that such work uses one processor of four even on an idle server.

**Memory outside requests.** Downloads' buffers and the heap that pushes borrow are shares of the budget. The cache of tokens is bounded in
bytes. Large webhook bodies are built two at a time and share 48 MiB. Uploads to the bucket needed nothing, since they stream.
With a budget of 62 GiB, 200 readers of one event could reserve over 6 GB, to no purpose; large requests now get 256 MiB for each processor.

**Disk.** Memos and temporary files count toward `--cache-limit`; [operations.md](../../docs/operations.md) has the shares. A fixed split
was simpler, but would refuse a large import into an empty cache.

**A wrong reservation.** With the change feed's made 100 times too small, the watch on the heap cut off the *innocent*, twice. The flood's
requests had allocated their buffers and were waiting for the bucket, so they had neither computed nor reserved much, and were not suspected.
Those that had been cut off were forgotten before their memory was free, and were replaced at once. All three are mended.
`TestTheServerSurvivesAWrongReservation` peaks at 1.1 to 1.3 GiB, and the innocent is served, though with a p99 of about 3 s on the busy machine.

## What still misses

- **Floods of new connections from the innocent's own address.** 4,000 handshakes a second take two to three of the four processors. Nothing
  tells the innocent's from the others before it ends, so it waits in the same queue, for seconds on a busy machine.
- **A fellow agent's pushes of 100,000 refs.** Applying one takes about 0.6 s, and the same repository's next entry must wait. Other repositories do not.
  Pushing 200,000 refs to each of 48 repositories took 60 s and 302 MB, and left another tenant's loop at 0.15 to 0.18 s.
- **A committer holds up to 96 MiB of forwarded entries for each repository,** with no bound over repositories. Its own server's are counted as requests.
- **Upkeep in the background takes no turns,** and its temporary files are counted but never refused.
