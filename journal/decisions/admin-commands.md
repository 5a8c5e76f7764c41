# One path for the administrative commands

Topic: around Git.

Each command must work through a server, and with the bucket alone. Written twice, the bucket's version would have had
its own checks of settings, its own paging and its own retries. So there is only the client. Given the bucket, the
command starts a server inside itself, on loopback, with no cluster and a secret of its own. The log already has to be
right with a server that reaches no peer, so this adds no case to reason about. The second design was not built.

One thing could not be left to a flag. `kedge repo gc --bucket` with a default of one day would have destroyed history
on a cluster that retains a month. So each server writes its `--retain` to the bucket when it starts, and the command
reads it.

**Export** could have been a fetch by id. But a request holds at most a million ids, a listing of an old position rolls
back a bounded number of refs, and neither reaches a deleted repository. It is one route that streams a Git bundle. The
refs go straight into `packed-refs`, and the pack into `git index-pack`. The route sends nothing until all packs are
local and pinned, so a collection can only make it start again, or say that the position has expired.

**Import** keeps no state of its own. It moves a hidden ref up the default branch's first parents, sizing each slice by
`git rev-list --disk-usage`, then halves the other refs until each part fits a push. The listing tells a second run
where to go on. Each slice is reachable as soon as it lands, so collections in between take nothing. It writes the push
protocol itself, since `git push` would list and match all refs again for every batch. A single merge that brings in a
huge history [goes in parts](../bugs/fixed/import-large-merge.md).

Git's own history (branches and tags: 419,403 objects), against `kedge dev --servers 2`. One run each, on a 32-core
machine whose load average was 60 to 170, so the times are upper bounds:

| command | refs | time | |
|---|---|---|---|
| `kedge import git/git PATH` | 1,016 | 48 s | 260 MiB in 7 pushes; 36 s of CPU in the client and its `git` |
| `kedge verify git/git` | 1,016 | 22 s | |
| `kedge export git/git DIR --bucket URL` | 1,016 | 41 s | the same refs and object count; `git fsck --strict` passes, with Git's usual warnings |
| `kedge import`, adding refs to commits already there | 2,000,001 | 51 s | 100 pushes; 1,398 MiB resident at most |
| `kedge export --bucket URL` | 2,001,016 | 60 s | 554 MiB resident at most, mapped packs included |

The import holds both lists of refs in memory. Two million refs with distinct commits have not been tried, and will be
slower: each batch then hands Git every earlier tip.
