# When part of the store failed, some requests took 16 to 37 s, and an upload that applied was called failed

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** A new test. It sends each route's request to a cold server and a warm one, under a fake clock, and notes the prefixes that it reads and writes.
  Then each of those fails in turn: silent, erring, throttled, full, or applying writes with no answer. The server's own retries run. Held writes land once the fault ends.
- **Showed, cause and fix:**

  | request | fault | took | cause | fix |
  |---|---|--:|---|---|
  | a revocation, a suspension, a shared hook, a restore, a hook's removal | `data/` | 16 to 22 s | A wait for a verdict spent none of the request's budget, and each of its steps had all that was left. | It spends the budget if it has outlasted a brief outage and two swaps, even if it succeeds. Its steps share one wait. |
  | an undelete | reads of `data/`, or of `erased/` | 37 s; 19 s | Upkeep failed one read after another, while the request waited for its checkpoint. | [The trial](undelete-outlasts-an-outage.md) also reads. The wait is paid for if any call has given up during it. |
  | a purge | writes; listings of `announce/` | 22 s; 19 s | A verdict's 12 s, and then a trial's 9. It listed twice. | A job that was asked for makes its trial beside the verdict. It lists once. |
  | any change, on a cold server | throttled reads of `data/` | 15.3 s | A read gave up only after 96 refusals, and began anew when its key was paced apart. This may be the cold clone that once took 19 s. | If nothing has been answered, 32 refusals and 9 s are enough, counted from the prefix's silence. |
  | a landing | full `data/` | | A record that could not be made durable raised no doubt, so the next change was unknown too. | It raises one. |
  | an LFS upload | held writes of `index/` | | An unknown outcome had the words of a refusal. | It says so, with the code `unknown_outcome`. The status stays 503, which git-lfs repeats. |

- **Cost:** A request whose first verdict takes over 5 s on a store that had been quick has only the rest of 12 s for each later wait.
- **Not held to 15 s:** A job that is getting on. A shared hook, which waits 30 s if it cannot tell which servers there are, as the manual says. A bulk read that is throttled was not either, [until later](throttled-read-waits-a-minute.md).
- **Test:** `TestEveryRouteEndsInTimeAndTrulyInEveryOutage` in `server`.
