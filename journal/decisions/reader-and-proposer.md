# The replica only reads, and a proposer above it writes

Topic: the log.

`Replica` had 35 fields and 84 methods under one lock, and both followed a log and committed to it. An entry passed through `Propose`, `ProposeAfter`
and `ProposeIf`. Maintenance planted three callbacks in the set after it was built. So no change to the write path could be read by itself.

## The parts

| part | has | methods |
|---|---|--:|
| `replica.Replica` | no lock; confirms, and hands out snapshots | 36 |
| `replica.follower` | the head, the read state and its waiters | 39 |
| `subscription`, `warmer`, `answers` | the feed's parent; demand; long answers. Each has its own lock. | under 10 each |
| `propose.Proposer` | turns, pauses, checks of a fork's holds, the last swap | under 15 |

The proposer needs three things of the follower: `Latest`, `Learn` and `Watch`. It lasts as long as its replica, since a pause's deadline and a passed check of holds must outlast a request.

## Choices

- **Upkeep reads `Set.Needs`.** Callbacks in the configuration were the alternative, but each program and test would have had to wire them, and one that forgot would only have used more memory.
- **The guard of forks is still a function,** since the proposer waits for its answer, and it proposes entries itself. It is given at construction. Without one a push to a fork is refused; before, it went unguarded.
- **`Submission` still has two functions,** `Upload` and `Guard`. If callers uploaded first, a push that a limit or a full index refuses would have stored its pack. The guard must run after the last wait.
- **A confirmed and an unconfirmed snapshot are still one type.** `WithSnapshot` takes either from the same callers, and a push swaps one for the other, so two types would have meant making those generic.
- **A denial has a cause, and no status.** Package `reply` maps causes to statuses, and the test of imports keeps `net/http` out of `repo/` and below.

Speed was not measured. The simulation's six bugs that were planted in `replica` were planted again, and each was caught within seven schedules.
