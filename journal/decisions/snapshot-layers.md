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
| A delta's base | In a tree of over 32,768 paths, in the same folder of up to 1,024, unless the file has 32 KiB. | See below. |
| A file that is lost in mid-answer | The chosen rows and ids are held and checked before the first byte. With those, the stored packs make up for any entry. | Pinning the whole file needed a temporary copy on a small cache, and a way to mend that. |
| The limit on objects | Only memory: 256 bytes an object, within a quarter of `--memory`, and never less than the old million. | With none, a push of ten million empty files would take 2.5 GB on any server. |

Each layer has a random stamp, and that of the one below. A reader stops at the first that does not follow, so a purge, a collection or a repair may drop any file.

**Bases.** We built a real tree of 50,199 files from Go's source, some Go modules and `/usr/include`. It has several versions of some modules, which is a hard case for parts.

| a base may be | depth-1 clone, MB | |
|---|--:|--:|
| anywhere (f9f247db) | 140.5 | |
| in its own part (7102c1aa) | 150.9 | +7.3% |
| in its own part, unless the file has 32 KiB | 144.7 | **+3.0%** |

We had guessed that parts would cost about 1%. **So a whole clone of such a tree is still 3% larger than it was.** Storing both forms of a far delta would end that, and was not built.

**When to join.** A layer is added at 128 lacking objects, and the first is written again at a sixteenth. In a model with 1.12 million objects and no object changed twice:

| a layer takes in those under | objects written for each new one | layers: mean; most |
|---|--:|--:|
| twice its size | 17.8 | 5.5; 10 |
| **4 times** | 21.6 | 3.8; 6 |
| 8 times (7102c1aa) | 25.9 | 3.3; 4 |
| one file, as before | 64 | 1 |

## What it deleted

The temporary file for a snapshot pack that the cache could not take, the mending of that, and the second handle through which the shortcut read the same file.

## Limits

- The first layer is one file, and writing it takes the whole tree's time and memory. At a commit a second, of 12 objects, that is at most once in 97 minutes for a million files (reasoned).
- Its link has a sum for each block: 137 KB for this tree, in each checkpoint and each fork's entry. Over 2 GiB, blocks have 1 MiB, and a cold read costs more (not measured).
- If the cache cannot hold a clone's rows and ids, and evicts them, and the bucket loses the file meanwhile, that answer breaks off. Sweeps spare the files of answers under way.
