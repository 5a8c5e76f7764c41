# Collection marks from the packs' graphs, and copies only what has garbage

Topic: upkeep.

This replaces the marking and the choice of packs in [collection.md](collection.md) and [a-day-collected.md](a-day-collected.md). The steps and the generations stand.

## The problem

At 15 GB and 2 million refs, a `gc` that found no garbage took 56 minutes and read 35 GB. Marking was 9 minutes and 12 GB of that, since it rebuilt every tree.
With garbage it would have been worse: it copied every pack from the first that had any, and the rescue then read the later packs twice.

The floor for marking is one read of the indexes and graphs outside the segments, and of the refs. The floor for removing garbage is one copy of the packs that have some.

## The design

- **Marks are on first forms.** An object may be in several packs. If a later form were marked, a tree could be kept in a pack before the one that keeps its file.
  A graph names an object by its own pack's row, so a first pass looks each row up in the earlier packs' filters. Marking then takes the packs once, from the last, with a few bits for each row.
- **Segments are taken for live,** and the survey watches for their tip. Nothing sealed leads to the last tip, so some root or later pack must name it. If none does, it marks again, with them.
- **It condemns the packs that have a dead object, and those that need one** of a condemned pack, if only as the base of a delta. A second form of a live object is no reason to copy a pack, unless such forms are most of it.
  A routine collection takes those that are mostly garbage, and of that closed list the end that gains most.
- **Each output goes where its inputs were,** in one entry, so every prefix stays closed.
- **The rescue asks each later pack's graph what it needs,** and reads only what it saves. A second pass, which uses no marks, checks the result against those needs.
- **A pack with no graph is read.** That is for fresh pushes and small repositories, since a large one gets its graphs first. At level 8 it cannot, so it waits. [So is one whose graph is damaged](../bugs/fixed/damaged-graph-stops-collection.md).

## The options

| option | why not |
|---|---|
| One table in memory, from id to place. | By argument: 16 bytes an object is 400 MB at 20 million, and a day has three times that. |
| Drop the runs of a set one at a time, with no new field. | By argument: what one server rescues from a later run can need what a rival does not rescue from an earlier. |
| Build a missing graph in memory, and never read. | Tags of trees, unlisted commits and the rescue have to read anyway. |
| Rescue by graphs. | A graph leaves out what the parent has, and that may be kept in a later pack than the rescued tree. |

## Wrong guesses

- **That a staged copy needs nothing that its input does not,** and so may be logged during a rival's collection. The model broke that: the copy leaves out an object that an earlier pack also has, and the rival's rescue does not save it.
  So a repack is given up if any collection has begun. The old test, that no earlier pack has changed, would have starved beside sealing. The state now counts the closings that condemned nothing.
- **That a walk may stop at a tree which a graph has listed.** Stock Git disagreed in 4 of the first 12 histories. A commit that returns to an ancestor's tree lists it, and leaves out what its parent has.
  If that ancestor is unlisted or has no graph, only the walk of that same tree leads there. A walk now stops only at trees that were read. For the same reason a graph's needs do not cover its unlisted commits, whose trees the rescue walks.
- **That loans of disk could go.** Without them, on a cache of a fifteenth of the packs, a test's collection read them 8,800 times over.

## Figures

Single runs on a busy machine, each on a cold server of 4 cores with `--memory 2560MiB` and a store with S3's latency and limits. The history is `kedge-lab load --shape real` with no large blobs. Each time includes a wait of 10 s for clones.

| refs; packs; cache | garbage | s | processor s | read, MB | written, MB | most memory, MiB |
|---|---|--:|--:|--:|--:|--:|
| 200,000; 709 MiB; 480 MiB | none | 16 | 3 | 279 | 0 | 366 |
| | 95,000 refs deleted | 30 | 14 | 724 | 180 | 1,112 |
| 800,000; 1.4 GiB; 1 GiB | none | 20 | 12 | 497 | 0 | 657 |
| | 380,000 refs deleted | 53 | 52 | 2,027 | 687 | 1,396 |

The first `gc` after a load also seals, adds graphs and makes the path filters. That took 278 s in the first, which the last release had loaded, and 92 s in the second. `verify` passed after each deletion.

The second has loans of disk capped below its cache, as a cache of 3 GB has them. Its folder then peaked at 640 MiB in these runs, and at 1,362 in the first `gc`. With the usual loan, the deletion's took it to 1,986.
Neither 30 GB nor the loop's p99 beside a collection was measured. No change was timed by itself.

## What it deleted

The windows and the copies of bases in the walk of trees; `ReachLine` and the default branch's own pack, with the mark that put off searching the rest; the vote on how each part is written; and the rescue's two scans of all later packs.

## Left open

- The graphs of two packs are not read side by side.
- Loans and scratch files still take the cache folder above its limit.
- A pack with one dead object is copied whole, and that can be a gigabyte.
