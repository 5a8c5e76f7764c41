# The bucket keeps what `mirror --push` has copied

Topic: around Git.

Lag and a rollback on the other host leave both sides in the same state, so only a record can tell them apart. A file in the work folder had four maps and three patches. It was [lost with the folder](../bugs/fixed/push-mirror-has-no-record.md), and [took a repair for a rollback](../bugs/fixed/push-mirror-stays-stuck-after-a-repair.md).

One rule replaces those: **a value there is replaced only if it is the one that was last copied, or the ref has had it in Kedge since the last pass.**

## Where

None of the others was built.

| option | why not |
|---|---|
| An entry in the log | It needs a new format and a raised level. Each pass would be a change of the repository, made by a token that may only read. |
| A ref on either side | Clones would get it, and `--push` may touch only the refs that it names. |
| To require a token that may write | Running mirrors would stop. |
| **A key beside the log, for each name and subject** | Chosen. It works at every format level, and earlier copiers take it along. No reader can write another subject's, so none can make its mirror overwrite something. |

## What

Each ref's value would take about 100 MB for two million refs, in each pass. So a record has the repository's id, the position that the host was made equal to, and up to 512 refs that were not.

A position alone was our first plan. But a mirror that runs more seldom than the retention window would then find no event for its own values, and need `--force` each time. So the record also has 2,048 sums of the copied values, by a hash of the name. A ref whose group is unchanged needs no log. One that shares its group with a stray push, and is past the window or the 512 as well, is named and left.

A backup can have a record that is newer than its log. The first version then took the lost pushes for its own, and would have rewound their last copy. So a record of a position that the log never had vouches for no value.

## What no record can tell

- A pass that is killed between its push and its record does not count. A rollback of that very push looks as if it had never arrived, and is undone.
- The first pass under a URL and a subject has only the retained log. So it is for a mirror that 392d35b or 4cf4473d began. The file of 61fd4104 is read, if it is there.

Each of those three programs began a mirror on its own cluster, with forced updates and deletions. This one went on with it, before and after the servers' upgrade, and in turn with the old one.
