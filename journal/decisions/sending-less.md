# Shallow clones for little more than their SHA-1

Topic: refs and objects (replaced).

The outlines and chunks here no longer stand: a [snapshot pack](snapshot-pack.md) replaced them. Sending without a copy does.

## The problem

In two minutes of the reference load, sending packs took 232 of the servers' 590 seconds of CPU. SHA-1, which Git
requires, was 92. The rest was writing to sockets (39), reading and checking [chunks](serving-fetches.md) (31), walking
the tree and hashing its ids (30), and making the chunks that a commit had changed (21). The walk, and buffers that
`sync.Pool` kept dropping, also fed the garbage collector.

## What was done

- **An outline in place of the walk.** A repository keeps the object list of one recent clone, with each tree's children
  as indexes into it. Another commit is walked only until it meets a tree of the outline, and what is under that is
  marked with no lookup. Equal files in different folders still go once. The outline is made anew when the objects that
  it lacked add up to its own size, which is about when they have cost as much as a new one.
- **Holes in place of new chunks.** A chunk ends with the length and base of each entry, so the entries that a commit
  lacks are cut out of it. A changed file used to cost a lookup of each of its neighbours.
- **No copies.** The memo files are mapped. The CRC and SHA-1 read the mapping, and `sendfile` sends it. With TLS, or
  on another system than Linux, it is copied once where it was copied twice.
- **Three of each large buffer outlast collections** (`git/spare`). Deflaters and response buffers had been the largest
  allocations left.
- **No pacing on loopback**, which [the listings](long-listings.md) turned up.

## Results

    go test ./internal/git/upload -run '^$' -bench Monorepo/kedge -benchtime 100x -benchmem

| no socket | before (`aa9a7d3`) | after (`1ea8ad8`) |
|---|---|---|
| depth-1 clone: CPU; allocated | 115 ms; 5.5 MB | 82 ms; 0.27 MB |
| the same, blobless | 11.4 ms; 2.0 MB | 4.2 ms; 0.10 MB |
| the first blobless one, which now makes the outline | 75 ms | 111 ms |

The whole reference load with views, profiled for 28 s, one run each on a shared machine. Other changes landed between
the two, so the last two rows are not due to these alone.

| | before | after |
|---|---|---|
| depth-1 clones with blobs that the run happened to draw | 200 | 250 |
| SHA-1, s | 19.5 | 21.4 |
| all else in answering fetches, full clones aside, s | 31.3 | 15.6 |
| of which sockets; reading chunks; finding the snapshot | 8.9; 6.6; 5.3 | 5.1; 4.3; 0.7 |
| median depth-1 clone, ms | 238 | 160 |
| allocated under `upload` since the servers started, GB | 6.2 | 1.3 |
| collecting garbage, s | 11.8 | 6.3 |
| server cores | 5.03 | 4.15 |

The limits of the memos in the heap went from 74 MiB to 28, and an outline of 100,000 files adds about 4. Incremental
fetches cost the same in the benchmark above; no long run has compared the two sizes.

## What is left

- The CRC is now a quarter of what is not SHA-1. It is the first to touch each byte, so it probably waits for memory.
  Hashing first might hide that wait, but a bad CRC would then have to undo the hash. Not built.
- A server's first full clone is as slow as it was: 1.9 to 2.0 s here, and 1.7 before these changes, one run each.
  Inflating, checking entries, looking ids up, parsing commits and writing the pack come to about 1.1 s of that, so no
  tuning of the walk reaches stock Git's 0.9. It needs marks stored beside the pack.
