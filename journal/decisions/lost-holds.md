# A fork that has lost its hold copies what it borrows

Topic: around Git (replaced).

2027-01-05. [Pins](pins.md) have replaced holds, and keep the copying. It added to [how forks hold their parent's files](forks.md).

## The problem

A parent releases a fork's hold once the fork's log has no more use for the files. An independent check purged a fork, let
its parent release the hold, and put the fork's files and index back by hand. `kedge verify` called it sound, and it took
pushes. The parent's next merge and sweep then deleted the packs under it. Any older index of a fork can do this, since a
fork that checkpoints or repacks gives up part of its hold.

## Who notices

| option | cost | verdict |
|---|---|---|
| Each push reads the parent's holds | One more request for every push to a fork | No. |
| The parent's sweep asks every fork that it ever had | It grows with the deleted forks, for as long as the first pack lasts | No. |
| **A server looks once for each replica that it builds** | A small fork's push to a cold server makes 14 requests in place of 8, if the parent is cold too. Later pushes make no more than its parent's. | Chosen. |

An index that is put back makes replicas rebuild, and so look again. The look is in the one function through which every
push is proposed. Collection, `kedge verify` and the making of a fork of the fork each look afresh.

## What it then does

We first meant to take the hold again. But a new hold is only safe on files that the parent still uses, since a sweep may be
on its way to the others. So copying was needed in any case. And a server that died between the hold and the second look would
leave a hold that passed for safe. So the fork always copies: each pack by an ordinary repack, its ref tables by a checkpoint,
and LFS objects to its own prefix. The log does not name LFS objects, so a new hold on the ancestor's prefix, taken last, records
that they were copied. A push waits up to 12 s for all this, and is otherwise told to try again.

A hold also counts if only its copy outside the log is left. Otherwise putting a *parent's* index back would have all its later
forks copy everything. So the sweep now asks the fork again after it has deleted such a copy, in case the fork saw it first.

## What remains

- A server that saw nothing of the abandoned log reads an index that continues its own. So it now
  [looks again](../bugs/fixed/restored-fork-swept.md) after each push is in the log, and before it answers. That is the first option after all: no other is free of clocks.
- A deletion, or the release of part of a hold, that is on its way when the index is put back cannot be called back.
- LFS objects that were swept before the copy are gone, and nothing names them.
- A server that cannot read a fork's ancestor takes no push to the fork. [An attempt to allow it](../bugs/fixed/parents-loss-stops-forks.md) was undone.
