# Merging as Git does, or not at all

Topic: around Git.

2027-01-05. This stands.

## The problem

The server merges so that agents need not race. A merge that Git would not have made is a wrong answer, and one that is refused costs only
a rebase. So the rule is one-sided: **a clean result must be the tree that `git merge-tree --write-tree` gives.** The server has no `git`.

## Lines

Whether two changes touch, and where an insertion among repeated lines goes, depend on the diff. We weighed three ways, and built the last.

1. **A library's diff.** The one that makes our [patches](diffs.md) anchors on unique lines, and picks other hunks than Git's.
2. **Any diff, with a margin** that no other diff could cross. Git's histogram diff is not minimal: it counts a line's copies in the old text alone, and
   may match a block with its copy far away. We found no margin that covers that and still merges ordinary code.
3. **The same choices as Git:** the longest run with the rarest line, then each change slid to its lowest place.

That agreed with Git 2.39 on 30,000 random merges of files with 2 to 1,000 distinct lines. **We took that to be the end, and it was not.** Against Git 2.55, 2 of 30,000
were clean for us and conflicts for Git. Newer versions compare a change again after sliding it, so the two versions disagree with each other. Such a change is now a conflict,
and so is a stretch whose shared lines all occur over 64 times, for which Git has a second algorithm. Then 60,000 agreed, and 0.4% of Git's clean merges were refused.

## Renames

Git follows renames, and we do not. Mostly that only refuses more. Three cases would be clean by path, and need not be for Git:

| | Git, if it sees a rename | here |
|---|---|---|
| both sides deleted a file | a conflict: it was renamed two ways, or renamed and deleted | a conflict, if either side added any file |
| one side removed a folder, and the other added to it | a conflict: the new file may belong in the renamed folder | a conflict |
| a file on one side is a folder on the other, and both changed it | it moves the file aside | a conflict |

Of 60,000 random merges of trees, half against each version of Git, none differed. Git gave no answer at all for 13. Renames are common there, and 9% were refused.
Since then, [attributes choose the driver, and some renames are followed](attributes.md).

## What is refused in real histories

    go test ./internal/git/merge -run RealHistory -v -history PATH -cases 3000

| merges made again, with Git 2.55 as the judge | all | clean for Git | refused: several merge bases | refused: others | wrong |
|---|--:|--:|--:|--:|--:|
| Git, the latest | 3,000 | 2,684 | 134 | 48 | 0 |
| Flask | 1,725 | 1,597 | 2 | 4 | 0 |
| Requests | 1,612 | 1,560 | 3 | 0 | 0 |
| Django and curl | 615 | 599 | 0 | 0 | 0 |

That is **3.0% of Git's clean merges,** and 6.8% in Git's own history, whose topics cross. Merging the bases first, as Git does, would win back most of it. Agents'
short branches have one base, so it was not built.
