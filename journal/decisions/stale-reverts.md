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

So the revert visits each commit that descends from its parent, oldest first. One merge gives up to eight *traces*: a file as it is with the
change, and some lines around a changed one, which the reverted file has nowhere. A commit with any trace still has the change.
Most are decided by the id of a folder. Only a commit with none is merged, and that either drops the revert, or gives new traces, as after a rename.

A revert is not dropped if only some of its files were taken out and brought back. That lets a busy lock file go unread when the change has another file.

| while the revert waited | from its check's report to its candidate, on three shared cores |
|---|---|
| 1,000 commits changed its file of 2 MB | 0.7 s. Before, never. |
| 100,000 commits changed its file of 1 KB | 2.4 s |
