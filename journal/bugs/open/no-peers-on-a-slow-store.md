# On a slow store, a server that reaches no peer can fail pushes

2027-01-05. **Partly fixed.** Class: broken promise.

- **Found by:** Not recorded.
- **Showed:** Eight servers with no peers, under a fake clock, at a second a write: 38 of 6,000 pushes missed their 12 s. After a first fix, four processes still left 117 of 150 unknown at 3.5 s a write.
- **Cause:** The winner made no swap while it wrote a record of what it had adopted, so another won, and adoption began again. And a push that is announced and adopted takes five or six writes, but has 12 s.
- **Fix:** On a slow store every winner goes on listing markers for three writes' time, and while it finds any its swaps do not pause.
  A server with no peers also [announces beside its first attempt](../../decisions/lone-servers.md), so its push takes three writes.
- **Tried:** A newcomer that listed markers before its first swap, and yielded if there were any, did no better. A wait of up to 45 s left none unknown, but [broke a promise](../fixed/verdict-outlasts-its-promise.md), and was undone.
- **Left:** When the store turns slow, the committer's swaps time out and the others race. Of 23 simulated runs of 16 servers at 2 s a write, three left up to 9 of 250 pushes unknown. At 3 s every run did. Such servers also [race for a branch on which they all land](slow-store-refuses-racing-commits.md).
- **Test:** `TestWinnerOnASlowStoreAdoptsALateMarkerWithoutAPauseInItsSwaps` in `commit`. `TestServerWithoutPeersCommitsInTimeWhereOthersDo` has one such server beside a busy committer, at 3.5 s a write. `TestServersWithoutPeersKnowEveryOutcomeOnASlowStore` in `server` is expected to fail. What is left also shows in `go test ./lab/fleet -run TestFleet -servers 16 -peerless -story slow -write-delay 3s -pushes 5`.
- **Cost:** Only while a write takes 200 ms or more, about nine listings follow a quiet push.
