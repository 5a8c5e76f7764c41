# Where real Git spends a loop

Topic: refs and objects.

2027-01-05. This stands. It changed nothing in the server, and gave [the guide](../../docs/git.md#faster-jobs) its advice.

## The problem

Real Git takes half as long again as the generator for a push and its fetch, or more. How much of that is the server's to remove?

## How we looked

Two servers with TLS, a store with 30 ms writes, curl's history with 2 million refs, and depth-1 clones that used a view. `GIT_TRACE` and `GIT_TRACE_CURL` gave
the steps. A proxy added 15 ms each way, and a round trip for connecting. Then each setting took its turn, 15 times, at a load average of 45 on 32 cores.

| medians, ms: loop (the client's CPU) | Git 2.39, GnuTLS | 30 ms away | Git 2.55, OpenSSL | 30 ms away |
|---|--:|--:|--:|--:|
| no setting | 260 (177) | 545 | 182 (97) | 514 |
| one authority, and an empty `http.sslCAPath` | 169 (83) | 511 | 178 (95) | 521 |
| `http.proactiveAuth=basic`, which 2.39 ignores | 255 (171) | 544 | 176 (94) | 454 |
| `maintenance.auto=false` | 258 (176) | 541 | 174 (91) | 512 |
| `core.fsync=none` | 256 (175) | 542 | 179 (94) | 517 |
| `protocol.version=0` | 277 (189) | 536 | 192 (104) | 500 |
| the first three | 162 (78) | 508 | 172 (90) | 449 |
| those and `protocol.version=0` | 173 (87) | 484 | 187 (97) | 428 |

An earlier try at a load average of 180 gave loops of 330 to 1,500 ms in no useful order. Only its CPU times agreed with these.

## What it shows

- **The largest cost was not Git's or ours.** Debian's build parses 434 certificates before each handshake, 45 ms a command. From afar the table understates that,
  since our proxy lets it overlap with connecting.
- **The rest of the client's time is starting processes:** five for a push and six for a fetch.
- **The server adds no round trip.** A push has five and a fetch six: connecting, TLS, the challenge, and two or three requests. The traces show no repeated hello,
  no second round of negotiation, and no second fetch for tags. What remains of the server's time is four reads and a write in the store.

## What the server could do, and does not

| option | why not |
|---|---|
| Answer a small view in protocol v0 although v2 was asked for, which Git accepts | The rows above measure it: 9 to 14 ms better from afar, and 10 to 17 worse nearby, since Git starts another process. `push.negotiate` would stop working. |
| Skip the challenge | Git sends no token until it has had one, and a listing must not be given without a token. |

## What each choice gains

A push and a fetch of one commit through a view, over TLS, with curl's history. These are medians of 15, in ms, on a busy machine. The store
accounts for about 80 of each, Git's own work for most of the rest, and from afar eleven round trips.

| setting | Git 2.39 | 30 ms away | Git 2.55 | 30 ms away |
|---|--:|--:|--:|--:|
| none | 260 | 545 | 182 | 514 |
| `http.sslCAInfo` with only your server's authority, and `http.sslCAPath` an empty folder. Debian's Git otherwise reads 434 certificates for each command. | **169** | **511** | 178 | 521 |
| `http.proactiveAuth=basic`, from Git 2.46, saves each command a round trip | | | 176 | **454** |
| `maintenance.auto=false` | 258 | 541 | 174 | 512 |
| **all three** | **162** | **508** | **172** | **449** |

`core.fsync=none` gains nothing that we could measure. `protocol.version=0` saves a fetch one round trip, but costs 10 to 15 ms and loses the active view.

The choices below matter far more. They were measured with 605,000 branches and tags on a very busy machine, so compare only within a row.

| choice, with Git 2.55 | ms without | ms with |
|---|--:|--:|
| The active view, for a fetch | 1,219 | 74 |
| The active view, for a depth-1 clone | 4,974 | 282 |
| The active view, for a fetch by id with Git 2.39, which lists every ref | 24,165 | 111 |
| A view of your own in place of the active view, for a push | 179 | 138 |
| `git fetch --no-tags`, if you can have no view | 610 | 54 |
| `git clone --depth 1` | 9,739 | 419 |
| and `--filter=blob:none --sparse`, if the job reads few folders | 419 | 137 |
