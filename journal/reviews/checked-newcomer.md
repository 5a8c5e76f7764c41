# An independent check of the newcomer that leaves a crowd alone

2027-01-05. It had not written [the fix](../bugs/fixed/newcomer-fights-a-late-committer.md). Nobody else has read its own change to it.

**Verdict: kept, but no longer on a slow store.** It found no refused, lost or doubled entry, and no push that nobody commits. The fix only counts one lost swap, which any push may meet.

**Found, and fixed:** on a slow store that loss costs a yield of up to 4 s, even if the crowd has gone. There, a newcomer now gives way only if it sees the log move, as before.
These are pushes of servers with no peer, just after a burst, at a second a write. The clock is fake, and each figure is of 24 runs.

| | before the fix | with it | now |
|---|---|---|---|
| the committer is dead, and one server pushes: median | 2.5 s | 5.2 s | 2.6 s |
| the same, and six push: slowest | 8.4 s | 10.8 s | 7.2 s |
| a winner with peers is refused listings: over 12 s | 1 | 8 | 2 |
| its listings hang: over 12 s | 3 | 14 | 3 |

`TestNewcomerCommitsForItselfOnceACrowdHasGone` has one more case, which fails without this. Its others are unchanged.

- **Older, and open:** the misses that remain. They belong to [the known issue](../bugs/open/no-peers-on-a-slow-store.md), which now says that they begin sooner than it did.
- **At 30 and 150 ms a write,** the same stories were staged, and also sparse pushes and an index dated a second ahead. The slowest push took 0.8 s and 2.4 s, or 2.8 s and 5.9 s if the winner could not list.
- **Only read:** a lone server and the commands know of no peer, so they are never isolated, and the rule does not touch them. A server that restarts and cannot reach the peers that it knows of may yield once.
- **Tests:** both new tests fail in 20 runs of 20 without the fix. They passed 200 times, and 20 with `-race`. All of `commit` passed 19 times, `TestFleetWithoutPeersCarriesTheLoad` 22 times, and all of `lab/sim` once. None failed.
