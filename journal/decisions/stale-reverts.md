# A waiting revert looks for traces of its change in every later commit

Topic: the log.

2027-01-10. This stands.

A revert that waits must not land if its change has been taken out in another way, and brought back. The first check followed
first parents, and merged the revert at each of 1,000 commits that touched its files. It missed a `git pull` and a rename, and on a
lock file of 2 MB it took over 12 s, which stopped the queue.

| option | why not |
|---|---|
| Follow the branch's moves in the log. | It misses what one landing takes out and brings back, and the queue's chain is not in it. It reads the bucket, and fails once the wait outlasts the retention window. It still has to judge each version of a file. Not built. |
| Drop a revert whose files have changed at all. | A revert in a lock file would never land on a busy branch. |
| Merge at each commit, within one budget. | A landing's 64 MiB are eight merges of that file. |
| Go by the commits' messages. | A change can be taken out by hand. |

So the revert visits each commit that descends from its parent, oldest first, and looks for the change's *trace*: its folders and files, and for each
file an excerpt of each hunk, with just enough lines around it to tell it from the reverted one. Most commits are decided by the id of a folder, and a
file is first read when a version of it differs. Only a commit that lacks some of the trace is merged. That either drops the revert, or gives another trace, as after a rename.

A merge does not say that it found a hunk undone. So at the end each such commit, with the change reverted, is merged with the tip. If that differs from
the tip with the change reverted, a part has come back.

| option | why not |
|---|---|
| Be content with any one hunk. | It was built first, since a busy lock file could go unread. [A part that had come back was taken out again](../bugs/fixed/waiting-revert-is-judged-otherwise-than-documented.md). |
| Drop the revert as soon as a part is missing. | The rest of the change could then not be reverted while anyone removes a part for good. |
| Count the lines that the revert would add and remove at each commit. | A rename looks like many of both, and summing over files lets one hunk's `}` cancel another's. Not built. |
| Try an excerpt only against all its hunks undone together. | Among lines that repeat, one undone hunk went unseen. A seeded test found it at once. |

These times are from when one hunk was enough. Both changes had only one.

| while the revert waited | from its check's report to its candidate, on three shared cores |
|---|---|
| 1,000 commits changed its file of 2 MB | 0.7 s. Before, never. |
| 100,000 commits changed its file of 1 KB | 2.4 s |
