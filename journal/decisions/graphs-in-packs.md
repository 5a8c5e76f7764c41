# Each pack has its own commit graph, in its index

Topic: refs and objects.

This replaces the layers of [an earlier entry](commit-graph.md). What a graph lists for each commit is as before.

## The problem

A layer was a file of its own, and named each object by its place among the rows of *all* packs. A merge changes those places, so it dropped every layer from its inputs on.
In a trial at 15 GB, one `gc` made the graph three times, in 28 of its 56 minutes. Between a merge and its layers, a full clone did not begin in 170 s.
Four patches had grown around that: layers carried over a merge, one merge at a time; partial layers; a rule for which packs would last; and a graph before any `gc`.

## What was chosen

A graph names an object by its row in its own pack, or else by its id. That is a fact about the pack alone, so nothing can outdate it.

| where it could be kept | for | against |
|---|---|---|
| A file of its own, named by the pack's entry | An old pack gets one for 3% of its bytes. A lost one is no loss. A fork can make its own. | One more write for each fold, so small repositories need a threshold. Pins, purges, sweeps, repair and the copy must each know of it. It needs a reader by blocks. Not built. |
| **A part of the pack's index** | No key, link, entry or request. The block sums cover it, and it is read, checked and repaired as rows are. The log's code did not change. | To add one is to copy the pack. Damage to it in the bucket is damage to the pack. |

Collection deletes on a graph's word. So what a fold lists from trees is checked by a second comparison, which shares no code with the first. Every graph is read back from the finished pack, and compared by ids with what was meant.
