# An independent check of the fixes that earlier checks made

2027-01-05.

**Found and fixed:**

- [Landings and repeated keys](../bugs/fixed/acknowledged-by-a-bystander.md) were acknowledged without the check of a fork's holds.
- [The rule on namesakes](../bugs/fixed/namesakes-costly-to-judge.md) could hold every replica for 19 s.
- [One stuck read of `cluster/id`](../bugs/fixed/stuck-check-of-the-store.md) failed its request, though later ones had passed.

**Held, staged:**

- The drills of brief outages and of landings, on five servers with `--direct-reads 1`: no violation.
- A large restore gets room about a second after it asks, when the one that has the room was refused, repeated, or is of a repository that is closed, deleted or made again.

**Only read, and nothing found:** the read before an acknowledgement, dates that are read twice, the API's names, parting hooks, tokens' ids, answers' marks and
`--break-clones`, the mending of empty deltas, ingest's checked blocks, the drain, a `gc` that keeps garbage, import's default branch, the parser of LFS pointers,
positions for late requests, and looks that run beside swaps.

**Left, by reading:**

- Reads of `cluster/id` are bounded for each server, and not for the cluster. Beyond about 5,500 first requests to idle repositories, or wins of a swap, in a
  second, S3 would turn some away, and those requests would wait. A cold start of hundreds of servers was not staged.
- Any writer can take a protected tag's future name with a branch. The tag is then refused, with the reason, until that branch is deleted. An administrator can do both in one push.

**Changed tests:** none of its own. `TestLateRequestIsNotPreparedAgainOverAChange` and `TestSlowCommitLandsOverOtherFiles` now set the [late commit's limit](../bugs/fixed/late-landings.md)
to the second that it used to be. They are as strict of the mechanism, but no longer show the limit that servers have, which is 12 s.
