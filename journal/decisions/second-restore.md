# A second `kedge repo restore` changes nothing

Topic: around Git.

Without `--at`, the command undid a ref's latest forced update or deletion. A restore is itself a forced update, so [a repeat put the bad commit back](../bugs/fixed/second-restore-undoes-the-first.md).

| option | verdict |
|---|---|
| Require `--at`. | Safe, but whoever has just lost a branch must first read the log. |
| Take an update for a restore if it brings back a value that the ref once lost. | A guess. An agent that forces the same bad commit again looks the same. |
| Mark a restore's push, and pass over marked ones. | The search then finds the first loss again, and drops whatever was pushed after the restore. |
| **Mark it, and stop at the mark.** | Chosen. The ref has lost nothing since it was restored, so there is nothing to do. |

The mark is the push option `kedge-restore=POSITION`, which the log already stores, so no format changes. Any writer can send it. So it counts only if the ref had that value at that position, which makes the push a restore whoever sent it. If that position is no longer retained, the command changes nothing and fails.

A restore that finds the value already back pushes nothing, and so leaves no mark. So a value that any push has brought back without force counts as restored too.

To undo a restore now takes `--at`. The warning not to repeat the command after a lost answer is deleted.
