# Why the fault check missed a dozen faults, and the drills that find them

Topic: checking.

2027-01-04. This decision stands.

## The problem

Build 8561528 had passed [the fault check](fault-check.md) with 3.2 million operations. Reviews that read its code then
found that it could delete a later repository of the same name, write an abandoned log back after a restore, acknowledge
a damaged LFS upload and more. An independent check read the checker to see why. Longer runs would not have helped. There
were five reasons.

1. **The model allowed it.** A push of unknown outcome could apply at any later time, as the documents then said. So one
   that landed after its ref had gone away and come back was legal.
2. **Clients stopped where the danger began.** The script that deletes repositories and uses their names again ended at the
   first unknown outcome, because it could no longer say what to expect. A late deletion needs a client that goes on.
3. **Faults and features never met.** Clocks were skewed by 26 hours, but no repository had an expiry. Bits were flipped
   in every file that a walk of the cache found, but spools are unlinked as soon as they are made. Nothing ever wrote to
   the bucket behind the servers' backs. The list of what the check left out named expiry, but nobody read it as a list of risks.
4. **Clients were well behaved.** Every API commit gave `old`, and every client had the same administrator's token. Each
   repository began with `main`. Nobody deepened a clone, or asked a fork for what it should not have. A fetch of an old
   commit was allowed to succeed or fail, so a collected one could be served.
5. **The rules excused it.** Any outage excused any failure, however brief it was, and `prompt-refusal` skipped a request
   that was already under way. That gap was known, and was written down in place of being closed.

The rules had been drawn from the documents, so where those promised too little, or described a fault as a feature, the
check agreed with them. That a fork saw its parent's later LFS objects was documented.

## What was chosen

- **A stricter model, for every run.** Each ref also holds how many unknown outcomes had been given when its latest changer
  began. An unknown push applies only while that is not above its own number. It needs no new search.
- **A restore splits the history.** Each branch of the log is checked by the old rules as if it were the only one. A step
  for "restore" inside the model was considered, but would have served only `linearizable`; the rules about ghosts, order
  and missing objects would each have needed their own.
- **Drills** stage a fault between a client's requests. They are not cards in the deck, which would have changed every seed's
  schedule. A drill fails if its fault never struck. The stand-in holds a server's announcement until the drill lets it go,
  so the entry lands exactly when it can do harm.

The check's author read parts of the server to aim the drills, such as when a request is spooled. No rule depends on that.

## Can they fail?

    kedge-lab torture drill NAME --kedge OLD --git-only --servers 4 --teams 2 --retain 3s --duration 20s

`OLD` is a build of 8561528. `--git-only` is needed because the mixed load now sends `force`, which that build refuses. All
nine ran at once, on 32 shared cores at a load of about 100. The time is from the first request to the first wrong answer.

| fault | drill | rule | after |
|---|---|---|---|
| A late deletion destroys the next repository; a late push applies after its ref came back | `late-entries` | `linearizable`, `whole` | 10 s |
| A late creation brings a deleted name back | `late-entries` | `incarnation` | 10 s |
| Warm copies serve an abandoned log | `restored-index`, `restored-bucket` | `linearizable`, `no-ghost`, `whole`, `abandoned`, and the audit | 20 s, 16 s |
| A slow clock has branches deleted | `skewed-clocks` | `no-early-expiry` | 17 s |
| A revoked token is accepted again after a server with a fast clock adds to the list | `skewed-clocks` | `revoked` | 12 s |
| A damaged LFS upload is acknowledged | `damaged-spools` | `well-formed` | 4 s |
| A damaged LFS object cannot be pushed again | `damaged-spools` | `intact` | 2 s |
| A relayed push creates a ref with a damaged name | `damaged-spools` | `intact` | 16 s |
| A sound pack is refused as corrupt | `damaged-spools` | `linearizable` | 10 s |
| A stale base overwrites an edit; a rewind needs no `force` | `answers` | `no-discard` | 3 s, 5 s |
| A token with a prefix chooses the default branch | `answers` | `default-branch` | 1 s |
| A keyed request is refused, and then applies | `answers` | `same-answer` | 2 s |
| `--deepen` shortens | `answers` | `deepens` | 3 s |
| A fork reads a later LFS object | `answers` | `forked-lfs` | 9 s |
| A collected commit is served | `answers` | `collected` | 28 s, once |
| A flood evicts another subject's key | `floods` | `same-answer` | 46 s |
| A flood of 12,000 revocations keeps a parent from revoking | `floods` | `revoked` | 63 s |
| A brief outage fails requests | `brief-outages` | `brief-outage` | 53 s |
| A request under way waits out a long one | `long-outages` | `prompt-refusal` | 27 s |

Three bugs that the old build did not show were planted in the new one with `go build -overlay`:

| planted | drill | rule | after |
|---|---|---|---|
| A fork's entry ignores deletions and generations | `late-entries` | `incarnation` | 3 s |
| A change of settings ignores deletions and revisions | `late-entries` | `incarnation` | the first round |
| A push whose entry has left is told that it was refused | `long-outages` | `linearizable`, `no-ghost`, `true-feed` | 53 s |

A late push to a later repository is staged too, but no build or planted bug has been seen to fail it. The stricter model
also caught the plain mixed load once, with no staging: on a build without the fix, a deletion of unknown outcome applied
after its ref had been made again.

## What they found

After the known faults had been fixed, the drills found three more.

- **A fork was lost** when its parent's index was put back to before the fork and then collected. `restored-parent` lost three
  forks of three. Fixed in 8f8006b.
- **One token's flood of revocations starved other subjects.** `floods` failed on three builds, with waits of 16 to 82 s, and
  in the last with failed pushes and fetches too. Each revocation parsed the whole list. Since c9364da the slowest request took 6 s.
- **A bucket that is replaced in mid-push** gets an index that names files which are gone. `restored-in-mid-push` left a repository
  unreadable in each of its three runs. It is open, and lies outside the documented procedure, which deletes nothing.

One run of seed 41 failed with 2 violations of `available`, because a server died of SIGHUP. It was paused in the second in
which the shell that had started the run exited, as in [mistake (e)](fault-check.md#mistakes-in-the-check). The run was made
once more, in the foreground, and had none.

## Mistakes in the check

- The recorder dropped the progress band, in which a server says that a push's outcome is unknown. So 89 pushes seemed to end
  with no message. It now keeps the last words, as Git shows them.
- A script took "no such repository" for a refusal and asked for ever, when every one of its pushes had met an outage.
- A push whose report named a damaged ref counted as unknown, and its script stopped: reason 2 again. It now goes on.
- The first story for settings kept its repository busy with changes of settings, which hid a planted bug.
- A test of the checker made histories in which unknown pushes applied however late. It now makes only those that are legal.
