# An independent check of the operator's procedures

2027-01-05. Each was followed as written, with a store and three servers as separate processes. For most, `git` pushed and cloned about twice a second, and every
acknowledged push was looked for afterwards. Repositories were small, the store was the stand-in, and there was no TLS.

| followed | what happened |
|---|---|
| The README's commands, in a fresh clone with an empty home | Worked. |
| Rolling restart with a drain, behind HAProxy and nginx with the guide's text | Nothing lost. [nginx failed requests](bug-nginx-fails-rolling-restart.md), and [HAProxy let `/metrics` through](bug-escaped-path-passes-proxy.md). |
| The secret: three steps, leaked, lost, and a skipped step | No request failed, webhooks went on or were made again, and the skipped step was refused. |
| Token keys: add, a bad file, remove. Revoking by token, by id and with `--bucket` | As written. `kedge token revoke --server` needs `--token`, even to revoke that same token, and says so. |
| A committed secret, with a fork, a slow stranger, and a dead webhook | [`gc` succeeded with the secret still served](bug-gc-succeeds-with-secret-kept.md) in the last two. |
| Back up, `import --replace`, go back to a position, `repo restore`, undelete over a newcomer | As written. |
| A lost pack: repair from a cache and from a copy, and both rescues. A lost LFS object | As written. Pushes resumed within about a second. |
| A lost bucket, replaced at the same address | Running servers acknowledged nothing more. The guide lacked the step for a backup with no refs. |
| An older bucket put back under running servers | All three rebuilt and agreed, no later push was lost, and a revocation stayed in force. |
| Shortening the retention | As written: the longer one held until the flag was given. |
| A folder as the bucket: restarts, all killed, repair, the folder replaced | [The last lost acknowledged pushes](bug-moved-folder-loses-pushes.md). |
| The way across from formats 2 and 3, with forks, empty repositories, LFS and protections | Refs, default branches and settings matched. The old bucket was refused, and gained no key. |

Two helpers of tests now take the new status 3 of `gc` for what it is, a collection that ran to its end: `awaitExpiry` in `admin`, and `Collect` in `lab/torture/rig`.
