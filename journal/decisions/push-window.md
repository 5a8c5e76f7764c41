# An overloaded server refuses pushes at once, by a window

Topic: refs and objects (replaced).

2027-01-08. [Credits](credits.md) have replaced this. For pushes it replaced the pace of [the entrance](../measurements/flow-under-load.md#overload), which fetches keep.

## The problem

The entrance made each new push wait for a processor, for up to 3 s and then for 500 ms, and let the backlog in at a pace. That was tuned on loops of 10 ms.
With pushes of under 1 ms it collapsed. Thousands of waiters cost stacks for the collector to scan and slices to move, and the pace alone held a server to a few
hundred starts a second. It also saw only processors, and only one token at a time.

    kedge-lab rate --by git --pushes 1200 --duration 22s --event overload --event-after 1s --event-for 12s --times 5.5

The store and the servers had two cores of a busy machine, and the generator three others. They carried 2,600 pushes a second by `git`, and 2,700 to 3,000 by
`library`. Each row is one run, and gives the accepted pushes of its intervals of 2 s, after the first. Like runs differed by a fifth.

| at 5,800 to 6,600 a second | by git | by library | a refusal's p99 |
|---|---|---|---|
| The entrance (two servers) | 5 to 640 | 190 to 1,070 | 0.7 to 3.1 s |
| A window of what ends in half a second | 280 to 1,160, and sockets ran out | 1,020 to 1,730 | 0.5 to 2.2 s |
| And only 16 a processor may wait for one, and late knocks are refused | 840 to 1,130 | 800 to 1,880 | 23 to 180 ms |
| 64 | 840 to 1,160 | 1,140 to 2,190 | 32 to 180 ms |
| 128 | 960 to 1,360 | 1,900 to 2,470 | 48 to 200 ms |
| A sixth of the window | 950 to 1,230 | 1,720 to 2,050 | 42 to 190 ms |
| **And goroutines that take no turns count too** | 570 to 890 | 1,120 to 1,920 | 82 to 200 ms |

No run had an unknown outcome, and each was normal within 4 s of the end. A fixed 128 did best here, but with pushes of 8 ms it keeps work that has begun
waiting for over a second. The last row costs one repository something, though the machine was busier then. It is there for many repositories, where most of the work is the log's and takes no turns.

| 3,000 repositories, three servers and the store on three cores; 440 loops a second saturate them | loops a second at 1,200 to 2,100 |
|---|---|
| The entrance | 219 |
| A window that sees only turns | 183 |
| **One that sees runnable goroutines** | 321 to 333, and 300 to 540 once it has closed |

That load also showed the storage client closing and dialling 800 connections a second on each server, since it kept only 32 idle. For an hour it kept 256 (7c096ea5), and the figures of
that hour for many repositories and high rates have that. It is 32 again: the gain was not measured by itself, and the test that it loosened guards
[a store's files after a stall](storage-client.md#connections-after-a-stall). Keeping more only while they are reused would serve both, and is not built.

## What is missed

The target is 90% of the peak. It is met only where something other than the processors is short, which a test shows on a model of a slow log.

- **Refusing is not free.** Git's refused push is a connection and two requests, about 190 µs of a push's 750. At three times the load, two are refused for each
  that is served, so at most half of the peak is left. Closing connections unread would cost 30 µs, but hit fetches, health checks and other tenants. We did not build it.
- **The window closes late on purpose.** A burst of three times the load for a second must cost no push. So a real overload first gets one or two seconds of
  work in. On many repositories storage then seems slow, committers list for markers, and for four seconds little finishes.

## Wrong guesses

- Late knocks could be refused, to spare a request. A knock has no token, so one tenant's 3,000 stalled listings had another's push refused, in
  `TestTheServerWithstandsEveryAttack` on a busy machine. That rule is removed, and is last in b2eaa546. The tables above have it, and were not measured again.
- A window alone would do. It bounds the wait, but a second of waiting requests is what made each of them dearer.
- The tighter the better. With 16 waiting for each processor, the cores were idle whenever a batch waited for storage, and a load that the server could carry stayed refused.
