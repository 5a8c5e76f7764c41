# An independent check of landings, reviews, positions and safe defaults

2027-01-09. This stands. It was made on the real programs, by someone who wrote none of these rules.

## Found and fixed

- [A writer could have another's change called landed.](../bugs/fixed/landing-record-forged.md)
- [The record had gaps](../bugs/fixed/landing-record-had-gaps.md) at level 8 and at the raise, and a fork of one branch refused honest sources.
- [A position ahead of the log](../bugs/fixed/unseen-position-passes.md) satisfied the calls that must name one.
- [Compare overlooked a fork's LFS objects.](../bugs/fixed/compare-overlooks-a-forks-lfs.md)
- The abuse test's costly landings had become dry runs. Half are real again, of a change that the branch already has, so the stacker merges each one.

## What held

| tried | result |
|---|---|
| Eight agents sent each change three times at once, by random strategies, to a file that merges as a union. Three servers were killed, wiped, paused and collected at random. | Of 1,716 changes at level 9, and 1,868 across a raise from a bucket of the last release, each landed once. |
| Each of those at level 9 again, in both kinds of fork and after an undelete | All were known. |
| A repeat after a restore to an early state, collections and a restore from an export; after a restore of 200,000 refs | Known exactly while the branch had the result. |
| Three stacked sources that wait, whose middle one passes first | One landed, one changed nothing, and one was dropped with advice. |
| Six ways for a branch's attributes to hide a file, in diffs, blame and Compare, which was also seen in Chromium | All showed the change. |
| 40 commits at once to different files, on a new, an empty and an old branch | All landed in one round. |
| A whole call repeated with its own key, after it was overtaken | It met its first answer. |
| Deleting and publishing a repository with 24 writers | About a second or less. |
| Deleting a `no_force` branch by Git, the API and a bundle | Refused. |
| A writer's push, upload or import to a deleted name, in each spelling and form of URL | Refused until its erasure, seven windows later, or at once allowed after `free_name`. |
| Four restores at once, and another after a commit and after an undelete | One applied. |

## Left as it is

- `may_land` judges the change and not the token, since a reviewer often cannot write. The manual now says so.
- A search of a branch heeds that branch's attributes, so `-diff` hides a file from it. A zero byte makes a file binary in a diff, as in Git.
- Below level 9, repeats that race may each say "Landed", though only one changes the branch. Forks do not know what landed at that level.
