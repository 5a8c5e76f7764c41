# A sparse checkout downloads its folders, and the rim around them

Topic: around Git.

2027-01-10. The filter stands. The cut of trees, which most of this entry is about, [lost files and is deleted](../bugs/fixed/sparse-clone-commits-deletions.md): every client now gets what a writer gets here.

## The problem

A job usually needs a small part of a large tree. For 1% of 400,000 files, `kedge clone --sparse` downloaded all 410 MB.
Git with `blob:none` took 21 MB, of which 17 were other folders' trees. That part grows with the tree, and not with the job.

The floor is one POST with the commit, the trees down to the folder, and what is under it.

## The decision

Git passes `--filter=sparse:oid=TEXT` to the server unread, and repeats it in later fetches. So stock Git can name folders, as `sparse:oid=folders=A,B`.
The text has no colon, so Git's own `REV:PATH` keeps its meaning, and is still refused.

The filter is `blob:none`, with the folders' files added and with one commit's trees cut. One rule makes the cut safe: **every tree that a client lacks is under one of its shallow commits.**
Git names those in each request, even when it fetches one missing object. So the first request for a missing tree gets them all, and the server keeps no state.

| question | chosen | what lost |
|---|---|---|
| Which trees a clone gets | The folders', those above, and the *rim*: the top tree of each folder beside them. | All trees, as Git's own filter: 21.4 MB in a prototype. No rim: 4.54 MB against 5.08, but Git then fetched each by itself, in 385 requests. |
| Who gets the cut | Only a `read` token. Any other client gets the same files and all trees. That includes one with no token, since Git shows none to a public repository until it pushes. | Every client, as at first: an independent check had Git [commit the deletion of other folders](../bugs/fixed/sparse-clone-commits-deletions.md). A push after a fetch brought all trees anyway. `sparse.expectFilesOutsideOfPatterns`, by argument: it ends one way there, and hides edits outside the folders. |
| What a missing tree brings | All trees of the client's shallow commits, if it is among them. | Only itself: in the prototype, `git ls-files` had made 1,371 requests when it was stopped. All trees of the snapshot pack, as was planned: that is of another commit, so a client on a branch would still ask for each folder that differs, and an old one has purged objects. Not built. |
| Which trees a later fetch gets | All that changed. | Only the rim's. The first `git ls-files` after *each* fetch would then cost all trees again, since the server cannot tell that the client has them. Not built. |
| Deepening | It is planned as a new clone. | The usual plan. A commit that ceases to be shallow would lack trees that are under no shallow commit. |
| Thin packs | None. | The server cannot know which folders the client had, or whether a long fetch left their files out. Git would fetch each missing base, and a tree would bring all the others. |
| A long history | `blob:none`, from the segments. Git asks for the files in one more request. | The bitmap plan knows no paths. |
| A folder that moves in from outside | The folders are compared by path, apart from the search for moves and copies. | That search takes the client to have all that its commits reach. |

`kedge clone` asks for whatever blobs the first pack lacks in a second request. That one step serves `blob:none`, other servers and long histories.
It deleted the client's own test of a path against the folders: package `cone` does that for both sides.

## Wrong guesses

- That a failed fetch of a tree always stops Git. [It does not](../bugs/fixed/sparse-clone-commits-deletions.md), so `kedge clone` has two guards.
- That a push needs no other trees. In a shallow clone, Git walks the whole tree of each commit that both sides have, except the parent. So a push after a fetch brings all trees, once.
  Sending the earlier versions of changed trees would not help, since it walks their unchanged neighbours too.
- That LFS would leave the index alone. Its `post-checkout` hook runs `git ls-files --others`, which brings all trees, with 3.3 and with 3.7.

## Measured

These figures are for a `read` token. A writer gets about the bytes of `blob:none` below, so it misses the targets for bytes and for growth with the tree.

The trees are `kedge-lab load --shape real --files N --commits 300 --refs 0 --seed 7`, after `kedge repo gc`. A million files take 1.0 GiB. Before each clone, about once a second, a commit changed three files anywhere and one in the folder.
One warm server and the client each had 8 cores of a quiet machine, with Git 2.56, loopback and no TLS. Files went to a tmpfs. The build was 7102c1aa, which reads the snapshot pack by blocks.
Each cell has three rounds in turn. A round is the median of three clones, two on the disk, or one for the small folders. CPU is the whole server's while the client ran.

| files: tree; folder | client | seconds | server CPU, ms | MB |
|---|---|---|---|--:|
| 1,000,000; 9,638 | `kedge clone` | 0.28, 0.25, 0.27 | 30, 28, 32 | 11.30 |
| 100,000; 10,566 | `kedge clone` | 0.29, 0.27, 0.28 | 30, 29, 30 | 11.31 |
| 1,000,000; 9,638 | Git | **1.03,** 0.89, 0.93 | **48,** 38, 38 | 11.30 |
| 100,000; 10,566 | Git | **1.02,** 0.95, 0.98 | **48, 41, 42** | 11.32 |
| 1,000,000; 1,000 | `kedge clone` | 0.19, 0.16, 0.14 | 29, 13, 10 | 2.14 |
| 100,000; 1,000 | `kedge clone` | 0.17, 0.16, 0.16 | 13, 10, 14 | 1.87 |
| 1,000,000; 9,638, on a disk | `kedge clone` | 0.38, 0.33, 0.34 | 35, 31, 33 | 11.30 |
| the same | Git | **1.28, 1.05, 1.22** | **741, 595, 1,249** | 11.30 |

The last row's CPU came at the same point of each round, some 40 commits in. It is probably the renewal of the snapshot pack, but was not traced.

**Each change by itself,** for the million files on four busy cores, with no snapshot pack, as the median of five:

| | seconds | server CPU, ms | MB |
|---|--:|--:|--:|
| Git with `blob:none` and a sparse index | 2.77 | 927 | 52.8 |
| Git with the filter | 0.94 | 91 | 11.3 |
| `kedge clone` with the filter | 0.48 | 72 | 11.3 |

Afterwards, `git status` made no request. A fetch and checkout of the next commit made 4, for 50 to 70 KB. `git ls-files` made 3, for 42.9 MB, and took 3.4 to 4.9 s, of which 2 are Git's own. After another fetch it made none.
The tree of 100,000 files had the same counts, with 4.3 MB.

| target | result |
|---|---|
| `kedge clone` in 0.5 s | Met. |
| Git in 1 s | Met in two rounds of three on a tmpfs, and missed on a disk. The same pack takes `kedge clone` under a third as long, so the limit is the client. `checkout.workers=0` was not tried. |
| 1.3 times the folder's own bytes | Met for 1%: 1.20 times its 9.40 MB from `git pack-objects`, and 1.10 in the smaller tree. The rim and the files above cost about 1 MB, so a folder of 1,000 files gets 2.1 times. |
| 40 ms of the server's CPU | Met for `kedge clone`. For Git it is at the limit; the difference was not traced. In a profile, the largest parts were the pack's checksum, writing it, and checking the snapshot pack's blocks. |
| Under 10 requests afterwards | Met. |
| No growth with the rest of the tree | Met for time and CPU. Bytes grow only with the width of the folders above. |
| Whole clones no slower | Not settled. The paired runs failed, since the earlier draft hung on the new snapshot pack. On four busy cores, 100,000 files took 3.15 and 3.08 s before, and 3.16 after; the server's CPU was 204 and 197 ms, and then 230. That build had the new reader too. |

## Checked

On the trees of Git, Django and Go, with Git 2.39 and 2.56, 18 clones of random folders had the same files, modes and sparse index as Git's from its own server. So they did after a fetch, and after a folder was added.
In 120 random histories with merges, moves and reverts, and five random fetches each, `git ls-files` never fetched more than once. Neither check is kept. The parser was fuzzed 920,000 times.

## Left

- A clone with no refs, as from `--revision`, names no haves. Each fetch then gets the folders again. Its shallow commits could serve, but `--refetch` looks the same.
- Adding a folder costs all trees, since Git expands its whole index for that.
