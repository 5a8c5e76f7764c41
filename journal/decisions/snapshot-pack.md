# Depth-1 clones come from a snapshot pack

Topic: refs and objects.

2027-01-05. This decision stands, but [a later entry](../measurements/reads-after.md) replaces its figures, and the file is now copied, not sent by the kernel. It is also [read by blocks, and kept in layers](snapshot-layers.md). It replaces the object lists and chunks of [an earlier entry](sending-less.md).

## The problem

Each server made its own list of a recent tree's objects, and its own chunks of their bytes, and lost both when it restarted. Its first
depth-1 clone [took 0.5 to 1.3 times stock Git's CPU](../measurements/reads-before.md). Every clone was also 4 to 10% larger than stock's, since
Git looks for deltas between similar files, and we did not.

## The decision

The primary publishes one file for the default branch's tree: each object's entry as a client reads it, trees first, and tables that say what each tree names.
A clone of any commit reads only the trees that the file lacks, sets a bit for each object that it has, and copies runs of entries.

| question | chosen | what lost |
|---|---|---|
| The format | Its own tables, with a CRC for each 4 KiB. | A stored pack checks and looks up each object by itself, and cannot list a tree's children without inflating it. |
| How a delta names its base | By id, which costs about 18 bytes more. | An offset is wrong once an entry between the two is left out. A delta whose base is left out is sent whole. |
| Finding bases | Eight least hashes of a file's lines pick up to three earlier files, whatever their names. The hashes are kept in the file. | Git's window over sorted names reads every file again each time. With the hashes, the next snapshot pack reads only what has changed, and copies the rest. |
| When to publish again | When 1/64 of the objects are lacking, and at least 128; half that once pushes stop. | A small second file on top would keep fewer objects young, at the price of two of everything. |
| Large blobs | Left out, unless they are text of up to 2 MiB. | They are as cheap to copy from their packs, and would be written again each time. |

Only the chosen ways were built. One memo stays: the objects that a server has had to make whole, which are the young ones. Three went: object lists,
chunks and parsed trees.

## Measured

    kedge-lab reads --start KEDGE --seed 1 --refs 0 --kind depth-1,depth-1-blob:none --history PATH --arrival ARRIVAL

The machine's load average was between 20 and 110, and each "first" is one sample, counted in steps of 10 ms. Stock was Git 2.39.

**Misses first.**

- A restarted server's first *blobless* clone of a large history still takes 1.1 to 4.3 times stock's CPU. It costs nearly as much as the first clone with
  blobs, 0.1 to 0.3 s, so we take that to be the start of the replica, which we did not profile.
- Flask's first clone takes 20 to 30 ms, which is up to 0.28 of stock's, against a target of 0.2.
- A commit that is far from the default branch, such as an old release, gains little, and no longer gets chunks of its own when it is cloned again. We did not measure that.
- Not measured: the 500,000 commits, and the large histories pushed singly or through the API.

| depth-1 | first, s of CPU | of stock's | later, ms | bytes, of stock's | blobless: first, of stock's; later, ms |
|---|--:|--:|--:|--:|--:|
| curl, `imported`, before | 0.47 | 0.48 | 16 | 1.08 | 4.0; 4.8 |
| curl, `imported` | 0.10 | 0.11 | 10 | 0.83 | 2.7; 5.0 |
| curl, `pushed` | 0.08 | 0.08 | 14 | 0.83 | 2.0; 4.5 |
| Django, `imported` | 0.19 | 0.11 | 22 | 0.91 | 2.9; 5.3 |
| Django, `pushed` | 0.27 | 0.15 | 20 | 0.92 | 3.7; 5.0 |
| Git, `imported` | 0.19 | 0.10 | 20 | 0.95 | 3.4; 4.5 |
| Git, `pushed` | 0.31 | 0.15 | 20 | 0.95 | 4.3; 4.5 |
| Flask, `imported` | 0.03 | 0.28 | 4 | 1.00 | 0.7; 2.3 |
| Flask, `pushed-singly` | 0.02 | 0.18 | 4 | 0.99 | 0.6; 3.3 |
| Flask, `api` | 0.02 | 0.21 | 6 | 0.99 | 0.6; 3.0 |
| generated, before | 0.61 | 0.28 | 166 | 1.00 | 1.4; 12.5 |
| generated | 0.40 | 0.17 | 134 | 1.00 | 1.1; 11.5 |

The generated history was `--shape linear --files 100000 --commits 20000`. We had hoped only to come within 5% of stock's bytes.

**What it writes.** With 100,000 files and a default branch that moved once a second, the file had 112 MB, and was published again once in 400 s, after about five minutes.
That is 0.35 MB/s. We estimate it at under a tenth of what the reference load pushes, and about as much as its small pushes alone. A repository
in which *only* the default branch moves writes far more than it is pushed.

**Slow clones.**

    kedge-lab bench --field --start KEDGE --scale reference --seed 7 --refs 20000 --commits 20000 --late-share 0 --git-loops 0 \
        --full-clone-every 0 --unshallow-every 0 --event slow --slow-clones 2000 --event-for 20s LOAD

| LOAD | rise of real memory for each clone, KiB |
|---|--:|
| `--servers 2 --pushes 100 --reads 133`, with a response buffer of 64 KiB | 380, 424, 490 |
| the same, with one of 16 KiB for slow clients, on an overloaded machine | 386 |
| `--servers 1 --pushes 20 --reads 27 --quiet`, with that buffer | 253 |

The target is 256, so **it is met only under a light load.** A heap profile of the last run shows about 85 KiB alive for each clone: 17 of buffer, 17 of TLS, 18 of bits,
6 of young objects, and the rest HTTP's. Stacks add 30, and the collector lets the heap double. The other runs also count the server's cache of objects as it fills, and other requests that queue. Some of those
requests timed out in two runs, while the machine had no processor to spare. With `--memory 1GiB` the clones did not fit, and thousands of requests were refused, pushes included.

**Damage.** For 90 s, four real Git clients cloned from three servers while we pushed, collected, killed servers, and overwrote bytes of the cached
snapshot packs 167 times. All 1,470 finished clones passed `git fsck`. Besides those that met a killed server, five failed because Git refused a damaged pack. A run's CRC is checked before the
kernel sends it, so bytes that change in memory between the two reach the client. With no damage and no kills, none of 1,186 failed.
The fault check does not reach a snapshot pack, since its wide trees are on other branches.
