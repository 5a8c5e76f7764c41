# The README of 5935a5c: what its fixes cost, its limits, and its changelog

Topic: checking.

These were cut from the README and the changelog on 2027-01-08, and are kept as they stood. Their links are left out.

## What the fixes cost

The build of 2026 and `d0dd6be`, in turn, three times each, under the load above. No request failed. The one later change to the code concerns only forks. The command, and more figures.

| | before: `8fbd709` | now |
|---|---|---|
| push and fetch, median | 123, 122, 124 ms | **158, 166, 169 ms** |
| push and fetch, p99 | 175, 160, 185 ms | **337, 299, 427 ms** |
| storage requests a second | 957, 964, 955 | 916, 904, 900 |
| server cores | 3.8, 3.6, 4.0 | 5.4, 5.8, 5.9 |
| the log's format | 2 | 4. An older bucket is refused untouched, and is moved by export and import. Earlier builds of format 4 lack some fields, so an upgrade from them moves all clients at once. |
| calls between servers | sealed with the secret | Also bound to the bucket, and numbered. Older servers are not peers. |
| a push's listing | trimmed beyond 10,000 refs | Whole, unless the active view or a view is chosen: 150 MB before compression for 2 million refs. |
| a push's URL | as given | Redirected to one with the log's position and a label. Git warns of that. It is also redirected before it sends its token: two more round trips, a long URL, and no `credential.useHttpPath` under `/only/` or behind a proxy that normalises paths. A URL that ends in `/~` gets no redirect. |
| a push that is refused for its pack, a conflict or a failure | wrote nothing | Logs its refusal first, to stop a proxy's copy, and is charged about 256 bytes. That waits up to a second. A bad pack or a failure then waits 0.3 s for a copy. |
| a shorter `--retain` | took effect | Needs `--shorten-retain-from`. |
| `--deepen` in protocol v0 | sometimes refused | Answered, and can bring the whole history. |
| `export`, `import`, `repo gc` | exit 0 with something left out | Exit 3, and name it. |
| the API | lenient | Names of fields are exact, and an empty list never means everything. |
| a restore | undid whatever it found, however late | Undoes only what its command has seen. Pushes wait while it is logged. |
| setting protections | always succeeded | Refused while a protected ref has a namesake, unless `--keep-namesakes` is given. |
| a repack | was downloaded by every replica, large blobs aside | Still is, by servers that are in demand. The later promise that it moves no bytes holds only for the others. |
| a `gc` that deletes a large file | deleted at once | Waits 10 s to hear of clones that have just begun. |
| expiry and collection | went by the store's clock | Wait for the servers' clocks too, unless `gc` is given `--trust-store-clock`. |
| a new connection to the store | was used at once | First reads `cluster/id`. |
| a push through `/only/feat` | could delete or force `feature` | Refused. `/only/feat*` can. |
| tags | a move forward was not forced | Every move is forced, and no other ref may take a protected one's short name. |

The changes has the smaller ones, and each bug's file has its own cost.

## Limits

Kedge is new, and has **never run against real S3**: only against Ceph, versitygw and its own stand-in.

- **Independent testers were still finding bugs when the work ended,** many of them in new fixes. The known issues are not all that there is.
- The latest fault check used one machine and the stand-in. It found no push lost and no answer wrong, but **some runs failed** on availability. Some earlier failures stand, among them slow answers on a slow Ceph.
- **Putting an older bucket back by hand loses what was written since,** and can do more harm if it goes key by key. `kedge import --replace` is the way to restore.
- `git` waits a minute when its server's machine loses power.
- **Use views on a huge repository.** Without one Git lists every tag at each fetch, and every ref at each push.
- HTTP only, and SHA-1 repositories only. Objects that can hurt a client are refused unless admitted.
- Limits on owners and tokens are approximate, and rates are for each server.

These were measured on earlier builds, and not again:

- **400 servers ran one repository for ten minutes,** with no failure, but a p99 of 491 ms. With no traffic
  between them at all, 300 carried the load, but with a p99 of 2.8 s and 900 MiB a second from the bucket. Other targets there were missed too.
- Other missed targets: 4 cores for the load above, and 5,000 pushes a second, which
  ten servers carried at a p99 of 311 ms for 150 s, but nine on busy hosts at 1.1 s for ten minutes, refusing one in a thousand.
- 30 GB of history, 400 servers and 3 million repositories were each tested, but not together.
- Processors, memory and the link are shared fairly between owners and tokens. None of 77 attacks that were timed failed another tenant's
  requests, but about half slowed them by more than half. The worst were floods of connections from that tenant's own address.

## 0.1.0 (not yet released)

Until this release, formats may change. A build that cannot read a bucket says so, and changes nothing: export through a server of the older build, and import with the newer.

These are new since 2026.

- **Landing** on the server, by a push to `refs/for/BRANCH` or `POST merges`. The API can also compare, grep, and commit a patch.
- **Servers read through one cache,** so a repository may be larger than their disks, and a cold one answers at once.
- **The primary prepares clones,** with deltas, a commit graph and a snapshot pack.
- **Flow control** shares processors, memory and the link between tenants, within `--memory`. Operators can set limits.
- **Ways back:** `kedge repo undelete`, `kedge import --replace` and `kedge repair`.
- **The active view** shortens long lists of refs.
- **Stores:** Ceph, and a folder of one machine (`--bucket file:///DIR`). `kedge bucket check` says whether a store is fit.
- **Tokens** can be verified with public keys (`--token-keys`), and minted with the Go package `token`.
- `kedge import` can follow an upstream. The Go package `client` calls the API.
- `--version`, `--access-log`, and reloading on SIGHUP.

Many bugs are fixed, some of which lost data. The journal has each, and the README has what they cost.

These may need action:

- The log's format is now 4. An older bucket is refused. Restores, landings, idempotency keys and forks have new fields, which earlier builds of that format refuse to read.
- A server whose secret is not the cluster's no longer starts. To replace a secret in one step, give `--previous-secret`.
- Webhooks' secrets are stored encrypted, under a key in the bucket at `keys/data`.
- **Peers.** A server is a peer only if it shows that it uses the same bucket, so older servers are not. One whose bucket is emptied, swapped or, for a folder, moved stops work until that is undone or it is restarted.
- **The bucket** has new keys under `revoked/`, `forked/` and `data/OWNER/NAME/answers/`, and a note for each LFS upload. Small records end in a mark, and each write has a tag in its metadata. Every answer of the store must carry its proof, such as an ETag. No repository may be called `.sgwtmp`.
- **A push's listing** has every ref, unless a view or the active view is chosen.
- **A push is redirected** to a URL that has the log's position and a random label. A proxy's second copy of a push is told that its outcome is unknown, or is refused if the first was, as a rule. For that, a push that is refused for its pack, a conflict or a failure takes a position in the log, and about 256 bytes of its limits. Under `/only/` the label is a run of `0` and `%30`.
  Git is also redirected before it sends its token, to a long URL, so that this holds with a credential helper. Under `/only/`, or behind a proxy that normalises paths, `credential.useHttpPath` then finds no token: set `credential.URL.username` instead. Under `/only/` behind such a proxy, a helper's Git posts to `info/refs`, with a query. An entry in `.netrc` whose password is stale or missing hides a helper's token, and an older Git can then erase that: remove the entry first.
  With `http.followRedirects=false`, use a URL that ends in `/~`. For clients other than `git`, a proxy must keep the port in `Host`, and name any prefix in `X-Forwarded-Prefix`.
- **Proxies** must repeat no PUT or DELETE, hide no close, take long URLs, pass `%2F` on, and let the owner `peer` through. Apache with `nocanon` needs `AllowEncodedSlashes NoDecode`. Take the new settings for nginx and HAProxy from the guide.
- **Late requests are refused.** So is a push whose ref changed and changed back while it was under way. Of two changes to the settings or hooks that race, one gets 409, as does a landing that races a force-push.
  Commits with no key that race for one file for over 12 s get 503. The API takes `since` on more routes, and `free_since`. `since` on `PUT ~/bundle` is stricter.
- **A restore** of a busy repository needs its client's consent (`ticket`, `POST ~/bundle/consent`), which `kedge import --replace` gives. Pushes wait meanwhile, and the token must outlast the upload.
- **The API** wants the names of fields in their exact case, and no body where it takes none. An empty `writers`, `repos` or `ref_prefixes` is an error, in signed claims too. A folder's cursor can end in a slash. A path that has `..` for a name gets 400, and no redirect.
- **Tags.** Every move of one is forced. A ref that Git would take for a protected one is refused, so a release bot that gives a branch and a tag one name must be in `writers`. So must whoever moves a branch that has a protected tag's name, by a landing too.
  Protections are refused while such a namesake exists, unless `--keep-namesakes` is given.
- **A push through `/only/feat`** cannot delete or force `feature`. Use `/only/feat*` for that. A token's view may end in a star too.
- **Revoking** an id that is not known to be a descendant's is answered with 403. Minted ids are longer.
- **Retention.** The longest `--retain` that any server was given holds, until one is started with `--shorten-retain-from`.
- **Collection waits for running clones** and LFS downloads. `kedge repo gc` exits with 3 if a clone or a webhook holds garbage back, and the API says `held_back`. `--break-clones` overrules the clones. A requested `gc` of a fork may copy what it borrows.
  It also exits with 3 if an undelete would bring the garbage back. One that deletes a large file takes 10 s longer. After 30 s in the queue the API answers 503 `queued`, and the command asks again.
- **`export` and `import`** check their result, and exit with 3 if an LFS object that is pointed to is absent. An import refuses a source that is shallow or damaged. `repair` fails while an LFS object is still lost, also one of a repository that can be undeleted.
- **`export` and `import`** wait out a limit on requests. An import goes on past a ref that is in another's way, and names it.
- **The list of repositories** goes on past one whose log cannot be read, and marks it `unreadable`.
- **`repair`** no longer calls a file missing or damaged that it has just put back. Repairs of two forks may run at once.
- **`verify`** says when it cannot tell which LFS objects are lost. A few stray objects hide no loss from it, and a purge is not taken for one. `kedge repo gc` writes the notes that LFS objects lack.
- **A clone with `--shallow-since` or `--shallow-exclude`** that is cut at a merge can be deepened.
- **LFS links** carry a position, and end with their repository. After a deletion, a token's interrupted uploads are refused for up to 5 minutes. `git-lfs` is told "too busy" with 429, and of a wrong hash with 400.
- **Commands:** a flag wins over the environment, an empty value is an error, and one that writes with `--bucket` probes the store first.
- **`--deepen`** in protocol v0 is no longer refused, and can bring the whole history.
- **A patch** that would join two lines, overwrite a path that it does not name as old, or take a link for a file is refused. Expired events get 410 in either order.
- **Memory.** Pushes get 503 while a quarter of `--memory` waits to be folded. An owner's new idempotency keys get 429 beyond its share. A compressed object of over twice its content, plus 4 KiB, is refused.
  A large request waits for memory as long as the line moves. For a minute after the store has been silent, a request waits up to 20 s before it is refused as too busy.
- **Webhooks.** One server lists the hooked repositories, at most twice a second, to find events that woke nobody. A name keeps up to 1,024 unfinished hooks of deleted repositories. One owner's slow receivers leave room for another's deliveries of up to 48 MiB.
- **A server that has been starting for 10 s** answers 503, and holds no request longer.
- **The store** should show an object's metadata on all reads or none. `kedge bucket check` tests that.
- **The list of revocations** is kept in memory too, up to 12 MiB a table, so a damaged disk does not make a server forget it when the bucket is put back.
- **An LFS object that is known to be damaged** is refused in a download batch, so `git lfs prune --verify-remote` keeps it.
- **A token whose subject has `<` or `>`** can commit and land. They are left out of the default name.
- **A drain** lets `gc`, `verify` and `sweep` run on, so it can take all of `--drain-timeout`.
- **Clocks.** The servers' clocks must agree with the store's before anything expires, so a wrong one keeps garbage, branches and keys for longer. `kedge repo gc --trust-store-clock` overrules them.
- **A change with no key and no position** gets 503 if it has lain unread for 12 s. A landing is refused once it has lain in its server for 30 s, but not if the server was paused while it read a body of over about 100 KB, or checked over 1 MiB of objects.
- **The Go client** says `unknown_outcome` of a refusal that a proxy's other copy of the request may have escaped. `Error.Refusal` gives the refusal. A path that has `..` for a name is `invalid`, and is not sent.
- **A server that is in demand** copies the whole repository if its cache has room.
- **Each new connection to the store** begins with a read of `cluster/id`. An idle server reads the revocations every 30 s while one is in force.
- **A fork** gets 503 after 30 s in the queue for its checkpoint. `kedge repo sweep` collects up to 64 small repositories at once.
- **An upgrade from an earlier build of format 4** must move all clients at once. Each cached block is then hashed once.
- **The first change after ten idle minutes** fails if the index cannot be read again.
- **An import** sends a merge or a commit that is too large for a push in parts, under refs named `refs/kedge/import-ID` that it deletes at the end.
- **A server that starts on a store that is over its quota** waits a minute for room, and does not blame its credentials. On Ceph, a policy needs one more action.
- **A store that closes each connection** delays a server's first request by seven more checks. A deletion of many keys goes on in smaller batches after a gateway's 504.
- **A server that sees its own clock jump** with the store's ends no retention window early.
- **The cache** has a new checksum, so each cached block is hashed once after an upgrade or a rollback. Its checksums count as memory, and a moment without room no longer pauses its copying.
- **Damage** to a server's disk cannot change a restore's refs or the commit graph unnoticed. A small record that the bucket has damaged is written again from the index.
- **After a brief outage,** one tenant's backlog alone does not shorten the others' wait for memory.
- **A landing** is answered even under a `max_push_bytes` of less than 32.
- **The commands and the Go client** fail a change that is redirected with 301, 302 or 303. Give them the final address.
- **Slow clients.** A reader that stops after 600 KB is cut off after 11 minutes. nginx needs three more timeouts.
- **`kedge token revoke`** and its API refuse an id that has part of a token, or stray text, unless it is given as `--exact`. Removing a token key also ends the requests that are open.
- **`repair`** mends derived files too, and **`import`** fails on a repository whose description has the new field `damage`. That field, and the errors of reads and pushes, do not name the ancestor whose file a fork has lost. Nor does `verify`, but to an administrator of all repositories. In a folder store, root gives the files that it makes to the folder's owner.
- **With `--token-keys`,** a landing is checked against the keys of the server that stacks it. An earlier build stacks none for a newer one.
- `--full-copies` does nothing.

# The loop on earlier builds

## Before and after the fixes

`8fbd709` and `d0dd6be` in turn, three times each after one run that loaded the history, with one generator, on 32 quiet cores. No request failed, and no answer was wrong.
The newer build has the fixes, and all else that came after the older one. Most of the difference is that only what has been seen is linked,
and that a receiver reads the index before it answers. The dearer clones came earlier, with the block cache.

    kedge-lab bench --start KEDGE --scale reference --seed 1 --dir DIR --commits 10000 --refs 20000 --late-share 0 --git-loops 0 \
        --tier reference --warm-up 10s --duration 15s --full-clone-every 0 --unshallow-every 0

| | before | now |
|---|---|---|
| loop p50, ms | 123, 122, 124 | 158, 166, 169 |
| loop p99, ms | 175, 160, 185 | 337, 299, 427 |
| push p50, ms | 93, 91, 94 | 124, 130, 132 |
| large loops' p50, ms | 164, 175, 175 | 317, 327, 323 |
| depth-1 clone p50, ms | 163, 156, 161 | 279, 276, 284 |
| storage requests a second | 957, 964, 955 | 916, 904, 900 |
| storage, MiB a second | 22, 19, 19 | 26, 30, 26 |
| server cores | 3.8, 3.6, 4.0 | 5.4, 5.8, 5.9 |
| heap, MiB | 125, 150, 140 | 376, 369, 360 |

In the first of the newer build's three, the generator began requests 10 ms late at its p99, so the servers may be better than that run shows.
In the runs that loaded the history, the p50 was 122 and 182 ms, and the p99 173 and 423. There the newer build took 10.7 cores, and 662 ms for a depth-1 clone, and the generator was a limit too.
`878a1b6`, one fix earlier, had a p50 of 163 to 168 ms and a p99 of 311 to 347. The one later change concerns only forks. Full clones and repacks were not timed, though they now check more of what they read.

**Everything below was measured before those fixes,** and so was everything in fleet.md and stores.md. There, *now* means the build that is named.

## Against the build of 2026

`8fbd709` and `c543337` in turn, three times each, with one generator, on 32 quiet cores. Each run took 15 s, with 100,000 files, 20,000 refs and views. No request failed, and no answer was wrong.
**In the field the tail is shorter. On loopback nothing was gained,** and clones cost more. The first run of each build came straight after loading; in the newer one's, the generator was at its limit in the field.

    kedge-lab bench --start KEDGE --scale reference --seed 1 --dir DIR --commits 10000 --refs 20000 --late-share 0 --git-loops 0 \
        --tier reference --warm-up 10s --duration 15s       # with --field, or with --full-clone-every 0 --unshallow-every 0

| | field: before | field: now | loopback: before | loopback: now |
|---|---|---|---|---|
| loop p50, ms | 136, 142, 135 | 135, 124, 131 | 121, 120, 123 | 124, 118, 120 |
| loop p99, ms | 866, 1,939, 260 | 403, 224, 240 | 182, 156, 166 | **191, 166, 176** |
| small loops' p99, ms | 875, 1,939, 224 | 379, 183, 226 | 173, 150, 160 | 182, 160, 169 |
| large loops' p50, ms | 299, 284, 257 | 302, 265, 311 | 183, 163, 171 | 191, 168, 176 |
| depth-1 clone p50, ms | 3,065, 3,126, 3,034 | 3,095, 2,975, 3,004 | 156, 161, 166 | **445, 213, 217** |
| depth-1 clone p99, ms | 20,501, 18,559, 7,999 | 4,601, 3,034, 3,488 | 207, 265, 391 | 761, 267, 273 |
| server cores | 10.9, 10.5, 9.2 | 9.6, 6.4, 8.0 | 3.9, 3.5, 4.1 | **7.9, 4.7, 4.7** |

On loopback with `--memory 2GiB`, for one minute with a retention of one, the p99 was 173 ms and the servers took 4.3 cores. With `512MiB`, for 20 s, they were 171 ms and 4.7 cores.

## The loop on one machine

Eight servers, the store and the load share 32 quiet cores, with 250 pushes and 333 reads a second, bursts, views and 100,000 generated files. There were 20,000 refs, not 2 million,
and no full clones or loops of real `git`. The two builds ran in turn, three times each. No request failed. In 5 of the 24 runs the generator began its requests late or lacked processors.

    kedge-lab bench --start bin/kedge --scale reference --commits 10000 --refs 20000 --seed 1 --dir DIR --git-loops 0 --full-clone-every 0 FLAGS

| FLAGS | ms | before: `f1c2fd7` | now: `5c5760e` | target |
|---|---|---|---|---|
| `--tier reference --duration 20s` | p50 | 121, 122, 121 | 121, 120, 118 | 100: **missed** |
| | p99 | 287, 211, 224 | 207, 175, 178 | 140: **missed** |
| | small loops' p99 | 265, 199, 209 | 187, 168, 168 | |
| | large loops' p50 | 235, 215, 209 | 222, 178, 175 | |
| | server cores | 5.6, 5.1, 5.9 | 4.9, 4.6, 4.7 | 3 beside upkeep: **missed** |
| `--tier fast --duration 10s` | p99 | 108, 85, 91 | 113, 118, 92 | 50: **missed** |
| `--tier slow --duration 10s` | p50 | 224, 228, 224 | 217, 222, 224 | 190: **missed** |
| | p99 | 357, 463, 357 | 415, 411, 347 | 380: **missed** |
| `--tier reference --duration 4s --fault pause --fault-at 1500ms --fault-for 2s` | the slowest loop through other servers | 655, 629, 639 | 434, 452, 495 | 500: met |

The rest are single runs, with timers built in. The journal has where the time goes.

- With `--direct-reads 4000`, which can exceed what S3 allows, the p50 was 110 ms, the p99 161, and the servers took 3.8 cores.
- With the committer killed in a burst, the slowest loop through other servers took 377 ms, before these changes. With it cut off from the bucket alone, their p99 was 440 ms, but a large one took **1,382**.
  That loop's likely cause has been fixed since, and hedging is now quicker on a slow store. Neither has been measured here.
- **In the field the targets are missed:** 150 ms for the small loops' p99, and 240 for the large loops' p50. In the first 50 s after loading 10,000 generated commits they were 323 to 368 and 317, and the whole p99
  347 to 379, before and during these changes. For most of that time the snapshot pack was stale. Real histories were run only on a machine with a load average of 90, which says nothing; the next section has older figures.
- Runs with `--memory 2GiB` and `512MiB` have lasted a minute at most, not 30.

