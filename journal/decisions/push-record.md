# An attempt that failed: the record of `mirror --push` in the bucket

Topic: around Git (replaced).

Lag and a rollback on the other host leave both sides in the same state, so only a record can tell them apart. That is a file in the work folder. It is [lost with the folder](../bugs/fixed/push-mirror-has-no-record.md), and [took a repair for a rollback](../bugs/fixed/push-mirror-stays-stuck-after-a-repair.md).

Commit 587795ec, with a559c47f and e0ef0c4e, moved it to the bucket, under one rule: a value there is replaced only if it is the one that was last copied, or the ref has had it in Kedge since the last pass. That fixed both bugs. **It was undone before any release, and the file is back.** Only its rule for a repair stayed.

## Why it failed

Within an hour, an independent check found five regressions. The first is a leak, and worse than the two bugs.

| what showed | cause |
|---|---|
| Another repository took the name, and its private branch was published, with status 0. | Only the subject's record had the source's id. A new subject, or an older server, had none. |
| In a rolling upgrade, a rollback that had been named was overwritten. | An older server's 404 was taken for "no record". |
| With two runs of one mirror, a deleted branch stayed on the host for good. | A follower vouched for every ref from a stale listing, and its record replaced the other's. |
| After a pause longer than the retention window, values that had been copied last were disowned. | Sums cannot give a value back. One change in a group sent all its refs to a log that had forgotten them. |
| Mirrors to one path on two machines shared a record. | Its key was the URL and the subject. |

Our wrong guess was that the bucket could replace the file. A next attempt should keep the file, and ask the bucket only when that is missing.

## Where it was kept

None of the others was built.

| option | why not |
|---|---|
| An entry in the log | It needs a new format and a raised level. Each pass would be a change of the repository, made by a token that may only read. |
| A ref on either side | Clones would get it, and `--push` may touch only the refs that it names. |
| To require a token that may write | Running mirrors would stop. |
| **A key beside the log, for each name and subject** | Built. It works at every format level, and earlier copiers take it along. No reader can write another subject's, so none can make its mirror overwrite something. |

## What it had

Each ref's value would take about 100 MB for two million refs, in each pass. So a record has the repository's id, the position that the host was made equal to, and up to 512 refs that were not.

A position alone was our first plan. But a mirror that runs more seldom than the retention window would then find no event for its own values, and need `--force` each time. So the record also has 2,048 sums of the copied values, by a hash of the name. A ref whose group is unchanged needs no log. One that shares its group with a stray push, and is past the window or the 512 as well, is named and left.

A backup can have a record that is newer than its log. The first version then took the lost pushes for its own, and would have rewound their last copy. So a record of a position that the log never had vouches for no value.

## What no record can tell

- A pass that is killed between its push and its record does not count. A rollback of that very push looks as if it had never arrived, and is undone.
- The first pass under a URL and a subject has only the retained log. So it is for a mirror that 392d35b or 4cf4473d began. The file of 61fd4104 is read, if it is there.
