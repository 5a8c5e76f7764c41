# Age is counted in ticks of one counter

Topic: upkeep.

## The problem

Retention went by the store's dates, and [a wrong clock there ended it early](../bugs/fixed/stores-clock-is-believed.md). The servers' clocks were added as a second
witness, so [a wrong one put collection off](../bugs/fixed/servers-clock-puts-off-collection.md). Then came a flag to overrule them, a memory of clock steps, a second
read of old dates, and a field that passed a date through empty swaps. With all that, four tests were still expected to fail.

## The design

[docs/design.md](../../internal/README.md#age) has it. We began with: raise the counter by as long as you have seen one version, and date a position by a tick read after it was logged, plus one.
Three things were wrong with that or missing from it. We found them by reasoning, before any code.

- **"Plus one" and making up for an outage contradict each other.** A change that is logged as a two-day outage ends reads the old value. The next raise adds two days, and the change is out of its window.
  A new process cannot tell for how long a value has stood. So the counter keeps a bound on each value's end, in at most 32 spans, under 1 KiB. `TestOutageIsMadeUpForAndAgesNothingThatCameDuringIt` stages it.
- **Counting from when a version is seen loses one write's time in each tick:** 15% with 30 ms writes and 200 ms ticks. So an author counts from when it worked its value out, and the next version records when that one had landed.
  With three servers and calls of 800 ms, a day is now counted to within 30 s.
- **An idle log has no later entry to bring its date.** See the next table.

| how the last change gets its date | verdict |
|---|---|
| The entry or the index has the tick that was read before it was sent. | Unsafe: a swap can land at any later time. `TestChangeThatLandsLateAgesFromThen`. |
| That, and the store's date, whichever is later. | Two witnesses again. |
| The next collection dates it. | Safe, but "delete, wait out the window, `gc`" would keep the secret. Kept as the fallback. |
| An empty entry or swap, a tick later. | It can collide with the next push, and an entry takes a position. |
| An empty key beside the log. | **Chosen.** It contends with nothing. It names the log's fingerprint, so a restored log ignores it. |

Only a change that starts a window gets such a note, so a repository that only grows costs nothing more. The price: a branch that is older than its expiry rule may age only from the rule.

Short lifetimes need the opposite bound: a landing must be over after 30 s, and ending it early only refuses it. A counter that may run slow cannot promise that, and a tick of a second would
cost 400 servers 400 reads a second. A clock kept in each log fails when the next proposer is cold. So those lifetimes keep the store's dates, as do revocations, which need wall time.

Format 4's dates could have counted from the counter's start. But an old server that is left running logs changes after that. So they count from the first date that a new server gives the repository.

## Wrong guesses

- A server waited an eighth of a tick for an entry to bring its date. With ticks of 200 ms that is less than a commit, so a busy log's servers all wrote notes: `TestFleet`'s
  collection made 850 requests a second, against a ceiling of 800. Waiting 150 ms gave 752, and 500 ms gave 720. Those figures leave out the counter's own reads.
- `gc` waited for ticks to catch up with the store's clock on any position. That made it wait 25 s for one that discarded nothing.

## What it costs

| | |
|---|---|
| requests, by default | One read for each server, and one swap for the cluster, every 10 s. One empty key for each tick in which a quiet repository discards something. |
| a push or a fetch | No wait. The first push to a repository that had been idle for ten minutes saves a read. |
| lateness | Under 30 s, which `gc` waits out. Time with no server does not count. If a server dies within a tick of a deletion, that may age only from the next collection; `gc` says so. |
| the simulation | 100 schedules took 10.4 s with the real ticks, against 8.3 s, in one run each. Three in four now tick once a second. |

Deleted: the second witness, `--trust-store-clock`, `Index.ReachedUnix`, `InheritedUnix`, the memory of clock steps, and both second reads of a date.
