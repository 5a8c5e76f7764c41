# A copy takes no server or write until it is promoted

Topic: storage and the cluster.

2027-01-09.

## The problem

An independent check started a server on the backup's address, beside the live cluster. It needed no flag. It served old refs, acknowledged a push that the cluster never got, and ended the backup for good.
It also posted a position in the trillions to the real webhook. Kedge took the first write to a copy for the decision to move there, and a mistyped address makes the same write.

## The options

| option | verdict |
|---|---|
| A flag of `kedge serve` | It would stay in a unit file, and take the next backup too. Commands would each need it. |
| Refuse while a copier is running | That rests on a clock, and a nightly copy has none running. |
| **A command, `kedge bucket promote`** | Chosen. It sets the mark that the first write used to set, so copies of older builds are covered, and one that an older server has claimed goes on working. |

A command is refused before it starts, unless it only reads. Beneath that, the bucket of a command's own server refuses every write to a copy, in case a read comes to write.
`kedge repair` is the exception: it writes only files that the copy's own logs name, checked by their hashes, and a pass that finds the copy damaged advises it. An export may still write the marker of a long answer.

It deleted the claiming of a copy by a server's start and by a swap. `TestCopyTakesNoServerOrWriteUntilItIsPromoted` runs every command on a copy, and `TestEveryCommandIsTriedOnACopy` fails for one that it lacks.
