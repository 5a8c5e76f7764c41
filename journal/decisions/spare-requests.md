# Silence is no reason to ask again

Topic: storage and the cluster.

2027-01-10. [A store that could not keep up drew a storm.](../bugs/fixed/slow-store-draws-a-storm.md)

## The rig

30 real servers took 20 pushes and 27 reads a second, which makes about 250 requests of the store. A proxy served those in one queue, also for clients that had left.
It served 600 a second, but 100 for 15 s. A harder run had 350 and 60, and asked each server for `/readyz` every 2 s. Each row is one run, on a busy machine.

| | failed requests, of 2,000 | most connections | longest queue | back to normal after |
|---|--:|--:|--:|--:|
| before | 303 | 2,462 | 2,371 | 9 s |
| 1 and 2 | 9 | 416 | 265 | 3 s |
| all five | **2** | **274** | 232 | under 2 s |
| harder: before | 542 | 2,554 | 2,539 | over 20 s |
| harder: 1, 2 and 5 | 15 | 596 | 493 | 6 s |

About 220 connections are open with no fault. The slow store now gets 90 to 150 requests a second, where it got 240 to 330.
In the harder run all 30 servers failed `/readyz` before, and at most 6 after.

## What was chosen

1. **One budget for repeats and pings** (`bucket/retry/spare.go`). A request is taken for lost only once a later one has been answered, as in TCP's RACK. While earlier ones are being answered, it keeps its place and its connection.
   In silence one spare request goes out a second, whether repeat, ping or check of readiness. Its answer shows that all the others are lost, so an outage of 5 s still passes.
2. **Reads of an index are spaced by the age of the oldest that is unanswered,** from 200 ms. So a server has about three open, and more requests share each.
3. **While checks of new connections are slow, few are made** (`bucket/s3/ration.go`). Requests wait in line for those that there are.
   With 1 alone, calls that cannot share a read still collapsed: 737 of 1,040 failed in the test, on 1,064 connections. Now none does, on 261.
4. **A first call to a peer is not timed while it waits for the store.** Each end reads the other's key. So on a slow store every stranger seemed silent, and a sender went through three and then committed by itself.
5. **A slow answer to `/readyz` takes no server out of the rankings.** It counted as a failed call. And an answer of the store stays good for longer by two slow reads.

Hedges were left as they are. They already had a budget of one in sixteen, which only answers refill.

## What it costs

- Where reads take over 200 ms, a request waits longer for its read of the index to leave: up to a quarter of a read's time as a rule, and 2 s at most.
- When several connections die together on a quiet server, only one request is repeated after 1 s. The others follow its answer.
- After an outage that drops packets without a word, the store is found to be back within 1 s, not 0.5.
- Nothing changes while the store answers within 200 ms.

## Wrong guesses

- That the storm was repeats and pings. On real servers, four fifths of it were **checks of new connections.** Each repeat dialed, and its request seldom got as far as the store. The model had no connections.
- That a limit on open requests would do. A server cannot tell a store with a queue from one that takes 2 s for anything, and the second needs them all. So only what adds to the load is rationed.
- That requests which wait for a connection could poll. They lost their places, and 29 calls of the test starved.

## Not done

- Clients' first requests are not limited, so a store that stays too slow for them still builds a queue. [Credits](store-credit.md) bound that for pushes.
- Each sender that waits times the store with a write, a read and a deletion. That was up to a fifth of the slow store's requests.
- [A server that has had an unknown outcome tries the store with 32 writes.](../bugs/fixed/part-of-the-store-is-full.md) With that merged, a run failed 10 pushes and had 442 connections. Those trials were 150 writes a second for 2 s, once the store was back. [They are now few, and go one at a time.](../bugs/fixed/one-tenants-keys-refuse-others.md)
- It was not run on 400 servers.
