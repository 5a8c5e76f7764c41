# What an independent check found in restoring and undeleting

2027-01-05. This stands. It amends [restoring forward](../decisions/restoring-forward.md) and [undeleting](../decisions/undelete.md).

## The problems

A reader who had not written the code set out to break both. Each finding has a test.

| what happened | why | now |
|---|---|---|
| A restore woke on a paused server after its own repeat, and undid a push that had followed. | Its entry was stale, as designed, but the server prepared it again. | A restore is refused if another was tried after it began. `kedge import` sends the position at which it began, so that also holds for a request that a proxy delays or repeats. |
| Two restores and one collection closed 129 generations, and both restores failed. | Even a stale restore or deletion closes the generation, which makes the other stale. | The rule above ends one restore. Against a deletion, the restore waits longer after each attempt. |
| After a proxy's 502, the command said "no ref was changed", and they had been. | Any answer but 504 counted as a refusal. | Only the server's own refusal counts, and not a conflict. |
| A name that was deleted and remade 300 times in a row had no checkpoint in 609 entries. | Each deletion voids the checkpoint being written, and gives the next one more tables to store. Meanwhile every replica holds those refs. | A deletion or restore waits for a checkpoint after 16 of them, or 65,536 changed refs. |
| A repository whose holds were full of forks could not be undeleted, and nor could its forks. | An undelete is a fork. Anyone can fork a public repository. | Undeleting may go an eighth beyond the limits, and the repository's own undelete two. |
| After 32 undeletes a repository could never be forked. | Each added an ancestor. | Earlier selves with no LFS objects are dropped. |
| By arithmetic: one restore could put 9 GB in every replica, again at each restart, and one name's deletions 1.7 GB in each manifest. | Both were bounded by count alone. | Both are bounded in bytes too. |

## Options that lost

- **A stale restore or deletion closes nothing.** The committer keeps the generation with no state, so it cannot know a verdict.
- **Store all deleted refs in one file.** A checkpoint would then take constant time, but deletions at ten a second would
  still keep it out, and memory would still grow.

## An upload that is being stored at a deletion

It failed, yet its object could be there after an undelete. We left that at first; [the log now orders uploads](../decisions/ordered-uploads.md).
