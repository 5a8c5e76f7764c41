# A real store: what Ceph does differently

Topic: storage and the cluster.

2027-01-05. This stands. [docs/stores.md](../../docs/stores.md) has the results for users.

## The problem

All our evidence came from a store that we wrote, and Kedge did not even start on Ceph 16.2.15: every swap was refused.

## The hunt

A script sent raw requests through two gateways, to three OSDs on one machine.

| tried | saw |
|---|---|
| `If-Match` with the current ETag | 412 with quotes, 200 without. Also 200 with a letter added to it, which is harmless as ETags have one length. |
| `If-None-Match` on a read | 304 in either form. |
| 300 races of 8 to create | One winner each, and 412 for the rest. |
| 300 races of 8 to replace | One winner each. Of the losers, 491 got 412 and **1,609 got 500 UnknownError.** |
| a listing after each race | Always the winner. |
| 400 races of a swap and a deletion | In 147, both succeeded and the object stayed. No order explains that. Kedge deletes no key that it swaps, but for probes'. |
| the same bytes written again | The same ETag, as in S3. Each index has a nonce. |
| ranges beyond the end, and of an empty object | As in S3. |
| a completion sent again | 200 after the first, and 500 beside it. 500 too for an upload that was aborted, where S3 says NoSuchUpload. |
| a part sent again, or a large put, beside the completion or its twin | The object was whole, 40 times of 40. |
| 20 races of a completion and an abort | The completion always got 200. **In 19 the object could not be read** once Ceph had collected its garbage. |
| a quota | 403 QuotaExceeded. |
| full OSDs | Reads and listings work. Writes and deletions get no answer. |

## Finding the form of If-Match

- **A flag** was ruled out: nobody should have to know.
- **Send it again without quotes after any 412.** The least code, and unsafe. A store that took a malformed tag for no condition would apply a stale swap.
- **Only in the probe.** But commands with `--bucket` run no probe, and some must write nothing.
- **In `Swap`, chosen.** Until a quoted tag has worked, a 412 is followed by a conditional read. Only if the refused version is
  current are the quotes dropped. That costs one read and one write for each process, and the probe's races then test the form that was found. The probe now also tries a stale tag by itself.

## A 500 for the loser

We could not call it a conflict, since the same 500 can follow a write that landed. As an unknown outcome it was safe, but
a server that reaches no peer only asks the winner for help once it knows that it has lost. With every loss hidden, one tried 61 swaps in a minute and
committed nothing. Now a failed swap counts as lost if the next read shows another in its place.

## Aborts

Kedge aborted an upload after any failure, also of its completion, which might still land. And the weekly sweep aborted all
uploads of over a day, on the ground that "aborting can only fail an upload". Neither does so now where an object may result, but for one race that the page on stores names.

## A full store

Reads work, so nothing took it for an outage. Each push waited 12 s and was told that its outcome was unknown, for as long as the store stayed full.
An entry that has been submitted cannot be refused, so the server must know beforehand. A test write before every push would double the writes. So a server
makes one only after an entry has had no verdict, and until that succeeds. The write has 16 KiB: a smaller one might fit a quota that an index does not, and Ceph keeps
each held write in a gateway's memory.

## One set of checks, and faults on any store

The conformance suite became package `fitness`, which `kedge bucket check` prints, and which calls the probe. For faults, a second
proxy would have repeated the stand-in. So the stand-in can pass requests on to a real bucket. All the end-to-end tests passed on Ceph that way at the first try, but for the one that is about versitygw.

## The fault check

On separate machines, 5d3eb9a kept every safety rule in 1,229,568 operations, and broke those of availability 2,398 times.

We had assumed that Ceph recovers within 20 s. But its log shows parts of the bucket's index being copied for minutes after an OSD had come back, and each of the
three kills that stopped pushes came during that. The three that did not, cost one or two seconds of pushes and failed none. The run stands as failed: we did not rule anew after seeing it.

25 failures are ours. They came in a three-way split of the servers, when swaps took over 400 ms. The first form of the fix above also took a swap that had timed out for a lost one, and so stopped
doubling its timeout. On a slow store, rivals could then each time out for ever. Timeouts are again left alone. That was a wrong guess, or not the whole cause. A small
simulation showed only a tenth fewer swaps, and seed 2805 on one machine then failed in the same way.

We then tried eight servers with no peers and 25 pushes a second, under `commit`'s fake clock, six times each. Reads took a quarter as long as writes. Waits were cut off at 10 s.

| the slowest push, in seconds, if a write takes | 0.3 s | 0.6 s | 1 s |
|---|---|---|---|
| as it is | 2.4 to 3.7 | 5.0 to 6.4 | 8.2 to 10 |
| a swap that timed out and landed counts as a win | 2.7 to 4.1 | 5.8 to 6.7 | 8.3 to 10 |
| it raises the estimate of a write | 2.1 to 3.4 | 5.5 to 6.7 | 10 |
| timeouts eight times as long | 2.1 to 2.9 | 4.8 to 6.6 | 8.6 to 10 |

So the timeouts are not the cause, and none of these was kept. The wait grows in step with the store's latency: a lost swap, a marker, a listing, a read, a record
and a swap come one after another. A cure must shorten that chain, or wait longer than 12 s on a slow store. [A later entry](../decisions/slow-store.md) found the cause elsewhere.

## The reference load on Ceph

Eight servers of 4 cores, three load machines, and three machines of 8 cores that each ran a monitor, an OSD and a gateway.
The stand-in ran on one of those three. The round trip was 2 ms. The load was that of [real histories](earlier-builds.md#real-histories-on-separate-machines) on curl, under field
conditions: 250 pushes and 333 reads a second, 20,000 refs, 20 s a run, the two stores in turn. No request failed.

| three runs each | Ceph | the stand-in, at 30 and 10 ms |
|---|---|---|
| idle read, write, ms | 2.6, 19 | 12.7, 33 |
| floor by `bucket check`, ms | 46 | 105 |
| loop p50, ms | 121, 136, 130 | 149, 161\*, 158 |
| loop p99, ms | 327, 407, 432 | 376, 327\*, 327 |
| p99 as a multiple of that floor, by the median | 8.8 | 3.1 |
| server cores | 4.8, 4.8, 4.7 | 4.8, 4.9\*, 4.9 |

\* The lab blamed this run on a load machine's link. So it did a first pair of runs, on two load machines, whose p99s were 284 ms on Ceph and 432 ms on the stand-in.

Ceph is quicker at the median and slower in the tail. The machines were virtual, and differ from run to run.

## The fault check on Ceph

On the same machines, one run of 14 minutes, with collections throughout:

    kedge-lab torture record --seed 28 --duration 860s --teams 96 --rate 2500 --bulk 1 --assets 1 --retain 10s …

It had 38 faults. OSDs, gateways, monitors and servers were killed. Ceph's machines were cut off, paused, and lost power: one, two and all
three at once, once together with all servers. Servers were split, cut off, paused, and lost power.

**In 1,229,568 operations no push was lost and no answer was wrong.** Every repository verified, and was read back with all caches gone.

**The run fails the rules of availability:** 2,355 requests failed, and 43 waited over 15 s, on servers that counted as healthy.
Before the run, we had ruled that killing one of Ceph's daemons excuses nothing, and that Ceph has 20 s to recover from anything else.

- About 2,100 failed around three kills of an OSD. Each time, Ceph was still copying part of the bucket's index to another OSD, after an earlier fault. That left one whole copy,
  and Ceph writes only to two. The other three kills of an OSD failed no request, nor did any kill of a gateway or a monitor alone.
- About 250 failed because Ceph took over 20 s to recover from a partition.
- 25 pushes to one repository failed while the servers were split three ways, and Ceph was recovering. Swaps were timing out.

The run has not been repeated on separate machines. These later runs were on one shared machine, with Ceph in memory behind the stand-in's faults.
Ceph's daemons waited for a processor for longer than they ran. No safety rule was broken in any.

| `torture --bucket URL --tier none` | build | operations | faults | violations |
|---|---|---|---|---|
| `--seed 2801 --servers 5 --teams 8 --rate 300 --bulk 0.5` | as above | 21,181 | 95 | none |
| `--seed 2804 --servers 6 --teams 16 --rate 500 --bulk 0.5 --duration 3m` | with hedged requests | 72,336 | 123 | **fails**: 9, of availability, while a listing took 4 s and two other runs had just begun |
| the same again, to measure Ceph meanwhile. The failure stands. | the same | 74,863 | 124 | none |
| `--seed 2805 --teams 32 --rate 800 --bulk 0.3 --gap 12s --only split,isolate-all` | the same | 64,169 | 11 | **fails**: 28, of availability |
| the same command | with most of the [rules for a slow store](../../docs/design.md#committing) | 73,686 | 11 | **fails**: 2, of availability. No push failed, but two forks took 15.5 and 18.1 s. |

**A split on a slow store leaves little time.** A push that cannot reach the committer [goes through the bucket](../../docs/design.md#committing), and has 12 s for its verdict.
We infer that this failed the first run of seed 2805, and the 25 pushes above. In a simulation of 25 pushes a second it now takes the time of three writes at the median, and the slowest
takes six to eight. In the last run above, the slowest push took 11 s. One thing is open:

- **[A push can still miss the 12 s during a split:](../bugs/open/no-peers-on-a-slow-store.md)** very rarely at a second a write, and as a rule at over two.
