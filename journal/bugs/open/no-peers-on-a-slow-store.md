# On a slow store, a server that reaches no peer can fail pushes

2027-01-05. **Partly fixed.** Class: broken promise.

- **Found by:** Not recorded.
- **Showed:** Eight servers with no peers, under a fake clock, at a second a write and one push a second: 38 of 6,000 pushes missed their 12 s, and the slowest took 17 s.
  This was listed as a limit. But any server may act, even one that reaches no peer.
- **Cause:** The winner made no swap while it wrote a record of what it had adopted. Another server won in that pause, and adoption began again.
  And a winner with peers listed markers only once after a single win, a write before the loser's marker came.
- **Fix:** On a slow store every winner goes on listing for three writes' time. While it finds markers, its swaps do not pause. These are the pushes that missed 12 s, at a second a write:

  | pushes a second | 0.3 | 1 | 3 |
  |---|---|---|---|
  | no peers, before | 2 of 1,800 | 38 of 6,000 | 22 of 18,000 |
  | no peers, after | 0 of 9,000 | 0 of 9,000 | 0 of 9,000 |
  | three groups, before | 7 of 1,800 | 3 of 6,000 | 0 of 18,000 |
  | three groups, after | 5 of 9,000 | 0 of 9,000 | 0 of 9,000 |
  | one server cut off, before | 1 of 1,800 | 0 of 6,000 | 0 of 18,000 |
  | one server cut off, after | 0 of 9,000 | 1 of 9,000 | 0 of 9,000 |

  **Still open.** A push that loses its swap, is announced and is adopted takes five or six writes, so at over 2 s a write it misses 12 s. At 1 s it can, rarely, by losing twice to servers that then fall idle.
  At 1.5 s a few in a hundred miss it. If the winner [cannot list either](../../reviews/checked-newcomer.md), the reminder adds its wait, and one missed it at 0.6 s.
  A newcomer that lists markers before its first swap, and yields if there are any, did no better. A longer wait for the verdict would break the promise of an answer in 15 s.
- **Test:** `TestWinnerOnASlowStoreAdoptsALateMarkerWithoutAPauseInItsSwaps` in `commit`. `TestServerWithoutPeersCommitsInTimeWhereOthersDo` is expected to fail at 3.5 s a write. Since [every entry is carried](../../decisions/one-way-to-commit.md), it passes at 2.5 s. The table was not measured again.
- **Cost:** Only while a write takes 200 ms or more. A push to a quiet repository is followed by about nine listings for one, and the last marker by about three swaps that link nothing.
