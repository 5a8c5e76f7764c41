# What an independent check found in committing and collection

2027-01-05. Someone who wrote none of them read the hedged calls, the shared commit calls, the lead, the patient announcers and upkeep's
hurry, and tried what looked wrong on a fake clock. Nothing lost data or gave a wrong answer. Four things were wrong.

## An announcer could wait for ever

A server with no peers leaves its entries in a marker for the winner to adopt. It used to race again after a second. Now it
waits for as long as the log makes two swaps in each of its pauses. But a winner with peers looked for markers only when
*busy*, which is four wins with under a second between them. Between those two paces nobody did anything.

The table has the pushes that were not committed in 10 s.

| | before the change | after it | every fourth win looks (kept) | and so does a win that follows a rival's |
|---|---|---|---|---|
| writes of 100 ms; the winner pushes twice, then pauses | 0 of 100 | 13 | 0 | 0 |
| the same with writes of 230 ms | 0 of 100 | 22 | 0 | 0 |
| 150 servers that each commit for themselves, yet are not isolated; 20 pushes/s | 0 of 400 | not run | 14 | 0 |

The last way was dropped. It adds a listing to a quiet change whenever another server has just committed, and `TestDoor`, which holds a request at each
of its server's calls, failed on that. Two others were not built. Racing again after some seconds is what made 300 servers lose their one committer. Looking after
every fourth swap of the log, whoever wins it, needs no state, but costs every quiet repository a listing for four pushes.

**[Fixed since](../bugs/fixed/peerless-server-starves.md):** the last row, which needs a cluster split into dozens of groups. And a winner that can swap and cannot list adopts nothing, and its announcers' pushes end as unknown: 6 of 30 did, and none before the change.

## A stuck committer outlasted its pushes

[Slow peers](../decisions/slow-peers.md) stretch the 2 s that a committer gets to 16 or 32, and a push waits for only 12. So a committer that answered
pings, and whose swaps hung, was never left. That wait now stops at 8 s.

## A purge did not forget everything

Verdicts are forgotten by their stamps, and a push's stamp can now lie 131,072 positions ahead. So the tombstone of a repository
that had been busy kept a file of verdicts, and every sweep collected it again. A purge now clears them. A copy of such an entry
that lands later is stale, which is not the answer that it first got, so a proposer that sees a purge says that it cannot tell.

## One owner could take a whole lane

A lane has half as many slots again as one owner may use. For the one slot of snapshot packs that was rounded down to none.
