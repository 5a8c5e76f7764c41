# Large blobs are written once more, and then left alone

Topic: upkeep.

## The problem

One push in a hundred carries megabytes, and those are nine tenths of the bytes. Each was folded, then merged with seven
other folds, and later merged again, and every copy downloaded each result. In six minutes of the reference load the
bucket was sent 3.42 times the bytes pushed, and downloads were a tenth of the servers' CPU. Every 80 s a merge of some
400 MB went out at once.

Merging exists to keep lookups short. Twenty blobs of 2 MB add nothing to a lookup, however many packs they are in.

## Options

1. **Never rewrite a large push.** That leaves 200,000 packs a day, each of which every checkpoint lists. They must be
   joined once in any case, so this only pays if they die within minutes. Reasoned, not built.
2. **Set large whole blobs apart in the first repack that meets 16 MiB of them.** Such a pack needs no other, so it can
   move towards the front of the list without breaking the rule that every prefix is closed. A merge can then go around
   it. Built. We call those packs *freight*.
3. **Let copies put a freight pack together from what they have.** Built in `c31f0e6`, and it halved what a copy receives.
   But the rule is that copies download the primary's packs, so it was [removed](spreading.md#a-second-round).

## Results

One run each, with a collection every minute, which rewrites survivors on top of this:

| | written to the bucket, for each byte pushed |
|---|---|
| before, 6 minutes; 30 minutes | 3.42; 3.65 |
| after, 4 minutes; 30 minutes | 2.62; 2.76 |

The push itself is 1 of that, and its fold another.

## What went wrong

The collector chose the run of packs with most garbage, and that was now often dead freight alone. The dead trees in the
next pack still named it, so all of it was rescued, at every collection. A review found this. A run with freight now
takes in the ordinary packs that follow.
