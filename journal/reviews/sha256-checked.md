# What an independent check found in SHA-256 repositories

2027-01-10. This stands. It checks [the two hashes](../decisions/sha256.md), on the real programs, with Git 2.39 and 2.56.

## Found

- [A purge of an id with the other hash said "Purged".](../bugs/fixed/purge-of-the-other-hash-succeeds.md) Fixed.
- [A comparison across the hashes answered 503.](../bugs/fixed/compare-across-hashes-asks-to-retry.md) Fixed.
- [Two rough edges in mirrors.](../bugs/fixed/mirror-and-the-other-hash.md) Fixed.
- [Dulwich cannot push a new ref.](../bugs/fixed/hashes-meet-roughly.md)

## What held

| tried | result |
|---|---|
| Nine kinds of clone, in protocols v0 and v2, with both Gits, of a repository and its fork. `kedge clone` with either default hash. | Each passed `git fsck`. |
| Views, the three strategies of landing, checks, the API, 139 pages of the console, LFS, submodules, purges and undeletes. | All worked. |
| 275 MiB of history, collected and sealed. | It verified, and four kinds of clone were whole. |
| Import, export, restore, mirrors both ways, a move, and a promoted copy of the bucket. | All worked. Import, restore and mirrors refused the other hash. |
| Twelve races of two first pushes. | One won each, and the other was told both hashes. |
| Pushes and a landing that were held in the store while the name came back with the other hash. | Each was refused. |
| A clone from a warm server just after the name came back. | It can be refused once, as the guarantees say. |
| Level 8, beside a server of f9f247db. | SHA-256 was refused, and that build verified the repositories that this one wrote. |
| libgit2, Dulwich, go-git, JGit and isomorphic-git, to a new name and to an empty repository. | Each made a SHA-1 repository. |
| The drill `derived-files` with SHA-256: 8,034 operations and 24 faults, judged for safety only. | No violation. |

This project's own history, pushed in four steps and collected, takes 24,928,940 bytes in f9f247db and 24,939,259 now.
The refs, history, snapshot pack and path filters have the same sizes. The rest is in the pack, which now holds the graph.

Nothing was timed. When Git itself stops a push of the other hash, its message names neither.
