# How records and packs reach 400 copies

Topic: storage and the cluster (mostly replaced).

Its tree of records stands. The rest is replaced by [one cache](one-cache.md).

The first design was one tree with eight children to a parent. A cold copy downloaded from any warm one, and a peer
that was slow with anything was shunned for a second in favour of the bucket. That worked with 8 servers. With 400, ten
to a virtual machine, it fell over in the first seconds. Every figure below is from

    kedge-lab bench --url … --scale reference --files 10000 --commits 5000 --even-servers

on the machines that [docs/fleet.md](../measurements/fleet.md) describes, each step on top of the last. Other changes landed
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

## A second round

These ran after large blobs were set apart and pushes were foretold, with the same command. The smaller trials had 80
servers on 8 machines, of which 32 only followed.

| step | 80 servers: a follower's CPU, least and median | loop p99 at 80 | loop p99 at 400 |
|---|---|---|---|
| cb73bfc | 6.4%, 10.4% | 347, 333, 491 ms | |
| the same, with `--large-share 0` | 3.4%, 5.1% | | |
| copies assemble freight (c31f0e6), ten heads a second and four children (b66d0a5) | 6.1%, 9.0% | 323, 305 ms | 415, 482, 387 ms |
| eight small packs at once (59ed4c2) | | | 343 ms |
| freight is downloaded again (5785a0f) | | | infinite, over six minutes |
| impatience is shared out (42ba395) | | | 2,747 ms after a kill; 354 ms with 80 idle |

**Assembling freight: built, measured and removed.** A large blob reaches every copy twice, as it was pushed and again
in a freight pack. In c31f0e6 a warm copy read only the new pack's index, copied the entries out of the packs that it
replaced, and checked the link's sums. A copy then received 5.4 MB a second, against 10.3 without. But that is a copy
repacking, in effect, and the rule is that one server repacks and the others download. It went in 5785a0f. It was never
run for over 70 s at a time, so we do not know that it would have prevented the stalls below. The three runs at 400 in
its row had the committer on one slow machine, where a swap took 42 ms in one of them; the next row's took 34 ms.

**What a follower does.** In a profile of 14 at cb73bfc, 37% of the time went on taking in packs, which is reading,
decrypting, hashing and writing them, and 7% on sending them on. Applying records took 14%, reading the feed 8%, the
scheduler 9% and the collector 5%. With one head in 100 ms in place of every one, applying and the feed fell from 4.1 to
2.3 s of processor time in 280 s. The profiles add up to about two thirds of what the kernel charges the processes.

**A storm of connections.** One cold start of 400 failed outright: 5,216 requests timed out, and the store's machine
sent a handshake again 144,000 times. A checkpoint lists the packs that were pushed during its fold, which lie inside
records. A cold copy asked for all of them at once, and the bound on small packs missed them, because it was for warm
copies and for keys that end in `.pack`. Now eight are fetched at a time, from anywhere. Two cold starts since had no
failure, but so had a second one without the fix. All are warm after about 30 s, where it was 15.

**A stampede that sustains itself.** Runs of a minute had hidden this. In one of six minutes, commits stalled after
200 s, for about 30 s, and after 275 s, for about 60. Each stall began with a wave, probably of a collection's output,
in which the fleet's CPU tripled and reads of the index took over 100 ms. Then the bucket sent 400 to 1,000 MB a second.
We read it so: once the tree is behind, every copy has a request waiting, so every copy takes the same packs from the
bucket, the top of the tree waits in that queue too, and the tree stays behind. "Only one or two do" was true only of
a tree that keeps up. Now the copies share an allowance of 96 MiB a second for hurrying, and in a crowd they give up a
slow parent at random times.

**That fix is not proven.** The long run was not repeated: three attempts failed in set-up, through our own scripts, and
the machines' time ran out. In one of three short runs since, the p99 still reached 3.9 s, twelve seconds after a kill.

**The wave.** A collection's staged packs replace nothing when they arrive, so they had escaped the pacing: all copies
took hundreds of megabytes at full speed. They are paced now, and the collector waits four times as long for them. That
too has had no long run at 400.

**Too patient.** The random wait for a slow parent grew with the fleet, to 35 s, and the fault check at 320 servers then
found 57 requests waiting over 15 s for a paused or cut-off one. It is now 3 to 5 s, and a request waits that out only once.

**Not tried:** a slower pace for large repacks. It would flatten the wave, but at half the pace a fold would reach the
bottom of the tree about when the next one starts.

## A third round

[Skeletons](skeletons.md) took away nine tenths of the bytes. We expected that to end the waves, and it did not. These
runs had all servers on one machine of 32 cores, whose kernel is slow to hand out fresh pages, so that any wave shows:

| build | servers | seconds | loop p99 | failed |
|---|---|---|---|---|
| 59328f3, 200,000 refs | 400 | 120 | infinite | 22,130, most of them in the cold start and the half minute after it |
| fe8db65 | 200 | 240 | infinite | 9,920, in the cold start and two later stalls |
| f120f36 | 120 | 280 | infinite | 1,151, in one stall |
| 606c954: the pace falls down the tree | 120 | 280 | 776 ms | 0 |

The first two were also short of CPU. In the third, the kernel took up to 84% of the machine each time that all copies
wrote the same pack: 5 MB for a fold, and tens of megabytes for a merge. The pace of 96 MiB a second was for one parent, and there
are hundreds.

A slower pace for all, which the last round did not try, would be paid at each of eight levels. But half of the copies
are in the last level, and a quarter in the one above. So the pace now halves with each level, down to 5 MiB a second,
and the crowd as a whole takes a pack at an even rate. A fixed pace would fall behind a heavier load for good, so it rises
with what a copy lacks. A request that waits for a fold takes it from the bucket, and the collector waits longer for its
staged packs. The slowest full clone at 400 servers fell from 5.1 s to 1.6 s.

That build then ran [five minutes on 400 servers](../measurements/fleet.md) with no failure. It was not tried with 400 on one machine.

**Also found:** a cold copy rebuilt its table of small packs for each one that arrived, and a checkpoint lists hundreds.
That was a fifth of the profile of a cold start (db8c2ac).
