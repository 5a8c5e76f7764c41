# Filters for the history of a file, and for each pack

Topic: refs and objects.

2027-01-05. Both decisions stand, but [exact numbers have replaced the hashes of paths](../measurements/reads-after.md#the-history-of-a-file).

## The history of a file

An independent check asked the API for the histories of files, and 355 of 400 pages were empty. A page ended after 64 MiB of
commits and trees, which is about a thousand commits of a large project, whether or not it had found anything.

| option | why not, or why |
|---|---|
| Only raise the bound | Pages are full, but every commit and its trees are inflated: seconds for a file that seldom changes. It is still the way without filters, with a bound of 2 GiB, and a comparison now stops at the first folder that both trees share. |
| Git's Bloom filters, 10 bits a path | About 1% of all commits would be false positives, and each costs the reading of two commits and their trees. And the walk would still parse every commit for its parent. Reasoned, not built. |
| An index from each path to its commits | Git's rule for merges needs the walk anyway, and every addition rewrites many lists. Not built. |
| **A 32-bit hash of each changed path, and the row of the first parent** | Chosen. A commit takes 48 bytes in Git's own history (4.0 MB in all), most of it its id. False positives are too rare to matter. |

If a commit has the same as its first parent at a path, Git follows only that parent. So a walk can run down the rows of first
parents, reading nothing else, and hand the first commit that may differ to the ordinary code. The filters never decide that
a commit *is* in the answer. A file of filters names commits by id, so no repack touches it. New commits go into a new file, which takes in
the files that are under four times its size, copying their hashes.

**Measured** on Git's history (81,966 commits, imported), on a busy machine. We asked `GET commits?path=` for every page of
40 random files, `Makefile` and `README.md`. Kedge's time includes a 10 ms read of the index, and Git's the start of its process. Git was
the newest release, after `git commit-graph write --reachable --changed-paths`.

| | Kedge | `git log -100 -- PATH` | the same, without its filters |
|---|--:|--:|--:|
| the first 100 commits, mean | 16 ms | 94 ms | 797 ms |

Kedge was faster for each of the 42. None of the 76 pages was short or empty, and each history had exactly Git's commits.

**The miss:** all 3,274 commits of `Makefile`, in 33 pages, took 813 ms, against 391 ms for one `git log`. Reads of the index are 330 ms of that.

Only the default branch is covered. Another branch is walked the slow way until it meets it. The other histories were not timed.

## A filter for each pack

Each new object of a push is a lookup that misses in every pack. A miss read one bucket of the pack's hash table. That is cheap on a local disk,
but the buckets take 5.8 bytes an object, and a server that read them remotely would soon have fetched them all.

The index now ends with a Bloom filter of 1.6 bytes an object, in blocks of 64 bytes that each have a CRC. It is in the pack, and not a
derived file, so that it is there from the first moment and needs no upkeep. A damaged block rules nothing out.

    go test ./internal/git/pack -run TestAMissReadsOnlyTheFilter -v -bench FindInALargePack

| in a pack of 2 million objects, two runs | without | with |
|---|--:|--:|
| a miss, ns | 359, 394 | 262, 202 |
| a hit, ns | 552, 619 | 658, 718 |
| misses that read a bucket (of 20,000) | all | 79 |

So a hit pays about 100 ns for one more cache line. We expected no gain on a local disk at all; the filter fits the processor's cache better than the buckets.
