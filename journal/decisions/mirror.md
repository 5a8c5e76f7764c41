# A mirror whose ownership is in the log

`import --follow` took no forced update or deletion, copied no LFS object from a URL, and downloaded everything again for its last pass. So nobody could leave a host that was in use. `kedge mirror` replaces it, and reuses import's slices.

## Who may overwrite what

A mirror must tell a value that it wrote from one that somebody pushed.

| option | verdict |
|---|---|
| A file of the values that it has written | A lost disk would mean asking for consent again, and 2 million refs would be rewritten in each pass. Not built. |
| A protection whose only writer is the mirror's subject | Patterns cannot say "all but", and tokens that are narrowed from the mirror's have its subject. Not built. |
| **A setting, enforced by the log** | Nobody else can write those refs, so all their values are the mirror's. Its pushes have an option and an administrator's token. |

Taking over an existing repository has a race: a push can come between the check and the setting. So the setting is first `checking`, the mirror looks again, and only then is it `active`.
`finished` stays in the settings, so that the log refuses a mirror that was left running, or that a service manager starts again.

Another host refuses nothing. There, Kedge's retained log is the file that we did not want to keep: a value is ours if the log shows that the ref once had it. Every update also names the old value.

## Stock Git, and where not

Git lists and fetches, and Git LFS transfers, so credentials and transports are the user's. The cache is fetched into by object id, and has none of the source's refs.
It is listed with protocol v0, since a Kedge with `active_by_default` shortens a v2 list, which would look like deletions.

`git push` was not used, [until that was found to fail where Git works](mirror-plan.md). By its source, it compares each refspec with each listed ref, and over HTTP does that twice. We did not time that. The price is that Git's `http.*` settings do not apply to `--push`.

## Figures

Single runs on one machine of 32 cores, with a load of 20 to 27 from other work. The store took 30 ms to write and 10 to read.

| | measured | target |
|---|---|---|
| 1,000 repositories of three commits, from 8fbd709 | 7.2 s, or 140 a second, on 8 cores | 100 |
| the same again with `--finish` | 3.3 s | |
| a cut-over from Gitea 1.25 with nothing left to copy | 0.2 s | 10 |
| worst-case lag at 250 small pushes a second and 25,000 refs, to another Kedge | 2.1 to 2.6 s, and 3.5 in a burst | **2** |
| the same to a folder, with Git 2.39 | 3.5 to 5.2 s | **2** |

The lag is two passes, since a change can just miss one. A pass to the folder took 1.8 s: the fetch 0.8, three walks 0.35, and the target 0.7. Each walk first reads 10,000 known tips.
[The lag was later halved](mirror-lag.md).

The first version made three pushes in a pass, each of which cost the target half a second. With one push in a hundred carrying megabytes, its lag was 9 to 25 s. We did not repeat that load.

Gitea was tried in both directions, with a forced update, a deletion, a new default branch and 151 LFS objects. From 8fbd709 came protections, a fork, an empty repository and LFS objects. Format 1 and a real SSH server were not tried.
