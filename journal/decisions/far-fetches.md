# A far fetch copies what the primary prepared, and a restart does not hash again

Topic: refs and objects.

2027-01-05. This stands. [The table of all reads](../measurements/reads-after.md) has the results.

## The problem

A restarted server's first fetch from 1,000 to 10,000 commits behind took up to 3.2 times stock Git's CPU on real histories. Go's profiler takes a sample each 10 ms,
which says little about one request of 100 ms, so we ran `perf` at 10 kHz around the first request after each of several restarts. We also counted the entries that had to be made. On curl from 1,000 behind, of 266 ms:

| ms | for |
|--:|---|
| 70 | checking cached blocks: 47 of SHA-256, and 20 of CRC |
| about 50 | 157 whole files, each made into a delta on the client's version |
| about 50 | 287 stored deltas that were made again, because nothing said that the client had their bases. It had all but four. |
| 17 | reading commits from the graph. From 10,000 behind it is 33. |

Two guesses were wrong. We had put all new deltas down to whole files, and half were the other kind. And the hashing was not only of what was read: a block that an earlier run had left counted
as a miss, so it started reading ahead, and the first miss in a pack of up to 32 MiB hashed all of it. That was most of the 39% in Flask's first depth-1 clone.

## Checking cached blocks

| design | verdict |
|---|---|
| Trust the disk, and leave it to the CRCs of rows and entries. | Those do not say which pack they belong to, so foreign bytes that are sound in themselves could pass. |
| A file of CRCs beside each cached file. | Each must be made, counted, evicted and removed with its file. |
| CRCs in extended attributes. | ext4 has room for about 4 KB of them. |
| **One table of facts, "the bytes with this SHA-256 have this CRC".** | A fact is true of any file in any bucket, so nothing is ever invalid. A slot that is lost or damaged costs one hash. |

The table is a sparse file of at most 8 MiB, which `--cache-limit` does not count. A restarted server thus trusts a block as far as a running one does: by a CRC of bytes that had the right hash.
It first lay beside the cache's folders and was written for each block. That left a file on an idle server, which a test forbids, and other tests count a cache's files. It now goes with the last cached file, and is
written once a minute and at a clean stop.

An inherited block is also no longer a miss. A long read used to check each pack's whole index before it began. It now only reserves those blocks, and each is checked when a row in it is first read.
The price is that damage in one is found later: if the pack has been swept by then, the read fails, as it does for damage in a running server.

## Whole files

Packs hold the newest version of a file whole, and older ones as deltas on it. A client that is behind needs the opposite.

| design | verdict |
|---|---|
| Send them whole. | curl from 1,000 behind: 41 ms, but 1.22 times stock's bytes. |
| Turn the stored delta round without a search. | Not built. It still inflates the whole file, and inflating was half of the making; the search was under a tenth. |
| Store every delta both ways. | Not built. It nearly doubles the deltas. |
| **Prepare a few for each whole file:** on the version before, the second before, the fourth, eighth and sixteenth. | 57 ms, and 0.84 times stock's bytes. It had been 200 ms and 1.07. |

A client that has one version has the older ones too, so any base at or before its own will do, and a few cover every distance. Busy files used to be sent whole, since their bases were too dear to rebuild, so the bytes fell as well.

The deltas are records in the layers of [the commit graph](commit-graph.md), and so need no new kind of file. Only the changes of a layer's newest 16,384 levels get them, and
those of one file take at most half of its stored size.

| a layer for the whole history | MB, before and after | CPU s to make it |
|---|--:|--:|
| curl | 1.7, 3.2 | 1.8, 2.2 |
| Django | 3.1, 5.5 | 3.8, 5.6 |
| Git | 3.2, 6.3 | 6.2, 6.7 |

That adds about 2% to the bucket. `kedge verify` checks a layer by making it again, so it now depends on the compressor's exact output. It calls a layer from before this change damaged, though that still serves.

## Bases that the client has

The planner went through as many of the client's commits as it sent, and took anything older for absent. But a new test file rests on a similar one that nobody has touched for years. Going through a fixed multiple
had been tried, and was better for some fetches and worse for others. Now, when a base is neither sent nor known, the planner goes on through the client's commits for about as long as making that delta would take.
So it spends at most about twice the cheaper of the two. curl's 287 became 4. Reachability bitmaps would answer at once, but are another thing to store and keep.

## The walk

A long span was walked twice by id, once to see whether negotiation could end and once to plan, and then the client's history a third time. It is now one pass by row number, with no lookup or allocation for a commit. The search that
ends negotiation gives up at 2,048 commits, not 20,000, so a fetch from further behind takes one more round. With a hash table in place of a sort for the versions of files, curl's API history from 10,000 behind went from 231 ms to 163 under `perf`.

## A design that lost

A deepening marks the client's whole tree, which with 100,000 files is four fifths of a first request. 8ce9c50 marked only where it differs from the oldest tree that is sent. That took a generated history from 1.07 times stock's CPU to 0.24,
and left the bytes of ten real loads as they were. But Git's own history, with its merges, went from 0.78 times stock's bytes to 0.95, and a generated one with merges from 0.98 to 4.5. We did not find which objects those were, and a9f265d removed it.
