# A tree that shows the design, in the field's words

Topic: the code.

2027-01-04. This stands.

## The problem

A review found the log and the Git packages easy to enter, and the rest hard: 32 packages side by side with the lab among
them, some forty private words, four words with several meanings, and 78 conditions with a hidden side effect or a bare mix
of `&&` and `||`. Any handler could reach the whole replica, and the same retry loop had been written four times.

## What was done, and what was not

- **Folders first, words later.** The move took minutes and touched only imports, so it came before this round's bug fixes,
  and those were written in the new places. Renaming touches every line, so it came after them.
- **Two packages are not where we first put them.** `access` is under `repo` and not `server`, because `browse` reads through
  it. `webhook` is under `server`, because it queues with `admit`.
- **Code that is about to be replaced got the new words too,** but no restructuring. The plan was to leave it alone. That would
  have left two words for one thing in a single file, such as *skeleton* beside *partial pack*. Its hand-written pacers and
  token channels do stay, until replicas read through one cache.
- **The linter has no rule for dense conditions or retired words,** so `style_test.go` checks both, in tests and the lab as well.
  Nothing checks the `Locked` suffix.
- **A handler has a `Caller`, whose replica is private.** Reads go through an access check, and `Push` and `Propose` add the
  actor and the rights. Before, each front did that for itself.
- **One loop, `Replica.WithSnapshot`,** now repairs and retries for Git, the API, the console and revocations. Upkeep keeps its
  own loop, since it backs off from rivals, and a push keeps its own, since it cannot read its pack twice. Upkeep shares the
  test of what a newer snapshot can cure.

Not quite everything stayed the same. The metrics `kedge_copies` and `kedge_copy_*` are now `kedge_replicas` and
`kedge_replica_*`. The committer's own ping call is gone, in favour of the cluster's. A Git request now also starts again if
a file is replaced under it before it has answered. The flag `--full-copies` keeps its name.

## What a newcomer found

Someone who had not seen the code then followed a push and a fetch through it, with no documents. They guessed the push's
packages from the listing, and found where it becomes durable. They were lost in these places, costliest first:

| | mended by |
|---|---|
| The push's optimisations hid its main line. The upload ran as a closure, in another package, in the middle of an assignment. | A list of steps in the package comment, a file for the unconfirmed snapshot, and straight-line code in `ProposeAfter`. |
| An entry refers to the log's past in five ways. | One table on `wal.Entry`: the field, the hazard and the verdict. |
| The trail went cold at `submit`, which returns nothing. | `awaitVerdict` says how the verdict comes back. |
| *Fetch*, *upload*, *admit*, *stamp*, *listing*, *snapshot* and *whole* each meant two to four things. | `ReadFile`, `Store`, `UploadPack`, `Authorize`, `MayWaiveChecks`, `RangeVersion`, `treeEntries`, `treeAdder`, `prefix`, `AllUpdates`. |
| A fetch can write to the log, and nothing said so. Three functions or comments were in unexpected files. | Said, and moved. |

None of our own readings had noticed the second set of double meanings. Two remain: *closed* is said of a generation and of a
set of objects, and *admit* of load and of odd objects. The replica's many states of a pack are explained better, not fewer.
