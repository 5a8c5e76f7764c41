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
