# Long reads are planned from a commit graph that lists changes

Topic: refs and objects (mostly replaced).

2027-01-05. [Graphs in packs](graphs-in-packs.md) have replaced its layers, and [a later entry](../measurements/reads-after.md) replaces its figures and retunes its choice of bases. It replaces the remembered marks of [an earlier entry](serving-fetches.md#full-clones).

## The problem

To choose the objects of a full clone, a long fetch or a deepening, a server inflated every commit and compared every tree.
It remembered a few bitmaps, for full clones alone and until it restarted. [Beside stock Git](../measurements/reads-before.md), a first full clone took
4 to 26 times the CPU, a fetch from 10,000 commits behind up to 19 times, and deepening by 50 sent up to 41 times the bytes.

## What was missed

- **Far fetches on the generated history take 3.1 and 3.8 times stock's CPU,** and from 10,000 behind 1.18 times its bytes.
  Repeated, they take 0.45 and 1.46 times. Each file's newest version is stored whole, and a fetch there touches thousands of files once. To send
  those whole costs bytes, and to make deltas costs CPU: 60% of the request. We found no setting that meets both targets.
- **A restarted server's first far fetch on curl and Flask takes up to 1.2 times stock's CPU, and 1.7 after API commits.** Repeated, all take less
  than stock. We believe that most of the difference is the restart's check of the cached packs, but did not profile it.
- **First blobless clones took 1.05 to 1.37 times stock's CPU on three histories, and one full clone 1.07.** All but the first of those
  were measured before the last speed-ups, and not again.
- **Deepening Flask's import sends 1.29 times stock's bytes.** The stored deltas of one lock file are poor, and are copied as they are.
- **Not measured:** 500,000 commits (we stopped loading, for lack of time and disk); Git and Django other than imported; 2 million refs; and
  what the graph adds to upkeep at the reference load, since the machine was saturated in our one try.
- A slow client's own memory is not quite constant: 48 KiB of offsets, its compressed set of objects, and 8 bytes for each new delta.

## The figures

    kedge-lab reads --start KEDGE --seed 1 --refs 0 --settle 28s --history PATH --arrival ARRIVAL
    kedge-lab reads --start KEDGE --seed 1 --refs 0 --settle 28s --files 100000 --commits 80000 --bulk-mib 0

Each cell is a restarted server's first read, as a multiple of stock Git's CPU / bytes. Histories were imported unless the row says otherwise.
The machine's load average was 50 to 150, each figure is one sample, and Flask's reads take only 0.02 to 0.07 s. Every answer was checked.

| | full | single-branch | blob:none | behind-1000 | behind-10000 | deepen-50 | unshallow | shallow-since |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Git | 0.53 / 0.81 | 0.29 / 0.86 | 0.65 / 0.83 | 0.73 / 0.68 | 0.58 / 0.85 | 0.22 / 0.87 | 0.10 / 0.86 | 0.32 / 0.96 |
| Django | 0.39 / 0.79 | 0.04 / 0.75 | 0.22 / 0.90 | 0.64 / 0.72 | 0.17 / 0.77 | 0.65 / 0.47 | 0.07 / 0.75 | 0.12 / 0.90 |
| curl | 0.58 / 0.67 | 0.38 / 0.66 | 0.86 / 0.91 | **1.11** / 1.03 | **1.14** / 0.86 | 0.69 / 0.97 | 0.14 / 0.65 | 0.10 / 0.89 |
| curl, pushed singly | 0.57 / 0.64 | 0.38 / 0.64 | **1.05** / 0.89 | 0.98 / 1.07 | 0.73 / 0.82 | 0.77 / 0.97 | 0.12 / 0.61 | 0.15 / 0.89 |
| curl, API* | **1.07** / 0.61 | 0.86 / 0.61 | **1.31** / 0.86 | **1.69** / 1.10 | **1.25** / 0.80 | 0.69 / 0.96 | 0.13 / 0.58 | 0.12 / 0.88 |
| Flask | 0.92 / 0.97 | 0.67 / 0.97 | 0.64 / 0.95 | **1.22** / 1.01 | 0.89 / 0.97 | 0.33 / **1.29** | 0.19 / 0.97 | 0.29 / 1.02 |
| Flask, pushed singly | 0.64 / 0.93 | 0.54 / 0.93 | 0.48 / 0.95 | **1.19** / 0.96 | 0.99 / 0.93 | 0.60 / 1.08 | 0.15 / 0.93 | 0.19 / 0.98 |
| Flask, API | 0.59 / 0.91 | 0.41 / 0.91 | 0.74 / 0.89 | 0.91 / 0.91 | 0.75 / 0.91 | 0.35 / 0.94 | 0.25 / 0.90 | 0.29 / 0.91 |
| generated, pushed* | 1.00 / 0.84 |  | **1.37** / 0.84 | **3.09** / 1.03 | **3.81** / **1.18** | 0.58 / 0.94 |  |  |

\* Measured before the last two speed-ups below, which took over a third off full and blobless clones.

## What was chosen

The primary stores a *layer* for each run of packs, as a [derived file](derived-files.md). For each commit it has the date, the parents,
and the *changes*: the trees and blobs that no parent has at that path, each with the object that it replaced. Objects are named by their
rows in the packs. That takes about 40 bytes a commit: 1.7 MB and 1.5 s for curl, 3.2 MB and 4.7 s for Git.

A read sets one bit for each change of each commit that it sends. What the changes leave out is in a parent, which is sent too or is on the
client. Only a commit at which history is cut needs its whole tree read.

| option | for | against |
|---|---|---|
| Reachability bitmaps for chosen commits, as in Git | A full clone is one lookup. | Commits must be chosen, among thousands of short branches. The walk to the nearest one inflates trees. They do nothing for shallow clients, and a commit graph is needed too. Not built. |
| **Changes for every commit** | One structure serves every kind of read, and never looks at a ref. It also says which objects are versions of one file. | A full clone visits every commit. |
| The same, naming objects by id | It outlives repacks. | 20 bytes an object, and a random read of the index for each one sent. Not built. |

A repack drops the layers from its inputs on, so their cost follows that of the repacks. Each record has its own CRC. A commit whose record
is missing or damaged is worked out from its pack by the code that makes layers, so there is no second way to plan. Small commits that
add and remove one large tree in turn could make a layer of any size, so it lists at most eight changes for each object of its packs, and a fixed
allowance. Readers go through the trees of the rest.

**What the client has** is taken from the changes of its newest commits, eight for each commit that it is sent. So the cost follows the
answer. An object that a commit brings back from further off is sent again, where stock Git's bitmaps would spare it.

**A delta whose base is not to be had** used to be sent whole, which is why deepening sent so much. It now becomes a delta on the nearest
version that the client has or has been sent. So does an object that is stored whole, if the client is shallow, or if its version
lies at most two deltas from a whole one. From 1,000 commits behind on curl, where stock takes about 120 ms and 4.3 MB:

| longest chain that is rebuilt | none | 1 | **2** | 4 | 8 | any |
|---|--:|--:|--:|--:|--:|--:|
| ms, in a benchmark without the network | 28 | 53 | **69** | 88 | 115 | 377 |
| MB | 5.2 | 4.8 | **4.4** | 4.0 | 3.5 | 2.9 |

[A bound on the work](fetch-sizes.md) has since replaced that limit.

**The writer** keeps no offset for each object. It keeps the last 2,048 *runs* of entries that are as far apart in the answer as in
their pack. A delta on anything older names its base by id. Each entry still has its CRC checked.

## What we got wrong

- We expected the walk to be negligible. It was half of a blobless clone, spent on turning rows into ids and back. A full clone now goes by rows alone.
- Finding the row of each delta's base took a fifth of the rest. An entry whose base lies in a run now needs no lookup. The two
  together took Git's blobless clone from 250 ms to 130.
- The plan first waited for every pack, as the old one had. On a busy repository that can mean a repack's output, which arrives slowly
  on purpose. It now tries the packs that have arrived, and waits only if an object is missing from those.
