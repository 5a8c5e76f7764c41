# The snapshot pack is read by blocks, and kept in layers

Topic: refs and objects.

2027-01-10. It changes [the snapshot pack](snapshot-pack.md).

## The problem

A trial checked out 1% of 400,000 files. A cold server downloaded the whole snapshot pack first, and read 526 MB to send 5. A quarter of the
entries were deltas on files outside the folder, and had to be made again. A tree of over 1,048,576 objects had no snapshot pack, and each update wrote the whole tree.

**The roofline.** 1% of a million files is 11.3 MB. Its SHA-1 takes about 6 ms, and writing it to a socket about as much. A cold server must read those bytes,
and a block of 256 KiB for each other place that it looks at.

## The decision

| question | chosen | what lost |
|---|---|---|
| Pieces | **Layers.** The first has a whole tree, and each later one what those before it lack. Numbers count on, so a young tree names an old child by its number. | **A piece for each range of paths** (reasoned, not built). One blob at two paths would be in two pieces, so each whole clone would need a set of all ids. A lookup by id would ask every piece, and the rim would touch most. And under scattered changes every piece ages alike, so all are still written again. |
| Order | Depth first, with each tree's children side by side. A folder is one run of trees and one of blobs, and its rim one run for each tree above. | Breadth first gave a run for each level: 19 in the trial. Level 8 still writes it, since that release's `verify` expects it. |
| Reading | Blocks of 256 KiB, which may be evicted. The plan knows its ranges, and asks for 16 MiB ahead of the writer. | The cache's own reading ahead doubles its step, so a run of 11 MB would bring about 31 (reasoned). |
| Finding what a young tree names | From the snapshot pack's tree at the same path, whose entry and children give all their numbers. | A lookup by id takes a block of slots and one of ids. In a test with blocks of 4 KiB, ten times the tree took 15 and 47 blocks that way, and 14 and 23 now. |
| A lookup that misses | A slot has some bits of the hash, so it reads no id. The table takes 6 bytes an object. | It took 8 to 32. |
| A delta's base | In a tree of over 32,768 paths, in the same folder of up to 1,024. | See below. |
| A file that is lost in mid-answer | The chosen rows and ids are held and checked before the first byte. With those, the stored packs make up for any entry. | Pinning the whole file needed a temporary copy on a small cache, and a way to mend that. |
| The limit on objects | Only memory: 256 bytes an object, within a quarter of `--memory`, and never less than the old million. | With none, a push of ten million empty files would take 2.5 GB on any server. |

Each layer has a random stamp, and that of the one below. A reader stops at the first that does not follow, so a purge, a collection or a repair may drop any file.

**Bases.** We built a real tree of 50,199 files from Go's source, some Go modules and `/usr/include`. It has several versions of some modules, which is a hard case for parts.

| a base may be | depth-1 clone of that tree, MB | a cold checkout of 1% of a million files: MB read; s |
|---|--:|--:|
| anywhere (f9f247db) | 140.5 | |
| **in its own part** | 150.9, +7.3% | 32 to 36; 0.7 to 0.8 |
| in its own part, unless the file has 32 KiB (99a321c3) | 144.7, +3.0% | 80 to 85; 2.8 to 3.1 |

We guessed wrongly twice: that parts would cost about 1%, and that large files are too few for their bases to matter. We landed that exception on the first column
alone, and undid it when the second was measured. Each far base is a block or two, read in turn.
**So a whole clone of such a tree is 7% larger than it was,** and one of the generated tree 1%. Storing both forms of a far delta would end that, and was not built.

**When to join.** A layer is added at 128 lacking objects, and the first is written again at a sixteenth. In a model with 1.12 million objects and no object changed twice:

| a layer takes in those under | objects written for each new one | layers: mean; most |
|---|--:|--:|
| twice its size | 17.8 | 5.5; 10 |
| **4 times** | 21.6 | 3.8; 6 |
| 8 times (7102c1aa) | 25.9 | 3.3; 4 |
| one file, as before | 64 | 1 |

## Measured

    lab/checkouts load DIR FILES && lab/checkouts run DIR FILES 10000 400

Three runs of each build in turn, on 32 quiet cores, with both trees at once: Git 2.56, loopback, no TLS, a tmpfs, a store of 30 and 10 ms, and `main` moving once a second.
Before is 8b4f48a4, which has the filter of folders, and no snapshot pack for the larger tree. After is 889642a2, which had the exception for large files. So the two
cold rows of the larger folder are from 40e47f3d, on 4 cores, where the server's CPU was 26 to 32 ms. The CPU includes a listing, and following the log.

| about 10,000 files, 11.3 MB | 100,000: before | after | 1,000,000: before | after | target |
|---|--:|--:|--:|--:|--:|
| `kedge clone`, s | 0.27–0.31 | 0.31–0.33 | 0.31–0.36 | 0.33–0.34 | 0.5 |
| Git, s | 0.88–0.92 | 0.93–0.97 | 0.86–0.92 | 0.89, 0.91, **1.15** | 1 |
| sent, times the folder's own | 1.10 | 1.10 | 1.13 | 1.13 | 1.3 |
| the server's CPU, ms | 26–32 | 26–30 | 59–66 | 26–29 | 40 |
| a cold server reads, MB | 114–115 | 27 | 123–139 | 32–36 | 57 |
| its answer, s | 0.68–0.73 | 0.43–0.48 | 1.85 | 0.73–0.82 | |
| requests: `status`; the next commit; `ls-files` | 0; 4; 3 | 0; 4; 3 | 0; 4; 3 | 0; 4; 3 | under 10 |
| **400 files, 1 MB:** `kedge clone`, s | 0.13–0.15 | 0.14–0.15 | | 0.15–0.16 | |
| the server's CPU, ms | 8–9 | 8–9 | | 8–9 | |
| a cold server reads, MB | 115–116 | 12–14 | | **25–27** | |
| **the whole tree:** the server's CPU, ms | 192–210 | **202–234** | 4,760–5,190 | 1,660–1,930 | no more |

**Misses.**

- **Whole clones of 100,000 files** took 1.12 times the CPU at the median. On 4 busy cores it was 208 to 215 ms before, and 198 to 224 after. We did not profile that. See also their bytes, above.
- **What a cold server reads still grows with the tree:** by a third for the larger folder, and twofold for the smaller. For one of those, 12 MB were the snapshot pack's and 10 the stored packs'.
  We take most of it to be lookups of young objects, which each take a block of a table that a small tree has in a few. It is far over five times what so small a folder sends.
- A tree of up to 32,768 paths has no parts. For 959 files of 20,000, a cold server read 15 MB of a snapshot pack of 22, and the repository's one young pack of 25.
- A token that may push is sent all trees: 53 MB for the larger folder.

**Where the CPU goes.** In a profile of warm checkouts, SHA-1 was 27%, writing to the socket 27%, copying and checking the entries 13%, and planning 5%.

**What it writes.** The default branch of the million files moved once a second for 20 minutes, beside one checked sparse checkout a second. Nothing failed. The pushes had 2.4 KB each.

| | KB for each commit |
|---|--:|
| joining at 8 times, by the layers' stored counts | 140 |
| **at 4 times, by what the tree still has of them** | 92 |

Those two changes were not measured apart. Writing the first layer again, after a push of 72,000 files, took 31 s for 1.13 GB. Spread over the commits that would cause it, that is at most 190 KB more
for each (reasoned). The single file [took 350 KB for each commit](snapshot-pack.md) with a tenth of the files.

**Faults.** The drill `derived-files` found no violation in 32,710 operations, though its trees are too small for layers. A copy of the bucket that followed a layered repository under load passed `verify`.
At level 8, f9f247db cloned from this build's file and verified it, and the reverse.

**In the lab's load,** `--sparse` costs the generator about 20 ms for each checkout of 11 MB. 1,500 a second would be 17 GB a second, and were not run.

## What it deleted

The temporary file for a snapshot pack that the cache could not take, the mending of that, and the second handle through which the shortcut read the same file.

## Limits

- The first layer is one file, and writing it takes the whole tree's time and memory. At a commit a second, of 12 objects, that is at most once in 97 minutes for a million files (reasoned).
- Its link has a sum for each block: 137 KB for this tree, in each checkpoint and each fork's entry. Over 2 GiB, blocks have 1 MiB, and a cold read costs more (not measured).
- If the cache cannot hold a clone's rows and ids, the answer [keeps its ids in memory](../bugs/fixed/lost-snapshot-pack-breaks-a-clone.md). Sweeps spare the files of answers under way.
