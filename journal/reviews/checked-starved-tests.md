# An independent check of tests that were changed for a starved machine

2027-01-05. It had written none of these changes.

- **Found, and fixed:** [the harness's waits](../bugs/fixed/tests-counted-starved-time.md) had no bound by the clock. They now end after 15 minutes.

**Changed tests:**

| change | verdict |
|---|---|
| `7a171db`: `testcluster`'s waits leave out time in the queue for a processor | As strict only where nothing queues. It adds up all of a package's processes, so the work of others hides a deadlock too. Of 8 s in which a test only slept, it left out 0.4 s, and 7.6 s beside 16 busy loops of its own on one core. So a hang or a busy loop could wait half an hour or more, until `go test` ended the whole package. It never passed. Accepted with the bound, which `TestWaitEndsHoweverMuchIsLost` checks. On a busy machine, a request that ends after 90 s and within the bound still passes, and used to fail. |
| `3961835`: `TestExportOfOlderPositionAgainstCollection` | As strict. It asks the same of the export, and now also fails if the objects are never deleted. The held export does not make that wait endless: it passed with the collections begun 0, 3, 5, 8 and 15 s late. An export that outlives its position and finds its objects is no longer met. Its success was never a fault. |
| `7140e22`: the attack `consent-flood` | Nothing is looser: it adds an attack, and excuses only that attack's one refusal. No restore has its ticket, so it reaches the check and the read of the route, but never the logging of a consent. That costs one entry, as a change of settings does. |
| `6856330`: two tests of the benchmark | Rejected, and [taken out](../bugs/fixed/bench-tests-overloaded-servers.md). |

**A later reading,** by someone who had written none of these:

| change | verdict |
|---|---|
| `4ce2ff7`: those two tests, with a closed load | Accepted. Each runs once, and no request may fail. They no longer ask the servers to keep up, which was a timing. |
| `83dd857`: [the drill `derived-files`](../bugs/fixed/drill-lost-its-only-collection.md) | Accepted. Its seed, load, faults and rules are the same. It can last longer, and still fails if no collection ends or a kind of file goes unused. |
| `c9b1a3b`: [the test of a resting server](../bugs/fixed/rest-test-miscounts.md) | As strict. The window and the bound are the same, and it counts the feed itself. |
| `e44dbca`: the bound of 15 minutes | It only adds a way to fail. |
