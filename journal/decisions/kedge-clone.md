# A clone of our own, which needs nothing new of the server

Topic: around Git.

2027-01-08.

## The problem

A CI job waited 0.1 s for a fetch, and 8 s for a depth-1 clone of 100,000 files. Nearly all of that is the client's: Git inflates the pack on one core,
and then inflates it again to check it out. No change to our pack made stock Git twice as fast. A crude client took 3.0 s against the same server, and 2.0 s
with a ready index and no deltas, so we expected to need server help. It had no collision detection, attributes, LFS or submodules.

## The decision

`kedge clone` does only the two slow steps, and has the installed Git do the rest.

| question | chosen | what lost |
|---|---|---|
| How to inflate on all cores, when only inflating an entry finds the next | Each 128 KiB stripe guesses its first entry, from a zlib header with a matching size before it. A stripe's result is used only if the entry before it ends exactly there. | A ready index or ranges from the server: a new protocol, more work for the server, and no gain on other servers. Not built, since the targets on 8 cores were met without. |
| The order of work | Rounds: scan what has come, resolve trees, list the checkout, resolve and write blobs. Each step is parallel and ends before the next. | A pipeline of goroutines, as in the crude client. It kept every object in memory. |
| Transport and tokens | `git remote-http`, with `stateless-connect`. | Our own HTTP client, which would have to copy Git's helpers, proxies, certificates and redirects. The helper costs 20 to 35 ms for its start and the first two requests. |
| Attributes | Write every blob as it is, ask `git check-attr` afterwards, and have `git read-tree -u` write those few again. | Our own `attributes` package knows nothing of the user's files and drivers. `git checkout-index` cannot delay, so LFS would fetch one file at a time. |
| Links | Make all folders first, and then each file with `O_EXCL`. | Checking each path's parents, which costs system calls and can race. |

The server changed in one way: a depth-1 pack now has its commit and young trees before its blobs. They were last, so no file could be written until the end.

## What each change gained

On 4 cores of a busy machine, which the server shared. One or two runs each.

| change | before | after |
|---|---|---|
| An inflater for streams that are in memory, at 300, 3,000 and 100,000 bytes | 36, 111, 162 MB/s with klauspost/compress | 104, 204, 310 |
| That and the new order together, on 100,000 files. The first run shared its cores with an import, so compare CPU. | 7.7 s of CPU | 4.2 to 4.5 |
| Git gets an index with no times for the files that it is to skip. With real ones, it hashed them all, as "racily clean". | 290 ms on Git's tree | 120 |
| A filter with no driver is no conversion | 0.40 s for a depth-1 clone of Git | 0.31 |
| Trees are compared by bytes, and parsed only where they differ | 2.5 s of CPU in Git's history | 1.3 |
| A round lists old bases under their own bases, so it builds none twice | 31.4 s of CPU in Go's history | 30.5: less than we had hoped |
| Rounds of 64 MiB inflated, in place of 16 MiB packed | 1.0 s of rebuilding in Git's history | 0.6 |
| `GOGC=400` | | about 5% of CPU and no clear wall time; not kept |

## Measured

Git was 2.56. Times are seconds, of three runs in turn. Each cell is the median and the range.

**8 cores of a quiet AMD EPYC,** with the server on others. The files are `kedge-lab load --scale reference --commits 5000 --refs 0`. The real tree is the source of Go 1.26.
`kedge clone` ran twice in each run, and the first was against a cold server.

| | `kedge clone` | `git clone` | with `checkout.workers=0` | times faster |
|---|--:|--:|--:|--:|
| depth 1, 100,000 files, tmpfs | 1.08 (0.94 to 1.37) | 7.40 (7.08 to 7.72) | 4.84 (4.63 to 4.98) | 6.8; 4.5 |
| the same on a disk | 1.43 (1.37 to 2.05) | 9.03 (8.28 to 11.47) | 5.96 (5.45 to 6.00) | 6.3; 4.2 |
| depth 1, the real tree, tmpfs | 0.41 (0.33 to 0.51) | 1.87 (1.86 to 2.08) | 1.34 (1.23 to 1.38) | 4.5; 3.2 |
| the same on a disk | 0.69 (0.64 to 0.73) | 2.67 (2.61 to 2.69) | 1.59 (1.53 to 2.09) | 3.9; 2.3 |
| full, 100,000 files, tmpfs | 1.09 (1.02 to 1.14) | 7.87 (7.61 to 7.94) | | 7.2 |

**Real histories, on 4 cores of a busy Xeon,** which the server shared, on a tmpfs. They were not timed on 8.

| | `kedge clone` | `git clone` | with `checkout.workers=0` | times faster |
|---|--:|--:|--:|--:|
| Go, depth 1 | 0.56 (0.56 to 0.70) | 2.78 (2.71 to 3.02) | 2.21 (1.99 to 2.29) | 4.9; 3.9 |
| Git, depth 1 | 0.31 (0.31 to 0.45) | 1.13 (1.08 to 1.17) | 0.99 (0.95 to 1.05) | 3.7; 3.2 |
| curl, depth 1 | 0.21 (0.21 to 0.29) | 0.56 (0.50 to 0.59) | 0.45 (0.41 to 0.45) | **2.7**; 2.2 |
| Go, full | 8.47 (7.58 to 8.55) | 22.2 (19.1 to 22.5) | | **2.6** |
| Git, full | 5.35 (5.03 to 5.37) | 17.0 (16.0 to 17.1) | | 3.2 |
| curl, full | 2.64 (2.52 to 2.77) | 7.97 (7.52 to 8.35) | | 3.0 |

**The misses.** About 115 ms of curl's 210 do not depend on the tree: 30 to start the program, 35 to reach the listing, and 50 in a dozen runs of `git`.
Hashing is 53% of the CPU of Go's full clone, and 67% of Git's, so those cost 1.9 and 1.5 times their hashing, against a target of 1.3. The rest is inflating,
applying deltas, and building bases again whose deltas come in later rounds.

A blobless depth-1 clone with a full checkout took stock Git 22 s on the 100,000 files, against 7.4 with the blobs.

A pack of 2.6 GB with 2 million objects and a blob of 1 GiB took 618 MiB of anonymous memory, and `git index-pack --verify` accepted its index.
The tests compare with Git 2.39 and 2.56. The macOS build is only compiled, and no test has run on a file system that ignores case.
