# An independent check of the operator's procedures

2027-01-05. Each was followed as written, with a store and three servers as separate processes. For most, `git` pushed and cloned about twice a second, and every
acknowledged push was looked for afterwards. Repositories were small, the store was the stand-in, and there was no TLS.

| followed | what happened |
|---|---|
| The README's commands, in a fresh clone with an empty home | Worked. |
| Rolling restart with a drain, behind HAProxy and nginx with the guide's text | Nothing lost. [nginx failed requests](../bugs/fixed/nginx-fails-rolling-restart.md), and [HAProxy let `/metrics` through](../bugs/fixed/escaped-path-passes-proxy.md). |
| The secret: three steps, leaked, lost, and a skipped step | No request failed, webhooks went on or were made again, and the skipped step was refused. |
| Token keys: add, a bad file, remove. Revoking by token, by id and with `--bucket` | As written. `kedge token revoke --server` needs `--token`, even to revoke that same token, and says so. |
| A committed secret, with a fork, a slow stranger, and a dead webhook | [`gc` succeeded with the secret still served](../bugs/fixed/gc-succeeds-with-secret-kept.md) in the last two. |
| Back up, `import --replace`, go back to a position, `repo restore`, undelete over a newcomer | As written. |
| A lost pack: repair from a cache and from a copy, and both rescues. A lost LFS object | As written. Pushes resumed within about a second. |
| A lost bucket, replaced at the same address | Running servers acknowledged nothing more. The guide lacked the step for a backup with no refs. |
| An older bucket put back under running servers | All three rebuilt and agreed, no later push was lost, and a revocation stayed in force. |
| Shortening the retention | As written: the longer one held until the flag was given. |
| A folder as the bucket: restarts, all killed, repair, the folder replaced | [The last lost acknowledged pushes](../bugs/fixed/moved-folder-loses-pushes.md). |
| The way across from formats 2 and 3, with forks, empty repositories, LFS and protections | Refs, default branches and settings matched. The old bucket was refused, and gained no key. |

Two helpers of tests now take the new status 3 of `gc` for what it is, a collection that ran to its end: `awaitExpiry` in `admin`, and `Collect` in `lab/torture/rig`.

## Again on `37349c4`, on versitygw

2027-01-05. Three servers ran as separate processes, behind HAProxy with the guide's text. `git`, `git lfs` and the API each wrote to their own branches, 4 to 8 times a second in all,
and clones ran `git fsck`. Each acknowledged commit and LFS object was looked for afterwards: about 20,000 commits in all. None was missing, but for those that a restore or a lost bucket is meant to undo.
Repositories had up to 60 MiB.

| followed | what happened |
|---|---|
| The README's commands, in a fresh clone. `kedge bucket check` | Worked. |
| A wrong secret, region, key or bucket at the start | Each stopped the server at once, [but for a name that S3 does not allow](../bugs/fixed/start-hides-its-cause.md). |
| The way across from `8fbd709`, with the guide's loop: 14 repositories, with a fork, empty ones, odd refs, LFS and protections | Refs, default branches and settings matched, and the old bucket was untouched. One with an admitted object was refused and named. The guide now says what to do. |
| A rolling upgrade from `9998b44`, with `gc` and forks through each server at each step | No request failed. A revocation, a narrowed token and a deleted repository came across. |
| Back up, `import --replace`, go back to a position, `repo restore`, undelete over a newcomer | Worked, but [a restore sent all of the history](../bugs/fixed/restore-sends-all-history.md). The guide's `repo show` lacked `--bucket`, and it forgot the webhooks after an undelete. |
| A committed secret, with a real window of ten minutes: a large file, forks of forks, a deleted fork, an undelete, a dead webhook, a busy repository | No server gave it by id, and no file of the bucket or a cache had its id. Inside the window `gc` exits with 0, which the guide now says. |
| A lost pack: repair from a cache, a folder and a second bucket, and both rescues. Lost and damaged LFS objects | As written. The guide still denied that `verify` finds a lost LFS object, and said nothing of a lost index. |
| A lost bucket, replaced at the same address. An older bucket put back | As written. A revocation stayed in force after the latter. |
| The secret: three steps, a skipped step, leaked and lost | No request failed in the three steps. Webhooks went on with no gap, or were made again. |
| Revoking by token, by id and with `--bucket`. Shortening the retention. Limits. Rotating the access log. Import from a URL, and with `--follow` | As written. |
| A drain during a slow download and a `gc` | The download ended whole. [The `gc` of that new repository failed](../bugs/fixed/new-repository-held-back.md). |
| A folder as the bucket, with public keys, behind nginx: a rolling restart, a restore, all killed and wiped | As written. No request failed in the restart. |

These promises were also checked by hand, and held: the floor of `--retain`, a wrong zone, outages of 4 s and of over 17 s, `/readyz`, an idle cache, no hint without access,
the commands with every server down, and TLS. The last ran with no load. Every test that [the promises](../../lab/promises.md) name exists; whether each checks its row was not reviewed.

[A later check](checked-guide-rest.md) took up the rest: systemd, containers, a bucket's policy, a full store, a cut of power, and changing the token keys.
