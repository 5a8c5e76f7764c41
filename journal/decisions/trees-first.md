# A large tree's trees are published before its blobs

Topic: refs and objects.

2027-01-10. It adds to [the snapshot pack's layers](snapshot-layers.md).

## The problem

On 13 servers, [nearly all of 75 sparse checkouts a second timed out](../bugs/fixed/checkouts-after-an-import.md). Two thirds of a server's profile were one walk of all trees, and 42% its lookups.

**The wrong guess** was that the plan of folders walks the trees where a blobless clone copies the snapshot pack, and that 27,000 small packs made each lookup slow.
But both plans take the trees from the snapshot pack. The profile had no function that reads one, and the primary's goroutines showed it still being written, two minutes after the import.
Of the lookups' time, the small packs took a seventh, and the filters of the larger ones two thirds.

## The options

| option | |
|---|---|
| Faster lookups, by trying the last pack first | At best 42% less. The walk, and the writing of each tree by itself, stay. Not built. |
| Each server remembers its walk | It would serve level 9, and branches far from the default. But every server walks once, and it brings back [the lists that the snapshot pack replaced](snapshot-pack.md), with their own bounds and purging. Not built. |
| A faster snapshot pack | Its time is compression, which every whole clone gains from. No help where it does not fit. Not built. |
| **A blobless snapshot pack first** | The same file, job, check, purge and collection. It needs format 10, since an older server would take it for a tree with no files. |

It is written only if the tree has over 32,768 objects that the present snapshot pack lacks, and more than that has. So a routine renewal never takes the blobs away.
The whole one replaces it, and copies its entries. If that finds no room, the blobless one stays, and is written again when it lacks one tree in 64.

A sparse checkout reads its own folders' trees from it, and takes their blobs from the stored packs. A clone of all blobs ignores it, since the trees are a thirtieth of its bytes.

## Measured

All on three cores of a busy machine, which the store, the servers and the client shared, with a tmpfs and no TLS. Before is f17149ff.

**The run's load, scaled down.** One run of each, begun as the import ended. No answer was wrong.

    kedge-lab rate --start KEDGE --servers 2 --seed 1 --files 400000 --commits 50 --by library --pushes 200 --branches 800 --sparse 5 --duration 20s

| | a checkout's median, ms | its p99 | the loop's p99 |
|---|--:|--:|--:|
| before | 6,930 | 22,696 | 287 |
| after | 147 | 463 | 182 |

**One checkout at a time,** with a `read` token, of a branch five commits past the default. The builds ran one after another, and each cell is the range of three.
Of a million files, the folder had 10,290. The blobless snapshot pack took 3.8 s to make, and the whole one 76 to 99 s in each build.

| a million files, in seconds | 81d06a91, 11 MB | before, 53 MB | after, 53 MB |
|---|--:|--:|--:|
| **While the whole one is made:** the first byte | 0.02–0.04 | 0.59–0.75 | 0.03 |
| the whole answer | 0.11–0.18 | 1.62–2.01 | 0.18–0.20 |
| that of `blob:none` | 1.11–2.05 | 1.47–1.65 | 0.09–0.10 |
| `kedge clone` | 0.67–0.72 | 2.66–3.34 | 1.59–1.99 |
| Git | 0.83–1.04 | 2.85–4.07 | 1.79–2.02 |
| **Afterwards:** the whole answer | 0.03–0.06 | 0.11–0.17 | 0.12, 0.12, **0.79** |
| that of `blob:none` | 0.09–0.10 | 0.10–0.12 | 0.10, 0.10, 0.26 |
| that of all blobs, 1.03 GB | 1.23–1.54 | 1.59–1.91 | 1.37, 1.40, 2.74 |
| `kedge clone` | 0.44–0.46 | 1.40–1.90 | 1.06–1.16 |
| Git | 0.80–0.93 | 2.08–2.42 | 2.17–2.20 |

The slow ones afterwards were each the first of three, and ran after tests on those cores. They were not traced. What remains over 81d06a91 is mostly the client's work on 42 MB of trees.
For 853 files of 81,266, once the whole one was there, `kedge clone` took 0.19 to 0.21, 0.25 to 0.26 and 0.23 to 0.24 s, and Git 0.18 to 0.20, 0.20 to 0.24 and 0.20 to 0.23. The blobless one took 0.3 s of that tree's 6.6.

**Fresh packs.** The packer alone, for 200,000 tiny files in 21,000 trees, in ms: with two packs; and with 27,000 small ones and 64 of 5,000 objects besides. Each is the median of three.

| snapshot pack | a folder of 10,000 files | `blob:none` | all blobs |
|---|--:|--:|--:|
| none | 126; 147 | 149; 159 | 356; 495 |
| blobless | 40; 54 | 7; 7 | 476; 647 |
| whole | 7; 7 | 7; 7 | 12; 14 |

## Left

- A depth-1 clone of all blobs still walks the tree until the whole snapshot pack is there. It takes the same plan with a blobless one as with none, so we take their difference above for noise.
- At level 9 nothing has changed, and a branch that shares few trees with the default gains little from either kind.
- The run was not repeated on separate machines. There, 75 checkouts of 48 MB a second exceed the links.
