# Rollups, the trunk, reading on demand and the new decoder

2027-01-08. An independent check of [the new ways to read the log](../decisions/reading-a-day.md), by a model that wrote none of them. No answer was wrong, and nothing was lost.

## Found

- [A cold server's listing of refs broke off if it could not read the rest of a table](../bugs/fixed/listing-loses-its-table.md).
- [`gc` could return while a rollup had a collected object](../bugs/fixed/rollup-keeps-swept-records.md).

## What held

The forced build gives every repository a trunk, reads every cold table on demand, and opens only the newest pack ahead of need.

| what was tried | result |
|---|---|
| The simulation, forced | Every schedule passed. `TestFleet` missed its bound on peers' bytes, 337 MB against 294. |
| Packs swept at every read of a fetch and of a push, slow clones and cold rebuilds, forced | passed |
| The other tests of `maintain`, forced, until a limit of six minutes | 20 failed. Most count the bucket's bytes, keys or requests, to which a trunk adds, so four that kill or pause a primary at every step stopped early. Two count the packs that folds leave; the one that was looked into had left only a few loose pushes, as it may. |
| A trunk that is damaged in its entries or its tail, or cut short | Pushes, clones and `gc` go on: `TestCloneDoesWithoutADamagedTrunk`. |
| A secret in the trunk, after a forced push, and after the name is deleted and used again | One `gc` leaves it in no key: `TestTrunkKeepsNothingThatWasCollected`. |
| 207,689 damaged streams, of which 62,786 were made valid again | `git/inflate`, the streaming decoder and the standard library agree on every verdict and length, and the first and last on the bytes. Its tables' bounds were checked by reading. |

By reading only: a push finds objects in the trunk only while no pack is condemned and the default branch reaches its tip, and every use of a rollup's files checks them against a link or the index's checksum.

## What is left

- A rollup whose write lands after its generation was swept stays until the next sweep of all repositories. That sweep does not count rollups,
  and comes only because it collects once more anyway. `TestRollupDoesNotLandAfterItsSweep` holds it to that.
- By reading, a listing can still break off if it begins on a replica that has not yet loaded the new checkpoint, 10 s or more after a sweep was planned.
- That Git's listings ask for the mark is not tested through HTTP. The fault check was not run on the forced build.
