# A parent that is forked often is folded often

Topic: around Git.

2027-01-08. This follows [pins](pins.md). No stored format changed.

## The problem

A fork's entry names each pack that its parent has not folded, and each ref that it has changed since its checkpoint. At 250 pushes a second that was up to 2,900 packs, and 100 forks a second got pushes refused.
A quiet fork took 170 to 200 ms, for a target of 150. A template's index was read too often.

## The options

These ran on 2 servers that shared four cores with the store and the generator, with 250 small pushes a second, once each. One fork in ten is fetched from. With no forks the servers took 0.86 cores.

| | forks a second | CPU for each | written for each | packs |
|---|--:|--:|--:|--:|
| as it was | 31 | 15 ms | 350 KiB | 2,424 |
| a round every second | 95 | 7 ms | 67 KiB | 307 |

Those include the extra folds, merges and checkpoints. We did not build a list of packs that forks share. It would shrink the entry, but whoever uses the fork would still open thousands of packs, and it would be one more kind of file to pin, verify, repair and copy.

So each server counts the loose packs that it gives to forks. At every 4,096 it asks the committer for an early round, which comes at most once a second. One fork changes nothing.

## What the longer runs found

| found | change | gain by itself |
|---|---|---|
| After refs were made in bulk, forks waited up to 10 s for a checkpoint, and then all began at once. | A fork that needs a checkpoint asks for an early round. | The slowest fork of the first 10 s went from 9.9 s to 0.2. |
| Servers kept the replica of every fork that they had made. In five minutes the heap reached 8 GB, and pushes were refused. | A new fork's replica is dropped if its state is over 16 KiB. A fork with no checkpoint is not advertised for its parent's size. | Made together. No failure in 130 s, and 2.6 GB. |
| After a restart, each fork that was read looked in the bucket for every cached file that it shares. We had guessed at large blobs. | A file is looked for until it has been found once. | After five restarts: 15,554 requests a second to 3,776, and the loop's p99 from 884 ms to 250. |
| A quiet fork waited for a check of the store after its pin's read, and for a read to witness another server's swap. | A key with a nonce identifies the store, as a pack's does. A name with no log is committed by the receiver. | Made together: 169 ms to 147. |
| Every fork read its parent's index. | That read waits up to 20 ms for company, while the fork waits for its own name's. Any other request sends it at once. | 8 servers, 1,000 forks a second: 773 reads to 383. |

## The result

On one machine of 32 cores, three runs each. No request failed. The monorepo's are of the [loop's command](../../docs/performance.md#the-loop), on 8 servers for 20 s, with and without `--forks 100` in turn.

| | measured | target |
|---|---|---|
| a fork of the monorepo: p99, ms | 203, 273, 211 | 400 |
| the loop's p99 without forks; with | 224, 211, 161; 201, 169, 250 | under a fifth more |
| small loops' p99 without; with | 160, 150, 153; 161, 155, 180 | |
| server cores without; with | 4.8, 4.5, 4.8; 5.6, 6.3, 7.6 | |
| a quiet fork's p50, at 30 a second | 147, 147, 147 | 150 |
| the same at 500 a second, beside 500 creations | **161, 161, 161** | 150 |
| reads of the busiest key then: 4 servers; 8 | 228, 237, 193; 329, 338, 331 | 500 |
| the same with 1,000 forks a second on 8 | 385, 383, 382 | 500 |

A million forks of one template were made in full, on one server with a bucket in memory, in 8 minutes. As with ten, a push to the parent made no request about them, and a collection with its sweep 29.

    go test ./internal/repo/maintain -timeout 30m -v -run TestParentOfManyForks -forks 1000000

## What is left

- **Five minutes have not been shown.** The one such run of the last build had no processor to spare for 282 s. None of its 29,909 forks failed, but their p99 was 1.5 s, and 461 pushes were refused. Nor has a parent of 2 million refs been run.
  With forks, the servers' CPU rose from each run to the next on the same bucket, and we have not found why.
- A quiet fork is three writes and five reads in turn, which is 140 ms. Under load it also waits for its turn at three of those reads. The pin's read could run beside the first swap, if the committer could hold an entry back.
- More rounds leave more garbage in a pinned generation, and a routine collection narrows no pin of 256 members or more.

## Keys that failed forks leave

The sweep of all repositories now ends by listing `members/` and `forks/`, at most a page of each folder. It deletes a membership whose pin is gone, unless the fork's log names it, since someone may put that pin back.
It deletes a name among the forks of a deleted parent, by the rule that a purged fork uses. Under a living parent such a name stays, and costs a listing one read.

## The model

`sweeps.pml` has two pins, generations and revival, with a join as one step. Spin finds no loss in 20 million states, and finds each of six planted mistakes. [One of those was in the code.](../bugs/fixed/files-come-back-behind-a-sweep.md)
The tests run it in two halves, which is 2.8 million states. `TestForkJoinsNoPinThatWasNeverChecked` and `TestForkPinsNoGenerationThatHasClosed` each lose a file when their step is removed.

## Five minutes on 2 million refs

One run of a3c61891 on 32 cores, with `--forks 100 --duration 300s`. Nothing failed, and 29,853 forks had a p50 of 183 ms and a p99 of 372.
The loop's p99 was 511 ms, and 411 in a minute without forks. The host withheld about two cores in both, so that ratio is no result. One server's memory reached 6.3 GiB, against 1.4 without forks.
