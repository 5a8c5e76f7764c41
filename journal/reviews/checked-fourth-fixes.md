# An independent check of fourteen fixes that had not been staged

2027-01-05. It had written none of them. Nobody else had read four, and the other ten had only been read.

**Found and fixed:** [a fork's repair spoiled another fork's pack](../bugs/fixed/repair-spoils-a-shared-record.md), and [slow landings kept a restore from being made](../bugs/fixed/slow-landing-voids-a-restore.md).

**Taken out:** 33 parts of the fixes, in turn. A test failed for 31, and for at least one part of every fix. The other two now have tests, which were seen to fail:
that a checkpoint which is only replaced ends no wait (`TestWaitForACheckpointOutlastsItsReplacement`), and that a stacker marks its stacks as obeying the rule on namesakes (`TestStackerRefusesALandingOnANamesake`).

**Staged, and held:**

| fix | what was tried |
|---|---|
| [A second fork's pack](../bugs/fixed/repair-skips-a-second-pack.md) | With the fix above: the record missing, empty, overwritten, shifted or too long, and repaired through the parent or the forks. |
| [The sweep of stops](../bugs/fixed/stops-never-swept.md) | 2,500 stops over several pages, and deletions that fail. Seven keys that look like stops stayed, and a repository named `stopped` was whole. |
| [An upload of a whole LFS object](../bugs/fixed/repeated-lfs-uploads-hold-up-pushes.md) | The object was lost, or its repository deleted, just after it was found whole. Neither upload was acknowledged. An empty object, and one damaged in its last byte. |
| [Altered tags](../bugs/fixed/metadata-on-some-reads.md) | Pushes landed through a gateway that changes their case or drops them. `bucket check` caught one that drops them on one connection in two, or in four. |
| [Landings on a namesake](../bugs/fixed/landing-on-a-namesake.md), and [the feed](../bugs/fixed/expired-events-newest-first.md) | A landing that reaches its stacker after the tag is protected. The feed of a fork, and of a name in use again, newest first. |
| [A limit's refusal of a copy](../bugs/fixed/limit-refuses-a-copy.md) | A landing from a fork, sent twice. Both copies were refused, and the branch stayed. |
| [Revocations that a restore lost](../bugs/fixed/revocation-lost-with-bucket.md) | 60 random stories of three servers, with backups, restores and failing writes. No server admitted a token that it had refused, and a new server refused them all. |
| [A star in a view](../bugs/fixed/star-widens-an-older-token.md) | Every pair of 2,801 views. None that an older build could narrow is now outside its parent. |
| [The backlog](../bugs/open/backlog-after-an-outage.md), and [a start in a long outage](../bugs/fixed/start-waits-out-a-long-outage.md) | Outages of 2 to 40 s, silent or with errors, and starts at five moments. None was refused for an outage of up to 8 s. In a long one each was, within 8 s. |
| [A server's own pause](../bugs/fixed/pause-taken-for-outage.md) | Five kinds of outage, with a pause in every attempt. Every call ended. |
| [The line for memory](../bugs/fixed/moving-line-for-memory-refused.md) | 40 claims of one account, each granted just in time. Another account did not wait for them. A claim for nearly the whole pool is still refused, if the last holders take over a minute to leave. |
| [A checkpoint that cannot be loaded](../bugs/fixed/checkpoint-awaited-for-ever.md) | Its table was swept while a reader waited for it. |

**Suspected, and not staged:** an LFS upload that gets no memory to read the stored object writes it again, as before the fix.

**Seen once, and [mended since](../bugs/fixed/newcomer-fights-a-late-committer.md):** `TestFleetWithoutPeersCarriesTheLoad` did 102 loops a second of the 150 that it needs, in the 2 s in which reads stall. No request failed. About 70 more runs, with its own seed and others, passed.
With the committer also paused for 300 ms as the stall ends, 2 runs of 17 failed, and one of those in the same way. Another server then takes the lead, and adopts and logs the whole backlog again.
So the backlog ends some tenths of a second later, in the next 2 s. That the first failure had this cause is likely, but it left no trace. A fix would change who yields in a race, and none was tried.

**Changed tests:**

| test | verdict |
|---|---|
| `TestViewPrefix` | Stricter. It gains three cases, and one fails without the fix. |
| `TestServerWhoseStoreHasChangedRefuses` | As strict. It waits for `/readyz` before its first write, and fails if that never says 200. Its faults and assertions are the same. That a request waits for a start was never its subject. |
| `TestEachCheckCatchesAFlaw` | Stricter. It gains a flaw, which only its own case has, and fails without the new check. |

This check moved the setting up of `TestRepairReadsEachForksPackInOneRecord` and `TestLandingIsAnsweredDuringEveryPauseOfARestore` into functions that its new tests share. Their steps and assertions are the same.
