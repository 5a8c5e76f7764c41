# Sweeping the packs at every read of a request, and what that found

2027-01-05. This stands.

A server reads a pack's blocks from the bucket when a request needs them, so a pack can be replaced and deleted
(*swept*) while a clone is on its way to a block. The reader then looks its objects up in the present packs. An
independent check set out to break that.

## How it is tested

- **At every step.** `maintain/swept_test.go` has a cold server answer clones, shallow clones, far fetches, deepenings, pushes and reads of
  a large file. For every n, its n'th read of the bucket waits for a merge, a collection, or one and then the other. Git must accept each answer.
  The primary's work is recorded once and replayed, since hundreds of real collections would take minutes. A cache of 3 MB keeps reading ahead from hiding the race.
- **In the simulation,** from seed 1<<24. In 800 schedules, requests outlasted a sweep 971 times, and 3,387 answers of peers stalled or ended half-way.
  Three planted bugs are caught by 34, 6 and 1 of 100 schedules.
- **With real processes,** in the drill `swept-blocks`.

## What it found

None of these lost data or sent wrong bytes. Each failed a request that was within the retention window.

| the request | why it failed | now |
|---|---|---|
| A fetch by a client whose own commit has expired | The commit was found in the old packs, and collected before its trees were read. | Until the pack begins, the step starts again on the present packs, without that commit. |
| A full clone | Looking for a base that the client will have, it read the expired deltas under a live one. | It stops looking. |
| A push that sends expired objects again | It read the stored copies in place of its own. | It is checked again, against the present packs. |
| A push that moves a ref | Its own pack and the repository's were joined in a set that followed no sweep. | Joined sets do. This one was found by reading. |
| A slow clone on a replica that has started again from a checkpoint | The replica could not show that its log continued the clone's. | Only pushes ask that. Any log's packs give the right bytes for an id. |
| A clone in the middle of a large blob | A merge had made a delta of the blob, and half of a compressed stream cannot be finished from other bytes. | See below. |

## Half a blob

| option | |
|---|---|
| Never make a delta of a blob over 1 MiB | Tried first, and wrong: four whole versions of a 6 MiB file then take 24 MiB, where they took under 9. |
| Hold the entry in memory | Up to 32 MiB for each slow client. |
| Pin its blocks in the cache | Slow clients could pin all of it. |
| Keep the replaced pack for the retention window | A change to the log, and it delays the removal of garbage. |
| Read it into a temporary file before sending any | Built (f2b703a). Each reader has a copy of its own: 600 stalled clones of one 16 MiB file were not all served. |
| Bring all its blocks, and keep them from eviction while it is sent | Built. Readers share them. But a blob was sent without a hold if there was no room, if it was over 32 MiB, or if it lay in a pack of large blobs. |
| Always send a new stream, made from the content | Every clone would inflate and deflate all its large files. |
| Parse the stream while sending it, and splice in a new one at the end of a deflate block | It costs an inflation of all that is sent, for an event that is rare. |
| **Hold it if there is room, and otherwise send a new stream** | Chosen. |

Holds alone left three ways to fail an answer within the retention window, each by a sweep in the middle of a blob that was not held: a merge had made a delta
of it; two pushes had compressed it differently, and the repack kept the other; or a collection had moved it to an ordinary pack, where it became a delta.

So there is now one rule, in `WriteEntry`, with no exception by size or by pack. **Stored bytes are sent only if all of them are on the disk, and held there.** Holds may take half of the
disk's room. Any other blob is inflated and compressed anew as it goes. Its content is the same in every form, so after a sweep the reader skips what it has sent, and goes on. The new
stream is made 32 KiB at a time with no history, so a slow client holds under 200 KiB, unless the blob has to be rebuilt from a delta.

The price is that a cold server reads a whole blob before it sends the first byte of it. What remains needs two faults at once: the disk damages a held block, and the
sweep has left no pack with the same bytes.

Both `TestLargeBlobThatCannotBeHeldIsFinishedFromAnyForm` and `TestPacksAreSweptAtEveryReadOfABlobThatCannotBeHeld` stage it. The second fails on the build before.

## Swept twice

The simulation later hung in seed 16777428, in about one run of ten. A snapshot remembers its successor. When a large blob's pack was swept, and the successor's
too, the sender asked the *first* snapshot again, and so got the same swept pack for ever. It now goes on in the successor, as every other reader does. The seed then passed 600 runs of 600.
