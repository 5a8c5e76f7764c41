# A connection with no request is only a socket

Topic: refs and objects.

2027-01-05. This stands. It replaces what [the routes' entry](route-costs.md) says of new connections.

## The problem

Until its headers have arrived, a connection has no name but its address. Behind a load balancer that is everyone's, and the lab's innocent
shares the attacker's. Such connections were charged 64 KiB from the pool that requests use, and more for long headers. So when 4,000 clients stalled in
30 KB of headers, an honest handshake waited for memory behind them, for seconds. If its client then took a second to answer, it counted as stalled and was
cut off. [Two patches](fault-check.md) had failed to tell it from the others. It cannot be told from them, so it must not need what they hold.

| option | |
|---|---|
| Refuse headers over 8 KiB | Cookies and proxies make honest headers longer than that. It does nothing for health checks with a body that never comes. |
| One pool of bytes for new connections, which cuts off the largest at once | Nobody waits, but each cut brings another handshake and 30 KB to parse, on the share that everyone's handshakes need. Not built. |
| **Count it as a socket. One that wants more becomes a stranger** | A usual handshake holds nothing of the pool, so it can neither wait for it nor be cut off for it. |

"More" is over 8 KiB of headers, a handshake longer than a record of TLS, or a wait for a body or for a reader. The connection then moves to the account of
clients with no token. Those have a small share of the processors and lose their memory first. Sockets are limited to one for each 128 KiB of `--memory`. When they
run out, a new connection takes the place of the most silent of a sample. The 15 s for headers no longer include time that the server took.

With the lab and the server on two cores of an overloaded machine, `most-unfinished` failed an innocent request in **7 of 12 rounds before, and none of 12 after**, run side by side.

The price is memory that is bounded but not reserved. `uncharged-headers` holds all that it can in 8,000 connections, and takes a server with `--memory 1GiB` to 608 MiB.
An attacker with more connections than there are sockets can still cut off a handshake from its own address, if that is silent for as long as it takes to replace most of them.

Handshakes had four shares of the processors. That left a lone tenant a fifth under a flood, and left the handshakes of twelve busy tenants a quarter.
Now they have as much as all who are waiting, so each side has half.

## The lab was part of what it measured

The innocent ran in the attacker's process, where each of its steps queued behind thousands of goroutines. It now has a process of its own, except in the tests, which judge no latency.
And the shared machine gave the server 1.3 of its 4 processors. A column now shows that.

## The queue of handshakes

Nearly all the worst attacks open thousands of connections. In their profiles handshakes are a third to a half of the server's time, the collector a seventh to a third, and flow control's own
books about a twentieth. A trace shows the waiting in one place: for a processor, in the account of the address that the innocent shares with the attacker.
One run each, on a quiet machine with the server on four cores of its own. The figures are the loop's p99 as a multiple of the quiet one, and vary by a factor of two between runs.

| | `idle-connections` | `most-headers` | `most-unfinished` | `lfs-drain` | `two-accounts` | `minted-tokens` |
|---|--:|--:|--:|--:|--:|--:|
| Before | 26.2 | 21.0 | 36.1 | 9.3 | 4.6 | 6.4 |
| As above | 5.9 | 8.9 | 7.2 | 3.9 | 4.5 | 13.1 |
| with the attacker at another address | 1.8 | 1.3 | 1.2 | 1.5 | 1.4 | 17.6 |
| with the newest handshake first | 15.6 | 16.4 | 11.8 | 36.2 | 5.5 | 6.4 |
| with `GOGC=400` | 8.3 | 4.0 | 6.1 | 5.0 | 2.6 | 10.7 |
| with four shares for handshakes | 8.7 | 6.3 | 3.2 | 4.9 | 1.5 | 5.5 |

So the address is the bottleneck, and the collector is not. `minted-tokens` mints over 2,000 connections at once, and always from the innocent's address.

Half was a step back wherever the attacker also computes, since its work then holds up the handshakes behind its own. So **a handshake now also counts against the tenant
that it turns out to be for.** On the shared machine, twice each, that took `minted-tokens` from 9.1 and 11.3 to 3.3 and 4.3, `lfs-drain` from 18.8 and 4.6 to 3.2 and 3.2, and `two-accounts`
from 4.9 and 8.4 to 1.8 and 2.0. On the quiet machine, as a tenant, they then cost 4.2, 2.2 and 1.7. An innocent tenant still keeps its half.

[The whole table](../measurements/earlier-builds.md#attacks) has the misses that remain. We have not found the cause of those that open few connections, such as `json-bomb` and `repository-lists`.

## A fellow agent's pushes of 100,000 refs

A repository has one log, and applying 100,000 updates takes about 0.2 s of one processor. Eight such pushes were linked together, and the next small one waited for them all.

- Five of the seven lookups for each new ref were of its folders, which the ref before it shared. Those are now skipped.
- Pushes of over 256 refs now enter a repository's log in turn, 16,384 refs at a time or else alone, on each server.

On the busy machine `ref-flood` went from 4.5 and 4.8 times to 3.4 and 3.2, and `mass-deletions` from 8.6 and 9.1 to 6.0 and 5.1. The first change alone was lost in the noise.
A small push still waits for one large one. Splitting that would break its atomicity. A [limit](../../docs/limits.md) on the agent's refs stops the attack.

## A health check that failed beside a full disk

`tree-bomb-pushes` once missed `/readyz` and nothing else. We ran it on a small tmpfs, which was filled for six seconds. The stand-in store, on the same disk, died of
`no space left on device`, and `/readyz` rightly said that storage was unreachable. No request failed, which is just what had been seen. With only the server's cache on the full disk,
it stayed ready and served the innocent. The first failure's answer was not kept, so this is the likely cause, not a proven one. The lab now prints the answer.

## Which heuristics are needed

We turned off 56 rules of connections, pools and the heap, one at a time. A test of the package failed for 35. Of the other 21:

- Six are gone: the newcomers' weight in the pools, their longer wait for memory, a second pause at closing, a translation of an error, the strangers' weight
  in the heap's blame, and blame that was kept by account, which is now one number. With a reservation planted too small, five runs then peaked at 885 to 1,229 MiB, against 1,039 to 1,451 in turn.
- Twelve have a test now.
- Three stay without one: the cap on large requests for each processor, which [has a figure](route-costs.md); dropping a cut answer's unsent bytes; and a guard against a race in package `http`.

That saved about as many lines as the new rule took. **Flow control is now about 2,200 lines, against the 1,390 that it replaced.** No rule that is left is large, so a smaller one would need another design.
