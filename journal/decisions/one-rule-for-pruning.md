# One rule for pruning

Topic: refs and objects.

2027-01-09. This decision stands.

## The problem

`git fetch --prune` through the active view drops its copies of the refs that the view leaves out, and `git push --mirror` then deletes the originals. Three guards each guessed what a client had once listed, and a tester got past each in turn: by one deletion, by a stranger's fetch, and by a ref that fell idle between the fetch and the push.

## The options

| option | result |
|---|---|
| A fourth guess. | A push says nothing of its client's fetches, so the next case would come. |
| Every deletion in a large repository takes an option. | It is the simplest, but each agent that removes its own branch would need it. |
| Only refs that are in use may go without the option. | Chosen. |

## The choice

In a repository that has ever had over 4,096 branches and tags, a push of several refs through a URL with no `/only/` may delete only refs that were written, or fetched by name, within the retention window. More takes `-o delete-refs`. A push is atomic, so one idle ref refuses all of a mirror push. A lone deletion passes, which also frees protocol v0, whose fetches name no ref.

- **The time of writing is the ref's own,** by the receiver's clock. The counter of ages dates only the entries that discard something. A wrong clock can only move this guard, on which no promise rests.
- **A repository whose past is unknown counts as large.** That is one from before format 8, and a fork or an undelete from before format 9.
- **A mirror passes it,** since its source's list is whole.

## A wrong guess

"Written within the window" was first the whole test. But on the day of an import every ref is new, and none is in the active view, so the rule let the very loss through. So a push may delete at most 256 refs that are not among the 16,384 most recently used.

## What is left, as the contract

A prune that drops one ref, or only a few that were all written within the window, is the same bytes as a deletion that is meant, and passes. The old values can be restored within the window.

## What it deleted

`mayHideIdleRefs` with its threshold of half the view, `checkSomeAreSpared` and its search for a spared ref, and the entry that a reader's first shortened listing logged and waited for. A token that may only read now causes no entry.
