# An independent check of the rest of the operator's guide

2027-01-05, on `dcdfa21`. These are the procedures that [the first check](checked-operations.md) left. Three servers ran as separate processes on one machine, but for the unit, which had one.
`git` pushed about six times a second, and clones ran `git fsck`. Every acknowledged push was looked for afterwards on each server, and **none was missing.** Repositories had up to 115 MiB.

| followed | what happened |
|---|---|
| The README's commands, in a fresh clone with an empty home | Worked. Go's caches were warm. |
| Changing token keys, from Ed25519 to P-256, in a file | As written, and none of 1,727 pushes failed. After the 5 minutes every server took the new key, with no signal. Once the old one was removed, SIGHUP ended its tokens and those narrowed from them. A bad file changed nothing. |
| The policy, on Ceph 16.2.15, for a user who does not own the bucket | **Ceph refused every deletion of several keys,** so `gc` and `bucket check` failed. It wants `s3:DeleteObject` on the bucket's name too. The guide now says so, and that a bucket's own policy needs a `Principal`. |
| The same, with that added | Nothing was refused: pushes, uploads in parts, LFS, a fork, a webhook, limits, a revocation, import, restore, undelete, `gc` and the sweep. A user who may only read ran `export`, `verify`, `log`, `repo list` and `repo show`. By a log of the requests and by the code, no other action is used. The policy covers every key, but the guide's table lacked three kinds. |
| A full store for a minute: Ceph over a quota, a folder on a full file system, and the stand-in holding writes | As written. Clones, `export` and `verify` worked, and pushes resumed within about a second of there being room. No refused push appeared, and one of unknown outcome did. [A starting server blamed its credentials](../bugs/fixed/quota-taken-for-wrong-credentials.md) for the quota. |
| Twenty cuts of power, with a folder as the bucket and `gc` running | Bucket and caches were on an ext4 image, which was shut down without flushing its journal as the servers were killed. Each cut lost the bytes of a file that was not synced. Each server started on its old cache, all 1,273 pushes were there, and `verify` passed. Ten cuts had `data=writeback`, and ten a window of 3 s. |
| The unit's command and settings file, with a folder as the bucket | `systemd-analyze verify` passes. It ran as an unknown user with no capabilities, a read-only root, its folders behind links, and a filter that kills for any call outside `@system-service`. The reload worked, and SIGTERM drained for 15 s and ended with 0. **A `gc --bucket` as root left files that the server could not read,** so it answered 503. The guide now has the cure, which worked. |
| The container file's build commands, on just the files that it copies | They give a static program that runs. |

The secret's rotation was followed twice before, and not again. Two small things were left. With `kedge.env` as it is, a server warns that the largest pushes may not fit its cache.
And the AWS library now and then writes a warning of its own to the log, which does not follow `--log-format`.

**Could not be followed:**

- systemd itself, which does not run on that machine. So its restarts and its other restrictions were not tried.
- `LimitNOFILE=65536`. The machine refused more than 20,000, and the server ran with that.
- Building or running the container, or Kubernetes. The machine has no engine for containers.
- The policy on AWS. Only another S3 client aborted an upload under it, since the sweep waits a day for that.
- A real loss of power, which can tear a block.
