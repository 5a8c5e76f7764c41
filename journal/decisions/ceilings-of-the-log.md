# The log's two ceilings

Topic: the log.

2027-01-08. This stands. It adds to [receivers' records](receivers-write-records.md). [The final rates](../measurements/rates.md) have the rig, whose hosts were busy, so each figure here is one noisy run.

## The problem

One repository stopped near 18,000 pushes a second with processors to spare. And in a fleet of 400 no receiver has enough pushes to gather, so the committer would take
every call and byte. If 35 servers did have enough, they would offer more records than an index links.

## The follower was the ceiling

Twelve machines were 40% busy at 18,000 a second. Half of their requests were waiting for the replica's one goroutine, which each push does three times.
It computed for 27 µs a push, which is 52% of its time, and for most of the rest it waited for the records of its next step. Each fold stopped it for about 60 ms more.

| change | gain |
|---|---|
| The committer sends a receiver's link down the feeds as it arrives, and replicas read the record during the two swaps that settle it. | With the next three, a confirmation fell from 60 to 153 ms to 22 to 47, and a commit from 300 to 210. |
| A labelled request's id begins with two bytes of its position. Random ids made each step copy a path, for each push, of a tree of 300,000 rows. This changed format 5. | About 3.5 µs, and a third of the follower's allocations |
| The recent refs are searched twice for a push and not four times, with the names in the nodes. | 2.7 µs |
| After a fold, the packs that stay are found by position, and each keeps its hashes. Folded tails are kept in two halves, and never indexed again. | 2.7 to 1.3 µs |
| A fast log's pushes are always gathered, and stored from 16. Those that were carried had followers read the whole index. | Carried entries fell from 1,400 a second to 340, and the first store's link from 132 MB/s to 59. |
| Each fetch counted the objects of 40,000 packs. | 0.5 ms a fetch |
| Frames between peers reuse their buffers. | 16% of a server's allocations |

The follower now takes 19 µs, so its roofline is 52,000 a second.

## Gatherers

In a fleet of over 16, a log that takes over 2,000 entries a second has eight gatherers. Every other server sends each small push to one of them, drawn at random,
and to the committer if that fails. So the committer gets at most 333 calls a second at any size of fleet, unless the records reach 2 MiB. The push's lead already says how fast its log is, so this needs no state.
In a test of 400 servers at 20,000 a second the committer gets under a tenth of the calls and bytes. On 24 real servers at 10,000, eight wrote 246 records a second.

- **Linking a page of records at once** would have raised the index's limit, but changes the format, and leaves 400 quiet receivers calling the committer.
- **A gatherer for each receiver** fails under Zipf, where one receiver has a third of the pushes.

## Pushes of 12 KB

Each server read every byte twice: in the record, and in the preview of its fold. The primary also served blocks, on top of its own uploads.

| | accepted, of those offered | a follower's link, in; the primary's, out |
|---|---|---|
| before | 4,600 of 8,000 | 28 KB a push; 59 |
| A fast fold puts whole blobs of 2 KiB first, and a preview reads 256 bytes an object from the end. With the changes above. | 8,700 of 9,000 | 23; 34 |
| The rest is neither prefetched nor copied for five minutes, and the primary owns no blocks. | 10,600 of 12,000 | 16; 13 |

## Garbage, and the window

The ballast is gone. After each collection `GOGC` is set so that the heap has room for 4 s more of allocation, within a sixteenth of `--memory`. Marking is now 3% of a server's processor time at 20,000 a second.

Once the window had refused one push, it refused any that came while a sixth of it waited for a processor. Each step of the log wakes such a wave, so servers that were
half idle went on refusing. A wave may now last 60 ms. With 100, a test's begun work waited too long. On one saturated server this showed no gain. On twelve, only the two that their hosts starved still refused.
A push that waits for its verdict also no longer loses its socket to a newcomer, which had left six outcomes unknown.

## Wrong guesses

- **That collections stalled the follower.** Confirmations tripled around each, so we allowed a quarter of the memory for garbage (d74d52a4, since undone). The stalls then came *before* each
  collection. They were first touches of memory, at about 4 ms a MB on these virtual machines, and a larger heap only had more of them.
- **That reading ahead could not hurt.** A replica that was seconds behind lost each record from memory before its turn, read it twice, filled its link and never caught up: 2,206 outcomes were unknown.
  A bound of 16 swaps was worse for small pushes, since a replica that reads 16 records at a time cannot keep up.
  It now reads ahead while its backlog fits in a 64th of the memory, and replays a fast log 64 records at a time. Pushes of 12 KB still leave servers behind. It also no longer starts again from the checkpoint when that would read as much as replaying.
- **That the order of folded tails was free.** An independent check showed that newest first lets bases lead in a circle (47b1d497).
