# A sparse checkout downloads its folders, and the rim around them

Topic: around Git.

2027-01-10.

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
| What a missing tree brings | All trees of the client's shallow commits, if it is among them. | Only itself: in the prototype, `git ls-files` had made 1,371 requests when it was stopped. All trees of the snapshot pack, as was planned: that is of another commit, so a client on a branch would still ask for each folder that differs, and an old one has purged objects. Not built. |
| Which trees a later fetch gets | All that changed. | Only the rim's. The first `git ls-files` after *each* fetch would then cost all trees again, since the server cannot tell that the client has them. Not built. |
| Deepening | It is planned as a new clone. | The usual plan. A commit that ceases to be shallow would lack trees that are under no shallow commit. |
| Thin packs | None. | The server cannot know which folders the client had, or whether a long fetch left their files out. Git would fetch each missing base, and a tree would bring all the others. |
| A long history | `blob:none`, from the segments. Git asks for the files in one more request. | The bitmap plan knows no paths. |
| A folder that moves in from outside | The folders are compared by path, apart from the search for moves and copies. | That search takes the client to have all that its commits reach. |

`kedge clone` asks for whatever blobs the first pack lacks in a second request. That one step serves `blob:none`, other servers and long histories.
It deleted the client's own test of a path against the folders: package `cone` does that for both sides.

## Wrong guesses

- That a failed fetch of a tree always stops Git. [It does not](../bugs/open/git-drops-folders-that-it-may-not-fetch.md), so `kedge clone` has two guards.
- That a push needs no other trees. In a shallow clone, Git walks the whole tree of each commit that both sides have, except the parent. So a push after a fetch brings all trees, once.
  Sending the earlier versions of changed trees would not help, since it walks their unchanged neighbours too.
- That LFS would leave the index alone. Its `post-checkout` hook runs `git ls-files --others`, which brings all trees, with 3.3 and with 3.7.
