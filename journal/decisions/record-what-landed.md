# Record what has landed, and never infer it from content

Topic: the log.

2027-01-09. This stands. Where there is no row, [a copy is now known by making it again](../bugs/fixed/landing-without-a-record-lands-again.md).

## The problem

The manual tells an agent whose landing got no answer to push again. A merge is then found in the branch's history, but a squash or a
rebase is not. Kedge recognised those by content, in 808 lines that followed a change's lines through a file's versions. Each of four
patches left [a history that was misjudged](../bugs/fixed/union-misjudges-a-repeat.md), and the repeat of a reverted change was answered
like a real landing.

## The options

| option | why not |
|---|---|
| Judge content better | A correction, and a revert that is followed by another's line, leave the same three texts. |
| A trailer in the commit's message | Any writer could forge one, and so keep another's change from landing. Finding it reads the branch's commits. |
| The events | They end with the retention window, and do not go with a fork. |
| A row for each source and branch | A force-push or a restore would have to delete rows, and to bring them back when it is undone. A branch that is cut later would lack them. |
| A row for each source alone | An earlier commit of a squashed source, whose own landing was late, would land again. |
| **A row for each commit and its successor** | Chosen. |

## The choice

A squash or a rebase logs the commits that it made, and the source's commits that each stands for. `Apply` makes a row of each pair, in
the ref tables. A row is true for good: nothing deletes or amends one. A commit has landed on a branch if that
branch's history has one of its successors, which the cached line of the branch answers. Force-pushes, restores, new branches, forks
and undeletes then need no code of their own.

- A repeat is accepted, changes nothing, and says as which commit it landed. That holds after a revert too, as it does for `git merge`.
- A source that builds on a landed commit is refused, with the command that rebases it. To take that commit for the merge base
  would also work, but after a revert it would land a fix without the change that it fixes, and say nothing.
  A source that has merged its own landing passes, since its merge base is later.
- A fork of the default branch alone shares no table. It carries up to 256 rows in its entry. If there are more it carries one, which
  says that they are missing. For a source that left the branch before the fork it then reads its parent's, and refuses if that is gone.
  At first it always refused, which any parent with 257 rows would have met.
- Landings from before format 9 are looked up in their events, back to the merge base, for as long as those are retained.
  The branch's line keeps what was read. That ledger was deleted at first, and each landing read all the events since its base, twice.
  With a base 12,000 commits back, the median of 20 dry runs was 20.5 ms without it and 1.5 ms with it, in one run on a busy machine.
- The rows of a squash's earlier commits are bound to the branch, by a hash of its name in the key. Without that,
  [a writer could forge one](../bugs/fixed/landing-record-forged.md).

## The cost

A row takes about 45 bytes of a table, and no memory once a checkpoint has stored it. A push reads none. A landing makes one seek in
each table for each of its commits, and none if the source has the branch's tip. At 50 one-commit squashes a second the tables grow
by about 70 GB a year, which the checkpoints' merges rewrite a logarithmic number of times. Those figures are worked out, and not measured.
If that matters, rows can be dropped once their successors lie further back than a landing may reach.

An export or a mirror carries no rows, as it carries no checks.

## What it deleted

`land/past.go`, `land/expired.go`, `merge/repeat.go` and `merge/again.go`, and the trial merge before each rebase.
