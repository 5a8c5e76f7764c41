# The manual, followed by a newcomer

2027-01-08, at `230781d9`. An independent check by a model that had seen none of the code. It read only the README, the changelog,
the manual, the shipped settings and the commands' help, and ran the steps with its own ports and hosts. It read code only afterwards.
Nothing was lost, and no answer was wrong.

## What was followed

| guide | steps |
|---|---|
| README, quick start | Running, installing, and every command of the quick start |
| Using Git, `kedge clone` | Each kind of view in a URL, pins, shallow and sparse clones, negotiation, LFS, and a push that lacks its objects |
| Security, limits | Minting with the command and with Python, public keys, narrowing, revoking, a rotated, a leaked and a lost secret, and setting limits |
| API, landing, checks | Every shell example, with a receiver for the webhooks |
| Clients | Building and installing both, and the page's two examples |
| Usage | Both commands and the API, at `46b6a057`, after the code was open. An owner's total equalled the sum of its files in the bucket. |
| Deploying | `kedge store` and a folder as the bucket, TLS on two servers, `make release`, and two servers from the unpacked Debian package with its settings |
| Operating | The settings for nginx and HAProxy, the access log, `gc`, the sweep, shortening retention, and removing a secret |
| Moving in | Both directions with `git http-backend`, Kedge to Kedge, each with `--follow` and `--finish`, and imports |
| Recovery | Restoring a ref and an export, undeleting, repairing a pack from a cache, repairing an LFS object, rescuing, starting on a copy, and importing into a new bucket |

These were not followed:

- systemd, containers, Kubernetes, Prometheus, AWS, Ceph and versitygw. Nothing was to be installed, and the stand-in served as the store.
- Go modules, which need port 443. The console was only fetched, with no browser.
- Upgrades from older formats, the README's test command, and the clients' longer examples.

## What failed, or needed a guess

| step | what happened | now |
|---|---|---|
| Narrowing a token | The page had just had `KEDGE_SECRET` set, so the command minted a new token instead. Revoking the supposed parent would not end it, and a cluster with public keys refused it. | The example gives `--server`, and the page says which wins. |
| The first administrator's token | A cluster with public keys refused it. | The step names `--private-key`. |
| A check's `reporters` | The page's token has the administrator's subject. `--subject ci` was refused, with the advice to use an administrator's token, which it was. | The page and the error say to mint offline. |
| TLS with a private authority | No page said how a client trusts it, and the command advised another server. | Both name `SSL_CERT_FILE`. |
| The package | It lacked the alert rules and the changelog, which the guides tell its user to load and read. | It has them, and the dashboard. |
| The shipped settings | They did not mention `--own-connections`, so every push warned of a redirect. | They have the line, commented out, with its reason. |
| The largest push and file | The help hid their defaults, and no page had them. | The help shows them. |
| A lost file | The error named a table that only links to the steps. | It names the steps. |
| Rescuing a repository | Step 3 exported to the folder that step 2 had filled, and was refused. | It has its own. |
| The API's examples | After the quick start, the first gets 409. The landing page's then needs the quick start's branch, and got 404 without it. | Each says what it needs. |
| `kedge check list` | It needs two arguments, which the page left out. | They are there. |
| A candidate | It was refused with 409, since the page's first landing was not yet made when `main` was read. | The page says that landing takes a moment, and that a candidate can be refused. |
| `-o old=ID` | A short id was refused. | The page asks for the full one. |
| A landing with Git | Git prints `[new reference]` where the page says that none is made. | The page says so. |
| Mirroring `'*'` | The follower does not exit after `--finish`, as a single repository's does. A finished mirror needs `--force` to begin again. | The page says both. |
| Positions | They have gaps, and were above three trillion after a move. | The API's page says so. |

*Peer*, *gossip*, *cursor* and *index* were used in guides that did not define them. Nothing said where `kedge dev` keeps its secret.

Seven known issues were unclear, and are reworded: the "commit with neither", the refusal that "cannot be logged", the "mirror push" (Git's, and not
`kedge mirror`), the write that a proxy repeats (to the store), the "ready landings", the "cold server", and the slow write that is not sent twice.

## Why a push is safe, from the design page alone

This is as it was first written.

> A repository is whatever its index says: one small object in the bucket that lists immutable records in order. A push becomes an entry, "move these refs if they still have these values". Its pack is inside the entry, or is uploaded before it. Some server puts the entry in a record and replaces the index with a conditional write. Only one writer can replace a given version, and each new version extends the old, so there is one history however many servers think that they are the committer. Being in the log is not yet success: every server runs the same function over the same entries, and that decides. Git hears "ok" only once the receiver has itself seen the record in the index and knows that the record's file is stored. Everything that the push needs is then in the bucket, since the pack is there and all that it names was checked to be in the pack or in earlier packs. So losing every server loses nothing. Collection cannot take those objects away, because it goes through the same log, and a push that was checked before a generation closed is checked again.
>
> A fetch sees the push because no server trusts its cache. Each request waits for a read of the index that began after the request arrived, which is after the acknowledgement, which is after the swap. The store shows a confirmed write to every later read, so that index has the record. The server applies what it lacks and answers from there. Peers only carry bytes that are checked by hash, or make that read on its behalf.
>
> What I could not tell:
>
> 1. Step 4 calls the swap the commit point, but "Committing" says that the record's file may land after it. How does the receiver, or the fetching server, learn that the file is durable? Does a fetch wait for that?
> 2. The index lists only the "latest" records. How do old ones leave it, and what does a server do that is further behind?
> 3. The summary says that a peer's bytes are checked against the index, but under "Reading" the index itself may come from a peer. Is the peer trusted for freshness?
> 4. An entry "stays valid" for some time, and ids are remembered for longer. By which clock, if safety rests on none?
> 5. "A push that was checked before this is checked again": who notices, and does the client see it?
> 6. Could an index return to earlier bytes, so that a stale swap succeeds?
> 7. What does the committer trust of an entry? Who may write the index?

## Against the code

The explanation agrees with `propose/verdict.go`, `replica/confirm.go` and `replica/witness.go`. The design page now has these answers.

1. The committer's answer says that the file is durable. Failing that, the receiver reads it, or writes it from the index's copy. The page had said that only the next committer does. A fetch does not wait, since the index has the record's bytes.
2. The index links to pages of older records, and to a checkpoint.
3. Yes. A fetch may rest on a peer's read, and an acknowledgement never does.
4. By none: an entry is valid for 8,192 positions.
5. `Apply` calls the entry stale, and the receiver proposes it again while Git waits.
6. No, since each version has a nonce.
7. Every server has the bucket's credentials, and is trusted not to lie.
