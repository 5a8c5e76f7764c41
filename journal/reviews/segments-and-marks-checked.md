# An independent check of segments, graphs in packs and marking from them

2027-01-10. On the real programs, from a7c8e484 on, with the stand-in store and Git 2.39 and 2.56, on a busy machine. It checks [segments](../decisions/segments.md), [graphs](../decisions/graphs-in-packs.md) and [the scheduler](../decisions/one-scheduler.md).

## What it found

The first two were found by reading, and no random history met them. Both come from the one step that moves a pack: a seal's, of large blobs.

- [A stage followed a moved pack,](../bugs/fixed/stage-follows-a-moved-pack.md) and left the repository damaged.
- [Routine collection stopped at a young pack in the segments.](../bugs/fixed/young-segments-stop-collection.md)
- A deletion during a seal was reported as a missing object. That is fixed too.
- A clone that joins segments [depends on its mark sooner](../bugs/open/answer-that-cannot-be-marked.md) than others. That was only read.

## What held

Thirty seeded runs, of one to two minutes and about 9,000 objects each, used builds whose sizes and gaps were shrunk: a full segment had 256 or 512 KiB. In one build, commits with over 12 changes could go unlisted.
The histories had merges, reverts, copied folders, large blobs, tags of every type, force-pushes, other default branches, forks, undeletes and purges, beside `gc` and `verify` in a loop.
Two clients made full, shallow, filtered and one-branch clones, and fetched into them. Each had to have what its refs reach, and nothing twice. It could have nothing else, but for tags and after `--unshallow`.

| beside that | what followed |
|---|---|
| Servers are killed, paused or wiped. A `gc --bucket` is killed or paused. Writes are late, or lose their answers. | No wrong answer. The last clone has exactly what the refs reach. Unless `gc` says that it holds some back, no sampled dead object is served. |
| A blob is purged, with forks. | No file of the store has its bytes, and no fork serves it. |
| A clone is read for up to 30 s, with a window of 4 s. | It ends whole. |
| The bucket is copied in a loop, and five packs are then deleted. | Each copy verifies. Clones fail until the repair, and are then right. |
| f9f247db is killed in a collection. New servers go on at level 8, beside an old one or not, or at level 9 at once. | The same. |
| SHA-256, in one run. | The same. |

Two runs had the default sizes and 491 MiB. In one, the servers were killed during the import. In the other f9f247db made the bucket, and it was sealed by itself once the level was raised.
Each then had a fork, a slow clone across a force-push and `gc`, and a purge in a segment that was killed and run again. Every clone passed Git's checks, and no file had the secret.

Not tried: the URLs of views, damage to a cache, and any speed.

## Tests that others changed

| test | verdict |
|---|---|
| `TestIndexesThatAreLoadedTogetherKeepToTheirShare` | It was wrong, since the newest index is pinned outside the share by design. Without the count of loads under way it still fails, 5 times in 5. The product also had a race between its two counts, which is fixed with no test. |
| `TestColdServerTakesBasesFromTheSnapshotPack` | It is as strict. Without the snapshot pack's bases it reads 238 to 246 times, where 48 are allowed. |
| The simulation's `checkNoGarbage` | It still finds any unreachable object. It no longer finds second forms, which the design now allows, so nothing there bounds them. |
| The promise on a drop | It is true as reworded. `ReadBack` checks a graph's bases against the entries, and `CheckRescue` checks those against the outputs. |

Clone plans and seals do not take a listed tree for closed: whole trees are marked in a bitmap of their own, which has no graph's changes.
