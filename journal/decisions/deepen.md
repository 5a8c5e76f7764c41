# `--deepen` counts as Git does, and spares what the client is known to hold

Topic: refs and objects.

2027-01-05. This stands for protocol v2. What a client has not named is now [spared too](../bugs/fixed/deepen-shortens-branches.md).

## The problem

An independent check cloned a merge at depth 3, ran `git fetch --deepen=1`, and went from five commits to four. Kedge
counted from each of the client's shallow commits, as Git 2.39 does. When one of those is an ancestor of another, the new
boundary can fall on a commit whose parents the client already has, and Git then hides them.

## Options

- **Git 2.55's rule:** find the distance from the wanted commits to the nearest shallow one, add the depth, and cut at
  that distance. It mends the reported case. But a second branch that the client holds more of is cut at the same
  distance, so a history can still get shorter.
- **That rule, but no cut within what the client holds** (chosen for protocol v2). In protocol v2 the client's `have` lines say what that
  is, so a relative deepen never ends the negotiation early. That can cost a round trip.

## Protocol v0

It settles the boundary before any `have`, so the server cannot know what the client holds.

- **Guess, and refuse a bad guess** (the first choice, last in commit 8fbd709). Everything behind the wanted commits counted
  as held, and so did any commit whose history soon ended at another shallow commit. If the `have` lines later showed a cut,
  the fetch was refused. Both halves were wrong in ordinary use. A depth-1 clone whose branch had since merged an older side
  branch was sent the whole history, and an independent check had 9% of its random deepens refused where Git succeeds.
- **Git 2.55's rule, unchanged** (chosen). It needs no code of its own. It can shorten a branch that is deeper than the
  others, as it does on any Git server. Protocol v2, Git's default since 2.26, does not have that cost.

## Evidence

`TestDeepenInProtocolV0AgainstStockGit` gives two clients the same random fetches, six of them deepens, from a tangled history
of four moving branches. One uses Kedge and one Git 2.55's server; refs, shallow files and objects must stay equal. It
runs 8 histories, and is skipped with an older Git. In one run of 300, none differed. With the guess, 284 did, and 46 of
those ended in a refusal.

In protocol v2, 24 random histories were each deepened four times. In 22 the clients stayed equal throughout. In two, Kedge
left out one cut that Git made.

## The differences from stock Git, traced

2027-01-09. An independent check had got other commits than Git 2.39's server gave in 4 of 90 deepenings. `TestDeepenAgainstStockGit` now compares eight deepenings in each of
its histories, whose four branches have different depths. With Git 2.39 it asks for the `--depth` that the newer rule gives. In 60 histories, with Git 2.39 and with 2.56,
Kedge never gave fewer commits. It gave more only where it spares what the client holds, or in v0 may hold. So the rest of the difference is that between the two Gits' rules.
