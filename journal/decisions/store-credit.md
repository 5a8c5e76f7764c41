# A full store costs credit, and dials are bounded

Topic: the log.

2027-01-10. This stands. It adds a fifth stage to [the credits](credits.md).

## The problem

[An overload of many repositories left outcomes unknown.](../bugs/fixed/many-repositories-get-no-refusal.md) Two servers on four cores did not show it, since their own processors ran out first.
Eight did, because the store then gets a tenth of the machine:

    kedge-lab many --start bin/kedge --servers 8 --repos 10000 --loops 100,2500,100 --for 1s,20s,3s

It was a collapse, to 2 loops a second. **A server spent 84% of its processor time in `connect`,** with 1,843 dials under way and 926 calls waiting for them.
Each call that found no idle connection dialed, each dial outlived its call, and each call that timed out closed its connection.

## The rule

- **At most 32 dials are under way.** A call that waits takes a freed connection first, and then makes no dial. One that has lasted 500 ms stops counting, so a name server or an address that is down holds up no later one for long.
- **Gets and swaps each have a backlog:** their number, over the rate at which they are answered. That is the committer's rule, which is now `credit.Line` for both.
  The credit is full below 64 calls, which one repository does not reach, and up to 150 ms of gets or 400 ms of swaps.
- **A slow store is told from a full one by its quickest answer** of the last second or two. Twice that is allowed, up to 600 ms and 2.5 s.
- After a silence of a second or more, the credit is full for as long again.

944fecf6 had counted pushes. Those that a burst leaves behind the processors begin together, and looked like a full store. A count of calls is apart from the processors' queue, so that rule for bursts is untouched.

## Figures

All is on four cores of a machine that others were using, so the rates are rough. Each figure is one run of 15 s, with 4,000 repositories and 2,500 loops offered.

| | unknown | loops a second | a push's p99 |
|---|--:|--:|--:|
| before (6,000 repositories) | 3,956 | 5 | 27 s |
| the bound on dials alone | 584 | 239 | 19 s |
| a credit alone, the second of those below | 867 | 65 | 18 s |
| both; gets may wait 600 ms | 29; 1 | 231; 300 | 14; 13 s |
| both; twice the mean of the last 8 calls that had few before them | 379; 1,825 | 209; 114 | 17; 19 s |
| both; that mean over 256 calls | 0 | 320 | 3.7 s |
| both; twice the quickest of the last 32 answers | 0; 0 | 233; 151 | 6.7; 15 s |
| **both; twice the quickest of the last second or two** | **0** | **323** | **3.2 s** |

The command above gave 2,831 unknown and 2 loops a second before (with a first phase of 200 for 2 s), and **none and 404** after.

The mean over 256 calls lost because a store that has turned slow never teaches it: the line is then never short.
Holding back the watchers' polls while the credit is short gave 430 against 320 in one pair. Like runs differ by as much, so it was left out.

## What it costs

A store that takes over 600 ms for a get, or 2.5 s for a swap, gets only about 64 of them at a time from a server, and further pushes are refused.
When gets slow from 10 ms to over 150, that also holds for the first two seconds.

## Wrong guesses

- That the missing bound was all. Without the bound on dials, a credit still let the store collapse.
- That a full store is quick for a call with few before it. One that shares its processor among its calls is slow for all, and a short average then raised its own limit.
