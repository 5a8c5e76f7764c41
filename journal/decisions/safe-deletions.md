# A deletion is hard to make by accident, and easy to undo

Topic: the log.

## The problem

Three defaults lost data, and the manual only warned of them.

- With `no_force` alone, a writer deleted a branch and made it again at an older commit.
- A repository was deleted by mistake. An agent that was still running pushed to it, which began a new one, and the undelete was refused.
- A deleted repository lasted for the retention window, a day. A mistake on Friday was final by Monday.

## The choice

- **`no_force` brings `no_delete`,** unless that is given as false. The log stores the exception, `MayDelete`, so settings from before the upgrade get the safe meaning without being rewritten.
  An entry of format 8 keeps its verdict. At that level the receiver refuses the deletion, and new settings store `no_delete` outright, which older servers heed too.
- **A push or an upload does not take a deleted repository's name,** in any spelling, while that can be undeleted. An administrator's does, and so does a call that creates a repository.
  `free_name` lifts the rule, and so does the end of a fork's lifetime. The receiver judges this, and that is exact: an entry does not apply after a deletion that it has not seen.
- **A deleted repository lasts seven windows.** Only the collector knows the number, so nothing stored changes, and the bucket's copy follows by itself.

## What was not chosen

None of these was built.

- **Rewriting each repository's settings at the upgrade.** It would touch every idle repository.
- **A flag for the time of a deleted repository.** A second window would need its own guard against a server that shortens it by mistake.
- **Telling the end of a lifetime by its actor,** which would work at level 8 too. A token can have that subject. Below level 9 such a name is kept like any other.

## Wrong guesses

- That the name itself was enough to guard. A push to `ACME/web` took the claim on `acme/web`, and blocked the undelete just as well.
- That a deletion could go on counting as a discard at the end of one window. With repositories that linger for six more, a collection would have waited for ticks, and blamed clones, for nothing.

## What it costs

A deleted repository's bytes count against its owner for a week. A platform that reuses names gives `free_name`, or creates each repository before its first push.

## What it deleted

The manual's two warnings.
