# A first push presumes that there is no log

Topic: the log.

2027-01-10. This stands, except that [the signs precede the answer again](../bugs/fixed/lost-first-index-is-not-found.md). It follows [what a quiet push waits for](quiet-push-reads.md).

## The problem

A first push took 149 ms with `--own-connections` and 196 with the defaults, where the first version took 76. Each fix for a broken store had added a wait, and all were in turn.

| ms, at 10 a read and 30 a write | before | now | why |
|---|--:|--:|---|
| the redirect, with the defaults | 20 | 10 | Zero is an earlier position of any log, so the read needs no check of the store. |
| the listing: a read, and a check that the store is ours | 20 | 20 | An empty listing is an answer. |
| the POST's read and its check | 20 | 10 | The check runs beside it. |
| the look for a lost log, and its check | 20 | 0 | So does the look. |
| the swap and its check | 40 | 40 | No push is acknowledged in another store. |
| the two signs of a new log | 30 | 0 | A server writes them after its answer. A command still waits, since it is about to exit. |
| the receiver's own read | 0 to 10 | 0 | It makes the swap itself, as it does for a fork. |
| **in all, with `--own-connections`** | **130 to 140** | **70** | |

Those gains are by count, and `TestFirstPushWaitsForTwoReadsAndTwoWritesOnceItIsListed` holds the present sums on a fake clock.

On 32 quiet cores, `kedge-lab tail --servers 3 --tier reference --count 60 --rate 30` gave these medians in three runs. The old build was not run beside it.

| ms | with `--own-connections` | target | defaults, behind nginx | target |
|---|---|--:|---|--:|
| a first push | **80, 79, 80** | 75 | **95, 91, 93** | 85 |
| a cold clone | **47, 46, 46** | 34 | **59, 58, 59** | 50 |

A first push waits for five calls in turn, and HTTP and the generator add 9 ms. A cold clone waits for the read of Git's first request, its check, a read before the capabilities, and the listing's.
The third came with SHA-256, since the capabilities name the hash. The first read has just found that index, so it could probably go. **We changed nothing for cold clones.**

## The options

| option | verdict |
|---|---|
| Send every check beside its read. | It would save 10 ms more, here and in a cold clone. But a store that changed between the two would give a false empty listing, or a false "not found". |
| **Presume only where no answer rests on the absence.** | Chosen. [The design](../../docs/design.md#a-first-push) has the argument. |
| Write the signs beside the swap. | If the swap then failed, the name would seem lost for good. |
| Look for a lost log during the listing. | The POST may come to another server, and much later. |

## What is lost

If a server dies within a write's time of acknowledging a first push, and the store then loses that index before the next push or sweep, the loss is not noticed. That needed the same death before, but the push had not been acknowledged.
If the store changes or goes out while a first push's body is arriving, its outcome is unknown, as any other push's is. The look used to come after the body, and refused it.

## A quiet push

Its committer read the index, only because the head that it was sent lacks the carried record's bytes. The next index has never needed those since [writes are trusted](trusted-writes.md).
So after a warning it now only looks for the record, and a quiet push makes one read fewer, under 5.6 in all. No time is saved, since that read ran beside the POST's.
A head that comes without a warning is still read first: after a committer's death it is often one swap behind, and a lost swap costs four times as much as the read.
What is left is the listing's read, the POST's, the record's, and the rollups' and upkeep's.

## Tests

`lab/sim/stray_test.go` changes the store at random moments of a first push, beside redirects and listings, and has three planted bugs. A fourth, in which a listing joins a presuming read, was never caught: on one thread that read has always left.
`TestReadThatIsSharedWithAPresumingOneIsChecked` has it instead. `trust-an-abridged-hint` is the quiet push's.

To find the tests that relied on the signs being there at the answer, we delayed them by 150 ms. Five did, and all ran commands' servers, which still wait.
