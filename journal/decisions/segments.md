# The default branch is stored in sealed segments

Topic: refs and objects.

## The problem

At 15 GB a full clone waited 128 s for its first byte, and after `gc` it did not begin. Git's pack begins with the number of its objects, so all
of the answer had to be planned first, from every index. With a cache smaller than the indexes, a clone then read seven times what it sent, to look up the bases of deltas.
