# How records and packs reach 400 copies

The first design was one tree with eight children to a parent. A cold copy downloaded from any warm one, and a peer
that was slow with anything was shunned for a second in favour of the bucket. That worked with 8 servers. With 400, ten
to a virtual machine, it fell over in the first seconds. Every figure below is from

    kedge-lab bench --url … --scale reference --files 10000 --commits 5000 --even-servers

on the machines that [docs/fleet.md](../docs/fleet.md) describes, each step on top of the last. Other changes landed
in between, and two runs of one build can differ by half, so only the large steps are proven.

| step | loop p99 | failures | storage requests/s | measured |
|---|---|---|---|---|
| as first written | infinite | 4,833 of 4,837 loops | | 20 s, after 10 s |
| cold copies take turns | 2,142 ms | 7 | 5,161 | 40 s from cold |
| the same, once warm | 739 ms | 0 | 1,255 | 30 s |
| repacks are paced, and seeds keep records (cb73f60) | 496 ms | 0 | 1,258 | 70 s from cold |
| packs get a binary tree of their own (a1c34a7) | 308 ms | 0 | 1,412 | 40 s, after 25 s |
| a push listed together with a repack is hurried too | 284 ms | 0 | 1,352 | 60 s, after 25 s |

## The stampede

All 400 passed the threshold for a copy within two seconds, and asked the two or three warm servers for 100 MB each.
Those fell behind, records took over 60 ms, and every copy shunned its peers at once. The bucket served 33 GB, reads of
the index took over 8 s, and the servers refused everything, rightly. A fallback that is harmless for one copy is an
attack when all take it together.

Sharing the warm servers fairly among all would not have helped: nobody finishes until the end. So a warm server now
*seeds* two cold ones at a time, and the rest go on relaying. All 400 are warm about 15 s after the load begins. A slow
record now sends only records to the bucket.

That left 25,000 reads a second while warming. A new copy replays the records since the checkpoint, and its seed, new
itself, had not kept them. Now it does.

## The waves

With everyone warm, p99 rose to a second or two every ten seconds: the fold. Its 50 MB went to 400 copies at once, and
records and commits queued behind them. Without large pushes the same build had a p99 of 255 ms.

Nobody waits for a repack's output, since the old packs stand in for it, so a parent now sends it at a set pace. Eight
children were the next fault. An eighth of the servers did all the sending, and in a sample of six machines one had
sent 56 GB and another 5. Records need a shallow tree, and packs need an even one, so there are two.

A deep, slow tree would delay the fetch that follows a large push. So a copy on which a request is waiting takes that
pack from the bucket. Only one or two do. It also finishes such a download after the pack has been folded, and old packs
stay usable for pushes across the end of a generation. Else each of these would wait for the paced pack.

**The price:** a full clone does wait for it. The worst took 5.1 s, against 0.3 s.

## A gigabyte in a quiet repository

A quiet repository has no feed, and copies hear of a push by one gossiped hint. With 1% lost, 6 of 400 never heard, and
the bucket served the pack 7.2 times, to their children we think. Now the last hint is repeated, and a child's request
counts as one (e2a8655): all had it, and the bucket served it 1.8 times.

## A burst of packs

Late on, eight load machines created their branches at the same moment: some 80 pushes, each with a pack of its own.
The stand-in ran out of connections, which we put down to copies turning to it for many packs each. A warm copy now
reads at most four small packs from the bucket at once, and the same burst passed twice.

## Wrong guesses

Storage requests tripled every ten seconds, and we looked for the cause in checkpoints. It was the load's own burst.
