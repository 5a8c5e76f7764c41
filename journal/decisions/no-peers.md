# Three hundred servers that cannot reach each other

Topic: the log (corrected by [a later entry](crowds.md)).

2026. [A later entry](crowds.md) found a livelock in this design, and replaces its rules for racing and for the gap between records.

Announcing was built for a few cut-off servers beside a busy committer, and a timing model said that it would also do
with no peers at all. The model assumed a winner, and did not count the copies' reads. Real servers showed both gaps.
[docs/fleet.md](../measurements/fleet.md) has the command; the first two rows had a larger tree and all the reads as well.

| step | pushes/s of 250 | loop p50 | loop p99 | storage requests/s |
|---|---|---|---|---|
| as first written | 118 | infinite | infinite | 24,514 |
| fewer records for a crowd (34ed189) | 0 | infinite | infinite | the store died |
| fewer reads at once, staggered downloads (cbeb96d) | 160 | 7,504 ms | infinite | 36,595 |
| a winner presses on (a366f72) | 244 | 333 ms | 4,341 ms | 5,756 |
| a waiting request ends the stagger (88a21cf) | 250 | 337 ms | 816 ms | 6,408 |

**Connections.** The first two runs ended with the stand-in out of its 20,000 file descriptors: 300 copies that were
behind each read 64 records at once. They now read 16. That only uncovered the real fault.

**Nobody led.** A server that won a swap needed 50 ms to list, read and rewrite the markers. By then another had won,
so it lost its next swap and yielded, as a loser should. There were 10,333 lost swaps to 1,942 won, and every win linked
a tiny record for 300 copies to read. Writing fewer records, which we tried first, could not help, since it only applies
to a leader. Now a server that has just found markers retries at once, like a rightful committer. Once it wins with the
next record ready, its swaps are back to back and it cannot lose.

**Too many records.** Without a feed, each record costs a read on every server. So the leader holds records back, by
up to 150 ms when there are hundreds of markers. Any pause would let a racer in, so it swaps meanwhile with nothing to link.

`TestManyServersWithoutPeersFindOneCommitterAndWriteFewRecords` plays this on a fake clock in two seconds, and should have
been written before the runs. Over twelve runs its p99 was 448 to 636 ms.

**The stagger** spreads the download of each fold over six seconds. We thought that nobody waits for a fold. But a copy
with no feed often learns of a push and its fold in one step, and then has the objects nowhere else.

## A spin that this caused

Swaps with nothing to link had no pause between them, and the estimate of a write's time could fall to zero. On a store
that answers at once the committer spun. A test on a fake clock hung, in one run of CI and then in four of four series of
60 runs. The estimate now has a floor of 1 ms, and empty swaps are at least that far apart; 240 runs then passed.

## Again, with skeletons

A server with no peers now [leaves large blobs in the bucket](skeletons.md), so we hoped that 300 could take the whole
reference load. They cannot, with one stand-in.

| machines | load | pushes/s | push p99 | storage |
|---|---|---|---|---|
| 13; 2 million refs | all of it | 150 | infinite | 15,984 requests and 707 MiB a second |
| the same, straight afterwards | small pushes and their fetches | 268 | infinite: 2% timed out | 11,532 and 582 MiB |
| one; 100,000 refs; from cold | the same | 141 | infinite | 14,473 and 475 MiB |
| the same, warmed first | the same | 248 | 576 ms | 6,145 and 304 MiB |

Every copy must still read every small push twice, as a record and as a fold, which is 300 MiB a second before any merge.
The stand-in's machine seemed to give out at about 700. Beyond that a swap takes twice as long, and up to 70 MB a second
were written. We read that as the lead changing hands, and each new leader folding the same packs. It recovered when the
store did. **Not tried:** making a contested leader wait before it folds.
