# Testing the server from outside

Topic: checking.

## The problem

The HTTP layer, access, admission and the wiring were written in one go, and had served only well-behaved clients. They
were read in an automated review, independent of their writing, and each suspicion became a test in `lab/e2e`: real
`kedge serve` processes, and stock Git wherever a person would be reading the answer. To show Git the answer to bytes
that it would never send, a proxy changes its push on the way.

The tests are plain Go, not scripts. Most need a fault, a signal or a bare socket at an exact moment.

## Bugs

"Before" is the named test run against 55b4932, which has none of the fixes.

| bug | before | now | test |
|---|---|---|---|
| A mapped pack was cut short on disk. | SIGBUS ended the server. | It is fetched again. | `DamagedCache` |
| Each push had its own budget of heap and workers. | 48 small delta bombs: 493 MiB | 93-105 MiB | `CostlyPushes` |
| A request's lines were bounded only one request at a time. | 24 gzipped pushes: 2,498 MiB | 535-574 MiB | `LongRequests` |
| A pack's upload outlasted a silent store. | refused after 64 s, with no reason | within 15 s | `FallsSilent` |
| A stranger who promised a body and sent none kept his connection, and so did a client that had timed out. | still open after 2 minutes | closed | `AreDropped` |
| A push relayed to a dead or paused server failed, though nothing had been sent. | failed | handled locally | `RelayFallsBack` |

Others were found by a test on the way, or by reading:

- **A cold server never warmed up.** Git asks once without its token, and that request read the index. The read that was
  meant to start the download then brought no news, and started nothing (`RelaysALargeRepository`).
- **A large push failed if a file under it was damaged,** since its body cannot be read twice. The spooled pack is now
  checked again after the repair (`DamagedBase`).
- **A bad first command** was answered outside the side band, and Git said "bad band #69" (`BadBytes`).
- **One token could fill a lane with stalled requests,** and keep everyone else's clones and large pushes waiting. An
  account now gets three quarters of a lane at most (`StalledClientsDelayNobodyElse`).
- A relayed read of a silent store could take 2 + 3 + 10 seconds. The last is now 8.
- Any path that ended in `/info/refs` was taken for Git's, files in a repository included.
- The capabilities were searched again for every command, which let a client choose a quadratic cost.
- Four faults in the push listing are in [push-listing.md](push-listing.md).

## Choices

**Pushes never wait for workers.** A queue for ingest's workers would bound memory too, but a few imports could then
hold up every push of a megabyte. Instead each push has one worker and 1 MiB of its own, and borrows the rest if it is
free: 7 workers and 48 MiB for the process. Without them it is slower, and uses mapped files. The queue was not built.
One push of 100 MB peaks at 15 MiB of heap.

**A relayed push asks first.** It cannot be retried once the warm server may have seen its end. With
`Expect: 100-continue` nothing is read from the client until that server has answered, for one more round trip.

## Two tests that were wrong

- **Go's reverse proxy drops answers that begin early.** The drain test lost two pushes in its stand-in for a load
  balancer. Kedge sends its headers as soon as a push's last byte arrives; the proxy then closes the request's body while
  its transport is still looking for the end, and cuts its own connection. With no Kedge at all, and a backend of three
  lines, 71 of 19,200 posts failed so, and none once the proxy called `EnableFullDuplex`. The test's proxy now does.
  **A real proxy that is built on Go's needs the same setting.**
- **A push of unknown outcome may land while it is being repeated,** and the repeat is then rightly refused. The test
  now requires a new push to pass at once, and the ref to end at the pushed value.

An automated review, which had written neither test nor the server, checked both corrections.

- **The drain test's is right, and loosens nothing:** the proxy still never retries, and any failed command still fails
  the test. (Its first form was never committed, so only the present one could be read.) But the test was weaker than
  its name. The balancer sent everything to the first server, so the other two were drained with no agent's request on
  them; nothing showed that the agents ran during a drain; and nothing read their pushes back. Now each server is drained
  while it takes all the traffic, every agent must finish a round before and after, and the clones must match.
- **The storage test's is right, but lost a little.** The refusal that it allows is true, and the ref must still end at
  the pushed value. However, the new push named the same commit as the interrupted one, so if that had landed it carried
  no pack, and did not show that uploads work again. It now has a large commit of its own. The push that is plainly
  refused must now also be seen not to have applied, which neither form had required.

Both passed three times running as they are now.

Two later changes were checked in the same way, when damaged packs came to be mended in place. `TestDamagedCache` lost
its allowance for "try again", which is stricter. `TestCorruptPackIsFetchedAgain` asserts what it did, but removes the
files so that it still reaches the fallback; its old staging is now a test in which the read must succeed. That is
right. One case has lost its test: a repair that has to discard a damaged pack which is still on disk.

## What is left

- Damage that was found after a fetch's answer had begun failed that one fetch. The fault check later counted that as a
  violation, and a pack is now mended where it lies, under its reader. Damage to a ref table in the middle of a long
  listing still ends that listing with "try again".
  A file that is cut short between the check of an entry and its use still ends the process.
- If storage falls silent after a push's entry has left, the client is told within 15 s that the outcome is unknown. Git
  follows that with "Everything up-to-date", though it exits with an error.
- An account's own stalled clones and large pushes delay its others, for up to a minute.
- A SHA-256 repository pushed to a new name gets Git's "unexpected capabilities^{}", before the server can explain.

## A hang that was seen once

`TestColdServerRelaysALargeRepository` once made no progress for 85 s, at `6fd603f`, and was killed before it could say
where. Its relayed push had been committed, and the cold server had not begun to download. It did not recur in some 390
further runs, most of them side by side. We do not know whether the server, Git or the machine was at fault.
