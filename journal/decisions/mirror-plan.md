# A mirror's pass is a plan that is judged whole

Topic: around Git.

An independent check showed 23 faults of [the first mirror](mirror.md). Most had one of four causes: absence was taken for a deletion, a name for a repository, success was reported from memory, and Git's push was written again.

A pass now lists both sides, fetches, judges all its changes, and only then writes. It takes access away, copies LFS objects, refs, the default branch and deletions, purges the bans, and gives access last.

## What is remembered, and where

| question | options | chosen, and why |
|---|---|---|
| Is a pass held back? | A flag in the log until `--force`; or no state | No state. A held plan changes nothing, so the next judgement is the same. A flag would outlast an outage of the source that has ended, and needs format 7. |
| Which LFS objects are owed? | A file in the cache; a list in the log; or look again | Look again, once in each process. The file was lost with the folder. The list has no bound, and misses refs that came another way. |
| Which repository is the source? | Its URL; a shared commit; its id in the log | The id, and a shared commit as well. A clean successor can share its first commit, and two clusters can give the same id. |
| The same, for a release that tells no id | Nothing; or a position at which it existed | The position. If the oldest retained event is a birth, and is later, the name has been used again. That was tried against formats 1, 2, 4 and 6. A birth expires, so without an id a plan that drops commits also needs the source's log to explain it, and access is never widened. |
| Has this mirror ended? | Refuse any name that was ever deleted; or keep ended mirrors with the name | Keep them. The first cannot tell a cut-over that is done from a repository that never came, so `'*' --finish` would fail for good, or lie. |
| Are the credentials the same? | The user's name; or a digest of all of them | The digest, of 24 bits after 200,000 rounds, since readers see it. One name with two passwords can see different refs. Kedge's tokens count only by their view. |

A mirror's push option does not depend on that record, so a follower of the last release goes on beside this one's `--finish`. Each push instead names a position at which the target still had the id that was planned for.

Bans go through the purge route, and not into the settings. The target may have copied the secret before it was purged, and a ban alone would leave it there. A ban does not show that its purge ended, so `--finish` repeats the purge.

`--finish` ends a mirror whose source lacks LFS objects, with status 3. To refuse would make that cut-over impossible.

If a source is made public, its copy's retained history is published with it, as the source's is. A copy that retains more [stays private](../bugs/fixed/mirror-publishes-a-shed-history.md). To make it anew unasked would delete its webhooks.

## Wrong guesses

- A cache that was cut short mends itself, so we took damage for harmless. One flipped bit does not: Git sends a cached object unchecked, and the target refused that ref in every pass. The cache is now checked after such a refusal.
- `git ls-remote` fails where a first push would create the repository. A dry run tells the two apart.
- For a host that names no symbolic refs, we first pushed, listed again, and put back a branch that had moved along. An independent check showed that this [rewound a `main`](../bugs/fixed/faults-of-the-rebuilt-mirror.md) that had moved for its own reasons. No write is made on a guess now.
- A finished mirror whose repository was deleted counted as a success. After a trial move, the real one then exited with 0 and copied nothing.
- `--force` first counted everywhere, less some exceptions. Each check found another, so [one rule now says where it counts](../bugs/fixed/force-reaches-another-repository.md).
- To notice a mirror of itself, the first version looked at the source after setting `checking`. That setting cannot be removed again, so it now makes a change that changes nothing.

## What it costs

Three runs of each build in turn, on four cores of a busy machine that also ran both clusters, with Git 2.39. The repository had 25,000 refs and took 48 commits a second for 12 s, with `--follow 100ms`. The first two passes are left out. On eight cores of its own, the first mirror had copied 140 small repositories a second.

| | 392d35b | now |
|---|---|---|
| median lag from a plain URL, s | 0.5, 0.7, 0.7 | 0.5, 0.7, 0.7 |
| median lag of `--push` to a Kedge's URL, s | 0.4, 0.5, 0.5 | **4.6, 5.1, 4.9** |
| median lag of `--push` to a folder, s | 0.8, 0.9, 0.9 | **4.2, 3.6, 4.5**; at worst 7.7 |
| the first pass over 200 small repositories, s | 9.2, 8.4, 8.9 | 9.3, 8.3, 8.0 |
| their `--finish`, s | 4.4, 3.9, 5.5 | **9.0, 9.6, 8.8** |

The lag of `--push` rests on very few passes, and had not settled: expect more from a longer load. By Git's source, `git push` compares each refspec and each lease with each listed ref. We kept that cost, since the mirror's own transport
failed on every setting that nobody had thought of. A pattern and remote-tracking refs would avoid it for SSH and folders, but not for HTTP, and were not built. 250 pushes a second were not measured again.
