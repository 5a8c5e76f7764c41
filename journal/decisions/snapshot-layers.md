# The snapshot pack is read by blocks, and kept in layers

Topic: refs and objects.

2027-01-10. It changes [the snapshot pack](snapshot-pack.md).

## The problem

A trial checked out 1% of 400,000 files. A cold server downloaded the whole snapshot pack first, and read 526 MB to send 5. A quarter of the
entries were deltas on files outside the folder, and had to be made again. A tree of over 1,048,576 objects had no snapshot pack, and each update wrote the whole tree.

## The decision

The snapshot pack is a stack of layers, which are read by blocks. The first has a whole tree, and each later one what those before it lack.
