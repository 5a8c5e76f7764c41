# A server with no peers reads whole stripes, and the snapshot pack first

Topic: storage and the cluster.

2027-01-10. This corrects [the last entry on such servers](lone-servers.md), whose tree was too small to show the problem.

## The problem

[On the real cluster,](../measurements/full-size-of-format-9.md#faults) 300 servers with empty disks and no peers failed 60% of pushes and every depth-1 clone. The simulated fleet had failed nothing.

Its 300 caches do not fit a machine. But such servers meet only in the store, so 20 can stand for all, with a fifteenth of the load and of the limit (`-sample` in `lab/fleet`).
We gave those a history of real shape: 100,000 files and commits, 2 million refs, 3.8 GiB in 49 packs. With the limit divided among nine stores by key, as on the rig, they collapsed too. Each figure below is one run.

## The arithmetic

S3 allows a prefix 5,500 reads a second. On the rig one key gets only its store's share, 610 to 690, and one link of 240 MB a second.

| reads a second, for 300 servers | before: 6 s with no limit | now: 30 s with the rig's limits |
|---|--:|--:|
| `index/` | 2,270 | 1,960 |
| `announce/`, by the committer; as many writes and deletions | 250 | 250 |
| `data/`: records | 2,290 | 1,210 |
| packs, which are mostly their indexes now | 4,780 | 690 |
| the snapshot pack, nearly all of one key | 2,290 | 95 |
| manifests and ref tables | 90 | 60 |
| **all of `data/`** | **9,450** | **2,050** |

The row of markers is reckoned. Only the committer does upkeep, so that does not grow with the fleet.
A cold push followed its bases' chains of deltas through old packs, with a block of a hash table, one of rows and one of entries for each link. A clone asked for the snapshot pack a MiB at a time, which undid the reads of 4 MiB.

## What changed

1. **From its second miss in a file, a lone server reads the whole stripe** of 4 MiB, or 8 MiB of the snapshot pack. It no longer reads young packs ahead. If a stripe is damaged, it reads only what it needs.
2. **It takes a present file from the snapshot pack at once,** where it first waited for four blocks. Every server does so now.
3. **In a crowd it writes no record of its own.** One busy server did, up to 20 a second, and all 300 read each.
4. **The committer spaces records for those who have yet to announce.** It estimates them from how seldom two markers share a writer, up to 300.
5. **Two committers of a crowd no longer go on for ever.** Each could win two empty swaps in turn, which cleared its setbacks. That now takes four in a row.

| the sample's pushes, with the rig's limits | p50, ms | p99 | failed requests |
|---|--:|--:|--:|
| before | 19,700 | infinite | 204 |
| 1 and 2, with 4 MiB everywhere, and still reading ahead | 612 | 4,453 | 0 |
| and 3, with no reading ahead | 558 | 2,355 | 0 |
| the same again, after other changes | 703 | 6,116 | 0 |
| and 8 MiB of the snapshot pack; three runs | 432 to 557 | 1,988 to 3,264 | 0 |

We did not run 1 without 2. The p99 is that of the first 6 s. With S3's limit undivided it was 1.3, 1.4 and 1.8 s in runs of 50 to 90 s, and the slowest push of a later 3 s usually took 0.6 to 1.5 s.
Of a push's 480 ms, 380 are its commit, where it waits for a listing and the gap between records.

For 4 and 5 we counted records in the committers' own simulation, as 300 idle servers begin to push. The first 2 s had 36 to 40 before, in five runs, and 4 alone left 11 to 27.
Two committers lasted to the end in all 5 runs before, and in 9 of 14 with 4 alone. With 5 they parted within 2.5 s in all 16. That simulation has no jitter, so real duels were probably shorter.

**On the real cluster,** with 1 to 3 and 30 GB, [nothing failed](../bugs/open/large-fleet-without-peers.md).

**The rig was a part of the first failure, we think.** A front shared only identical ranges, and nothing new once it held 512 MiB. So one store's link may have faced all 830 MB a second of clones.
It now shares any bytes, and keeps those most lately used. No limit was changed. The real run had both changes, and does not tell them apart.

## What lost

- **Packs under another prefix** was again not built. Pushes wait for packs as much as for records, and the snapshot pack's one key needed three times what one store allows. The reads now fit one prefix, so no key changes.
- **Stripes of 1 MiB for packs** halve their bytes, but hot packs were throttled: 1,338 refusals a second against 59, and a fetch's p99 of 3.6 s against 0.9.
- **Stripes only for a file that is missed three times within seconds** (8bd283e8) took the old packs from 991 MB a second to 431, for a quarter more requests. The p99 was no clearer, and the margin to the limit is worth more.
- **Opening packs of large blobs last** (d6c0d969, 1236a8e1). Those are about 270 of the 309 at full size, and a server's first request opens them all.
  We imitated that many, and began the load on servers that had answered nothing. The push p50 fell from 9.0 s to 1.7, and two timeouts went, but the p99 only from 28 s to 22. A first clone or large push opens them anyway.
  For servers that have answered one fetch, it would move 80,000 reads into the load. One file with all those tails might serve.

## Wrong guesses

- That reading ahead and the background copy were the cause. Lone servers built no copy, and nearly all their reads were for requests.
- That the store's link would be what pushes waited for in the real run's first seconds. They waited mostly to catch up: each server read about 100 records in 10 s, where it needs 40.
