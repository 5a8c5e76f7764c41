# Restoring goes forward

Topic: the log.

2027-01-05. This stands.

## The problem

The guide said to restore a repository by putting an older index back. But the index also holds forks' claims on files,
the positions that order LFS objects, and, in one special log, revocations. Each of those needed a patch, and independent
checks still found more: a restored fork lost later pushes to its parent's sweep, a fork read its restored parent's new
private LFS objects, a revoked token worked again, and a read just after the restore was served the abandoned log.
Nothing can be made safe against a store that forgets a confirmed write. So a restore has to be a write.

It must be one change, land while 250 pushes a second go on, obey protections, and say which refs it changed, for 2 million refs.

## The options

| | why not |
|---|---|
| A forced push of the differences | An entry holds 250,000 refs, and names old values. Under load some ref has always moved. |
| Install the backup's tables in place of the present ones, as a fork does | It applies in constant time. But nothing would know the old values, which the feed, earlier positions and the collector all need, and no protection could be judged. |
| The same, with the differences worked out by the proposer and stored | They are out of date by the time that the entry lands. |
| Delete, and undelete from the backup | A new incarnation ends every stream and webhook, and has no old values either. |
| Import under a spare name, and restore from there | It could resume. But it needs a token for a second name, and stores everything twice for the window. |
| **The entry names a table, and every server compares it with its own refs** | Chosen. |

Only the last was built. So forks and undeletes share one entry, and restores have another: those begin a repository,
and this changes one.

## The choice

`PUT bundle` takes a Git bundle. Its pack is checked as a push's is, and whatever is already stored is left out. The
server uploads the pack and two ref tables, each under an intent, and logs a `Restore`. `Apply` merges the first table
with the present refs, and treats the differences as a push's updates. So history, the feed, `verify` and collection
needed no change, and a ref that the restore leaves alone keeps its age.

Whether an update is forced needs objects, which `Apply` never reads. The second table has the values from which the
backup's are known to descend. Any other value counts as forced, so a race can only make a protection stricter.

This is the one entry for which `Apply` reads a file. It does so only after the entry has proved not to be stale, since
a stale one's tables may be swept. Those that it has read stay until a checkpoint passes them, even if the entry was refused.

## Figures

Three servers of `kedge dev` on one busy machine, with Git's own history (82,000 commits) and 2 million branches. One
client made commits through the API throughout.

| restore | the command | slowest commit meanwhile | peak resident memory of a server that did not receive it |
|---|---|---|---|
| onto a repository of two refs, so that every ref changes: 434 MiB sent | 27 s | 3.1 s | 840 MB |
| again, so that one ref changes: 142 MiB sent, nearly all of it names | 16 s | 0.8 s | no higher |
| one commit of 2 GiB | 22 s | not measured | 63 MB |

No commit failed. Much of the command's time is in the client, which lists both sides' refs and runs `git pack-objects`.

## What remains

- The changes are in memory, about 400 bytes each, and are one event. A reader of the feed or of an earlier position that
  needs that event decodes all of it.
- The upload is one request, and cannot resume.
- A restore whose outcome is unknown may still land, until the generation closes. That of a command undoes [no later push](../bugs/fixed/late-restore.md).
