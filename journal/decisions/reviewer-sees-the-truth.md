# A change cannot choose how it is shown

Topic: around Git.

2027-01-09. This stands.

## The problem

A diff heeded the `.gitattributes` of the commit that it showed. So a branch that added `*.go -diff` had its Go files called binary, with no
lines and no counts, in the console and in the API. The page that compares said "This merges without a conflict" of a change that a
failed check kept from landing. And Download gave the 130 bytes of an LFS pointer.

## Whose attributes

| option | what is wrong with it |
|---|---|
| Those of the diff's first side | This was the first guess. A branch adds the rule in one commit, and the next commit's page is hidden. |
| None | Nothing can be hidden, but a lock file's `-diff` is documented, and useful. |
| The default branch's, as in `git show` from a checkout of it | The commit that brings a rule there hides itself. A fork's default branch is often the change under review. |
| **The default branch's, but in a fork none; and a file is hidden only if the first side's rules agree** | Chosen. |

A renamed file is hidden only if both its names are. The search for renames heeds no attributes, so a branch's rules cannot make a diff
fail either, by being too large. A search [follows the same rule](../bugs/fixed/branch-hides-from-a-search.md). As in Git, a
file with a zero byte near its start is binary, and is listed as such.

## Whether it may land

A comparison asks the code that a landing asks: the log for the required checks, and the stack for
[what has landed](record-what-landed.md). It judges the change first, since its reader often cannot write, and then the reader. For a fork's change it also makes the
landing in memory, since the target may lack its LFS objects. At first it did not, and said "may land" of a change that got 422.

## What it deleted

The diff's use of the shown commit's attributes, and the attributes in its search for renames.
