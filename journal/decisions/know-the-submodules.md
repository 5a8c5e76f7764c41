# Know the submodules

Topic: around Git.

2027-01-09. This decision stands.

## The problem

In a clone of `app.git/only/agent/42`, Git looks for the submodule `../lib` at `app.git/only/agent/lib`, which is also a view of the parent. The server refused that if the default branch had the submodule, or one of the 64 branches that were used last, and then only if a readable sibling had the name. In other cases `lib/` was filled with the parent's files.

## The options

| option | result |
|---|---|
| Put the view before the repository's name in the URL. | It ends the ambiguity, and breaks every URL in use. |
| An index in each server's memory. | It needs no format, but a cold server would read two million trees for a new agent's first clone. |
| A row in the ref tables for each name and branch. | It is exact, but a monorepo's every branch has every submodule, so the tables would grow manyfold. |
| A bounded record in the log's state. | Chosen. |

## The choice

The default branch is still read when a view is listed, which is exact whatever has changed it. For the others, each push's entry has the names at its branches' new tips. API commits, landings and imports are pushes. A restore brings a whole record, and forks and undeletes copy theirs. A name expires with the last of its branches.

- **An ordinary repository pays nothing.** The check of a pack already reads each `.gitmodules` that comes in. Until one has a relative URL, no push looks at its tips, and no listing reads the default branch's tree, as each through a view did before. After that a push reads its tip's root tree, which is as a rule in its own pack.
- **The bounds** are 128 names of a branch, 512 of a repository, and 8 branches of a name. When there are too many names, the writer who has brought most loses one. A name that had more than 8 branches stays until the next scan.
- **Upkeep scans all branches** of an older repository at its first round at level 9, and with a collection if a push could not read its tips, or a name has outlasted its known branches. Until then a repository of up to 1,024 refs is scanned by the request, and a larger one is checked against its default branch and what is recorded.
- **No agent can block another.** Another branch's name never refuses a push or an LFS upload, a view that has refs, or a token that has that view or a prefix which covers it. [Only the token's own branches](../bugs/open/submodule-gets-its-parent.md) refuse a view that has refs.

## A wrong guess

The names were first to come from the new `.gitmodules` files of a pack alone. But the check sees only what differs from a delta's base, and a branch that is made at a stored commit has no pack. So the pack gives one bit, and the tips give the names.

## What it deleted

The search of 64 branches, and the read of a sibling's index.
