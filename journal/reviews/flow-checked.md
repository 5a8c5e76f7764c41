# What an independent check found in flow control

2027-01-05. This stands.

A reader who had not written flow control wrote its tests, and set out to break it. Each finding has a test that fails without its fix.

## How it is tested

The tests run under a fake clock, so they assert exact shares and times. Real sockets would stop that clock, and pipes have no
system calls for `Conn.Send` to make. So the rig uses the kernel's socket pairs, and waits on a condition in place of the poller.
Every story ends by checking that no ticket, account, turn or byte is left.

We then removed or inverted 73 lines, one at a time. At first 12 went unnoticed. One of those lines was needless and is gone, and ten
now have tests. The last closes an unread body early, to avoid a race inside package `http` that we cannot force.

## What was wrong

| fault | fix | not chosen |
|---|---|---|
| The API answered 503, which means "nothing changed", to a change that was cut off while it waited for its verdict. Nine routes did. | An unknown outcome comes first, and is 504. | Sparing such requests: thousands of them could then hold all the memory in an outage. |
| A token for `*` or `team-*` could narrow itself to any number of owners, each with a share, or to a victim's. New accounts go first, so that could starve everyone. | A narrowed token is charged to its parent's owner, by a claim. | Shares by subject alone: an owner with many subjects would get many. |
| A thief could fill a token's account, and keep it from revoking itself. | Revocations have an account beside the token's. | |
| A wait for memory did not hear of an outage. | It waits through the bucket's monitor. | |
| A client counted as stalled by its present wait. So a reader at 20 KB/s gave way, and a sender of two bytes a second never did. | It counts by how far it is behind 10 KiB/s. | |
| A tenant with just over half of a pool kept out any request for the other half, since it did not have twice as much. | Over half is enough to give way. | |
| Each waiter for memory searched all its sibling accounts every 5 ms, under the one lock, and tokens can be minted freely. | Two search in each tick. With eight, 2,000 tokens still held the lock for 16% of the time. | Sampling the siblings: it misses one heavy account among thousands. |
| The heap watch blamed whoever had reserved most, so an honest reservation was cut before a wrong one. | A request's first 100 ms of computing count as memory too. | |
| `/readyz` could fail between a cut and the release of its memory, or be crowded out by strangers at a load balancer's address. Pipelined health checks took no turns. | It allows 10 s after a cut. Health checks count with new connections, and take turns. Repeated ones queue behind those, or a flood of them kept out every handshake from its address. | |
| A request held the lock on a repository's tags, or the place for long steps, while it queued behind its own account's other requests. | The first asks for no turn. The second goes first in its account. | Lending a waiter's share to the holder: much more code. |
| Strangers who asked for many owners' names made a server forget what accounts had added towards their limits. | It first forgets those who have added nothing. | |

## What remains

- New connections have four shares and need no token. Under a flood of handshakes a tenant keeps a fifth of the processors, and a third of the connections' memory. [Since mended](../decisions/new-connections.md).

Two more findings were fixed later: clients that delayed their acknowledgements [slowed everyone's long answers](../decisions/flow-control.md#the-link), and
files that only a stranger's fork needed [counted against the parent's owner](../../docs/limits.md).
