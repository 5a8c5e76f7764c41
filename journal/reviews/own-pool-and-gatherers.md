# The store's connection pool, gatherers and reading ahead

2027-01-08. An independent check of the changes to the log and to the path to the store since c5a98613, by a model that wrote none of them.

## Found and fixed

None of these was released. Each test failed before its fix.

| fault | test |
|---|---|
| A dial ended with its attempt, and a small read's longest attempt is 4 s. So with dials of 5 s, as while a name server is down, reads failed on a healthy store. `http.Transport` had let dials go on. | `TestDialOutlastsTheAttemptThatBeganIt` |
| A request waited for its own dial, though another connection had become idle. | `TestRequestTakesAConnectionThatIsFreedDuringItsDial` |
| The test of an idle connection looked at the socket, but not at what TLS had already taken from it. If a store or gateway answered twice, each later request got the answer to the one before. | `TestSurplusReplyOverTLSAnswersNoOtherRequest` |
| A body that was cut short failed once, and a second read found a clean end. No caller was seen to be misled. | `TestBodyThatIsCutShortNeverEnds` |
| Folded tails were indexed newest first, so first forms could lead in a circle, and gave a push the wrong depth. Reads try other forms. | `TestTailsKeepTheOrderRule` |

## Held

- The fixed pool took 19,200 reads and swaps under the race detector, half over TLS, with cancellations, resets, early refusals and short bodies. No answer was wrong, and no swap arrived twice.
- Every small push was forced through a gatherer and into a receiver's record (`fastLead` 0, `smallFleet` 2, `fleetGatherers` 1, `MinStoredEntries` 1).
  Every kind of schedule (`-first 73100 -seeds 500`), the fault test and the eight short drills then lost no push and gave no stale read.
- Only read, with nothing found: overlapping checks of the store's identity, the ID of a labelled request, the recent refs, partial previews, `keptEnd`,
  frame buffers, reused heads, the cache's overflow, shared sections and resting replicas.

## Left

With gatherers forced, the first push of a server that reached no peer took 4.0 s in seed 73208, which is over the simulation's limit. It succeeded.
It gave up on a gatherer first, wrote a record for each committer that it tried, and began again in a new generation. The seed passes unforced.
