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
