# `--deepen` counts as Git does, and never cuts what the client holds

2027-01-04. This stands.

## The problem

An independent check cloned a merge at depth 3, ran `git fetch --deepen=1`, and went from five commits to four. Kedge
counted from each of the client's shallow commits, as Git 2.39 does. When one of those is an ancestor of another, the new
boundary can fall on a commit whose parents the client already has, and Git then hides them.

## Options

- **Git 2.55's rule:** find the distance from the wanted commits to the nearest shallow one, add the depth, and cut at
  that distance. It mends the reported case. But a second branch that the client holds more of is cut at the same
  distance, so a history can still get shorter.
- **That rule, but no cut within what the client holds** (chosen). In protocol v2 the client's `have` lines say what that
  is, so a relative deepen never ends the negotiation early. That can cost a round trip.

Protocol v0 settles the boundary before any `have`. There, all that the wants reach without crossing a shallow commit
counts as held. So the fetched refs never get shorter. A newly merged old branch comes whole. A ref that is not fetched could still be cut: an independent
check took one from 42 commits to 4. Refusing whenever the `have` lines later show such a cut also refused an ordinary
clone with tags. So the server first guesses: a commit counts as held if its history ends within 1,024 commits, at a
shallow commit that the wants do not explain. Only a cut that the guess misses, as of a branch that was fetched whole, is
refused, with the advice to use protocol v2.

## Evidence

With Git 2.55 as the other server, 24 random histories were each cloned shallow and deepened four times, half with the
branch moving in between. In 22 the shallow files and objects stayed the same throughout. In two, both with a moving
branch, Kedge left out one cut that Git made. The lasting tests are in `internal/git/upload/deepen_test.go`.
