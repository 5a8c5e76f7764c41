# A delta that loses its base rests on its nearest kin

Topic: upkeep.

## The problem

A segment has exactly what its tip reaches, so a seal must do something with each delta whose base is elsewhere. It made them whole.
Git rests every old version of a growing file on the newest, and the default branch's files on those of a branch that is ahead. So one plain push could ask for gigabytes.
Over its budget the seal failed, and with it [every `gc`](../bugs/fixed/linear-push-stops-gc.md). Under it, [the repository was multiplied](../bugs/fixed/amend-multiplies-a-large-file.md).

## The floor

The bytes of a lost base have to be in the segment once, since clones need them. They need be nowhere else: the base can be a delta on the object that took them in.

## The design

1. **The copy follows an orphan's chain** until it meets an object that it may use, or a link that an earlier orphan has met. It makes one new delta, on that or on one of those orphans. Only the first is whole: the *heir*. A collection's copies do the same.
2. **The budget counts the lost links as inputs,** each once. It stays in proportion to stored bytes.
3. **The lost base is turned round,** into a delta on its heir, when its pack is trimmed or a later segment takes it.
4. **A `gc` looks for what that has missed.** The heirs are only in the sealer's memory, a client can send a version whole, and the release of format 9 has left swollen segments.
   It samples 32 whole blobs, evenly by bytes. If a sixth of the repository seems to repeat, it sketches the first 16 KiB of each, and turns the repeats as in step 3.
5. **A full segment has its own bases** only if they add at most a quarter. Real history needs 23%, but large files that each segment edits would be stored once for each.

| option | outcome |
|---|---|
| A larger budget | Not built. It turns a failure into 2.5 GB for one 10 MB file. |
| End a segment only where no delta crosses | Not built. A base on another branch never comes. |
| Let a segment carry bases that its tip does not reach | Not built. A clone would be sent objects that may have been purged or rewound. |
| Search for deltas in every seal | Not built. It takes minutes, and clones wait for a seal. |
| Mark new segments, and search the others once | Not built. It needs format 10, searches 30 GB for nothing, and misses what lies between packs. |
| Step 4 by searching each segment that seems swollen, by path | Built, and replaced. It mended the amend, but not two copies in different packs. The random test found those in 2 of 100 histories. |

## Wrong guesses

- **That a pack of large blobs can be replaced by deltas, like any other.** A rival's seal or a merge may move it to the front before that is logged, ahead of the heirs. The repack now names the next ordinary pack too, so such a move breaks its run.
  Without that, `TestBaseThatIsTurnedRoundStaysBehindItsHeir` finds a delta whose base no earlier pack has.
- **That step 3 would do.** It leaves a pack that another job has claimed, and one story in eight then kept both copies.
- **That a collection could undo step 4 on its usual budget.** That goes by the slimmed size, and [a file could not be purged](../bugs/fixed/gc-makes-a-file-unpurgeable.md).
  A cap on the deltas that step 4 rests on one base was not built: it does not see those of earlier runs, so each `gc` would add more.
- **That small pushes show the fault.** A fold searches them, and turns the deltas itself. The tests have folds that only copy, as a push of 16 MiB is never folded.

## On real histories

Default sizes, one server, and one run each on a busy machine. Stock Git's size is that of a bare clone.

| history | stock Git, MiB | packs, MiB | bucket, MiB | repacks in a second `gc` | a release branch's fetch of `master`, as a share of stock Git's |
|---|--:|--:|--:|--:|--:|
| Git's, in one push | 328 | 346 | 363 | 0 | 1.36 |
| Go's, imported | 494 | 459 | 500 | 0 | 0.91 and 1.09 |

On a later build, a cold full clone of all branches and tags, with reads of 10 ms, began in 0.63 to 0.70 s for Git's, and in 1.06 to 1.20 s for Go's with its pull requests. Before any upkeep, Git's took 8 s.
Neither bucket grew in 100 idle seconds. A repository that the release of format 9 had swollen from 146 to 500 MiB was back at 146 after one `gc`.

## What it costs

A seal rebuilds two or three bodies for each orphan, and a step's cache may hold as much again in bodies of over 6 MiB. A requested `gc` of 8 MiB or more scans the rows once more, and reads up to 64 blocks.

## What is left

- Files that have nothing in common but a lost base still make a seal too costly. It is then left out, tried again in ten minutes, and keeps nothing else from going on.
- The sample misses pairs of versions among thousands of files of like size.
- A second `gc` writes no pack, but still closes a generation and writes a checkpoint of a few kilobytes.
