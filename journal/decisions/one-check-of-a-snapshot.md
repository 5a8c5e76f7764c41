# A snapshot pack's bytes are checked by the cache alone

Topic: refs and objects.

2027-01-08.

## The problem

A depth-1 clone cost the server 1.5 times what hashing, encrypting and writing its bytes do. Each byte was checked four times: by the file's CRCs
and by the cache's checksums, first in place and then again in the copy. The cache also copied each piece once more to check it.

## The decision

- The cache's checksums say all that the CRCs do, and also tell this file from another. So a reader that has them skips the CRCs.
- Entries go in runs of up to 12 KiB, which are checked only as they are copied. A damaged run has sent nothing, so its objects come from the stored packs.
- **A longer entry is still checked twice.** Part of an entry cannot be taken back, so with one check a disk that cannot be repaired would break the clone. Holding
  the whole entry would let slow clients fill memory. The first check is 8% of the CPU on Git's tree, and under 1% on the generated one.

## Measured

Server CPU in ms for one depth-1 answer over TLS, with its handshake, in three runs in turn on 4 cores of a busy Xeon. The floor is a program that hashes the same bytes from
memory, and writes them through `net/http`.

| tree | before | after | floor | medians against the floor |
|---|---|---|---|---|
| 100,000 files, 96 MB | 229, 229, 242 | 192, 182, 195 | 162, 168, 157 | 1.41 to 1.19 |
| Git, 13 MB | 39, 44, 38 | 36, 37, 32 | 27, 26, 26 | 1.52 to 1.39 |
| curl, 5 MB | 20, 17, 17 | 17, 15, 15 | 12, 12, 11 | 1.47 to 1.28 |

**The target of 1.1 is missed.** The one copy and its check are 13% of the CPU, since the copy waits for memory, which the floor does while it hashes. Reading the rows is 3%.
An earlier trial with two checks went from 150 to 127 ms, which is about the same gain.

**333 clones a second.** Eight servers, the store and the generator shared 32 quiet cores, with no TLS. The tree was part of Go's source, and its pack 6 MB.

    kedge-lab bench --start KEDGE --history PATH --refs 0 --scale reference --branches 1000 --clones 333 --even-servers --late-share 0 \
        --git-loops 0 --full-clone-every 0 --unshallow-every 0 --tier reference --warm-up 5s --duration 10s

| beside 250 pushes a second | `--clones 0` | `--clones 333` |
|---|---|---|
| clones a second; failed requests | 9, 7, 8; none | 346, 336, 335; none |
| loop p99, ms | 279, 242, 242 | 279, 211, 222 |
| small loops' p99, ms | 171, 168, 168 | 207, 193, 191 |
| servers' cores | 3.9, 3.8, 3.7 | 8.7, 8.3, 7.9 |

The loop's p99 depends on a few large pushes, so the small loops' 1.15 times is the better figure; the target is 1.3. The clones' own p99 was 670 to 800 ms, because
the generator checks only 32 at once, and in bursts over a third of them waited for it. That also spread the bursts that the servers saw.
