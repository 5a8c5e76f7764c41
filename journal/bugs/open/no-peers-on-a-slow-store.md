# On a slow store, a server that reaches no peer can fail pushes

2027-01-05. **Partly fixed.** Class: broken promise.

- **Found by:** Not recorded.
- **Showed:** Eight servers with no peers, under a fake clock, at a second a write: 38 of 6,000 pushes missed their 12 s. After a first fix, four processes still left 117 of 150 unknown at 3.5 s a write.
- **Cause:** The winner made no swap while it wrote a record of what it had adopted, so another won, and adoption began again. And a push that is announced and adopted takes five or six writes, but has 12 s.
- **Fix:** On a slow store every winner goes on listing markers for three writes' time, and while it finds any its swaps do not pause.
  A server with no peers also [announces beside its first attempt](../../decisions/lone-servers.md), so its push takes three writes.
- **Tried:** A newcomer that listed markers before its first swap, and yielded if there were any, did no better. A wait of up to 45 s left none unknown, but [broke a promise](../fixed/verdict-outlasts-its-promise.md), and was undone.
- **Second fix:** 2027-01-10. A trace showed a fourth write. The server saw its verdict in a carried record, and then waited for the next swap to hear that the record was durable. Now it looks for the record twice a second.
  At 3 s a write, four simulated servers left 5 or 6 of 40 unknown in each of 12 races, and then none in 150. Sixteen failed 2 to 34 of about 210 pushes in each of four runs, and then none in three and 22 in one.
  A first form also wrote the record if it was missing. On processes 20 pushes then did so at once, and waited 6 s.
- **Left:** When the store turns slow, the committer's swaps time out and the others race. **On six processes that hides the gain:** 3, 4, 8 and 21 of about 130 pushes were unknown before, and 2, 4, 14 and 27 after. At 4 s a write, three in turn cannot fit. Such servers also [race for a branch on which they all land](slow-store-refuses-racing-commits.md).
- **Test:** `TestWinnerOnASlowStoreAdoptsALateMarkerWithoutAPauseInItsSwaps` in `commit`. `TestServerWithoutPeersCommitsInTimeWhereOthersDo` has one such server beside a busy committer, at 3.5 s a write. `TestServersWithoutPeersKnowEveryOutcomeOnASlowStore` in `server` passes at 3 s, and is expected to fail at 4. What is left also shows now and then in `go test ./lab/fleet -run TestFleet -servers 16 -peerless -story slow -write-delay 3s -pushes 5`.
- **Cost:** Only while a write takes 200 ms or more, about nine listings follow a quiet push. A push through a server with no peers makes one more read if the next swap is over 500 ms away.
