# The testers' last leads

2027-01-06. This stands. Independent testers left these doubts. Each was tried on real processes, with a control.

**`--shallow-exclude` gives fewer commits than stock Git: no bug.** Git 2.39 and 2.55 made about 900 random clones and fetches, in both protocols, from Kedge and from `git http-backend` of both versions.
In all 269 with that option, the history of what the client asked for was exactly what a model gave, and lacked nothing that stock Git's had. In 12, other refs had fewer commits.
Those that we traced, in an earlier run, were behind a merge at which the fetch was cut. Stock Git deepens a ref there by accident, and Kedge [leaves it as it is](../bugs/fixed/shallow-commit-never-sent.md).
Git does not ask for a ref that is up to date if another has moved, so that can be a branch which the command names. Fetching again deepens it.

**Protocol v0 follows fewer tags than over `file://`: no bug.** In those runs, 443 of them in v0, no tag of a commit that the client had was missing that `git http-backend` gave.

**Shallow fetches by Dulwich 0.21 fail: not Kedge's bug.** A fetch with no depth into a shallow clone ends with "unknown command b'ACK …'". It does the same with both versions of `git http-backend`.
A shallow clone, and a fetch with a depth, work with all three, and give as many commits.

**A sweep that races a fork of a fork whose hold is only a copy: [real](../bugs/fixed/sweep-misses-a-fork-of-a-fork.md).** We stopped a sweeping server after it had listed the copies, and meanwhile forked and purged the fork that it knew of.
That lost the new fork with dcdfa21, and with this build if there was a second sweep. Such forks were made by [a fix that has since been undone](../bugs/fixed/parents-loss-stops-forks.md).

**An ancestor's damaged index, and a fork's index that is put back: [real](../bugs/fixed/damage-hides-a-release.md),** and ended by the same undo. The control, with no damage, lost nothing.

**A subject with `<`: [real](../bugs/fixed/subject-is-no-name.md),** and fixed. It stopped landings too.
