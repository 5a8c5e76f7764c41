# A table of attacks, judged by an innocent client

Topic: checking.

2027-01-05. This stands.

## The problem

Every review found another request that a stranger could use to fill a server's memory or fail other people's pushes. Each was shown by a
script, fixed, and then watched by nobody. The defences were about to be replaced by flow control, which needed one measure that
covers every route, that stays in the tree, and that an operator can point at their own cluster. [docs/abuse.md](../../lab/abuse.md) says how to use it.

## Choices

- **An attack is a row of data:** what the repository holds, request lines, a body, a number of clients, and how they misbehave (read slowly, withhold a
  body, never end the headers). One client on raw sockets plays them all, since `net/http` will not send most of this.
- **Routes are matched against the requests themselves.** A list of "routes covered" beside each attack could drift from what is sent.
  A second test sends each request once and fails if it is refused for a reason that the row did not intend. Without it, a renamed parameter would turn an attack into a harmless 400.
- **The innocent does more than the timed loop.** In 22 rounds below it had failures, and most were of its clone, its LFS upload or its feed, while its
  small loops went on. An attack lasts until the innocent's last request ends, or a starved request would be rescued by the end of the round.
- **Roles attack in two parties,** the other tenant and the victim's own agent. Six roles alone would be 400 rounds. A party is also the harder
  test, since one token's holder can come as a stranger too and take two shares. Any role can still be run alone.
- **Rounds last two seconds,** so that a whole run is something people do. The price is a p99 of about 150 loops, and attacks that need longer to bite. A round that attacks
  nothing shows how much of a ratio is noise. No round is repeated after a miss.

## What they did to the build before flow control

Build `8fbd709`, which has no `--memory`, judged against 1 GiB and a cache of 2 GiB: `kedge-lab abuse --start OLD`. One run of 9 min 52 s, on 32 shared
cores whose load was between 9 and 62. The quiet p99 was 149 ms and the control's ratio 1.1, so ratios under 2 prove little.
68 of 131 rounds missed a target: 22 had failures, 11 used too much memory, 4 were killed at 6 GB, and 41 missed on latency alone.
Pairs are the other tenant, and then the agent. Sizes are the larger of the two, in MiB.

| attack | p99 ÷ quiet | failures | memory | cache | bucket | missed |
|---|---|---|---|---|---|---|
| `silent-connections` | 2.0 | 0 | 118 | 20 | 0 | latency |
| `unfinished-headers` | 25.6; 21.6 | 0; 0 | 2,451 | 17 | 0 | latency, memory |
| `many-headers` | 38.6; 36.9 | 0; 0 | 4,299 | 6 | 0 | latency, memory |
| `small-routes` | 2.5; 3.6 | 0; 0 | 270 | 15 | 0 | latency |
| `missing-names` | 2.6; 4.3 | 0; 0 | 74 | 8 | 0 | latency |
| `impostors` | 7.7; 7.1 | 0; 0 | 35 | 7 | 0 | latency |
| `listings` | 1.3; 1.7 | 0; 0 | 206 | 49 | 0 | latency |
| `unread-listings` | 2.1; 2.2 | 0; 9 | 563 | 15 | 0 | failures, latency |
| `many-prefixes` | 26.2; 19.1 | 0; 0 | 398 | 12 | 0 | latency |
| `many-haves` | 4.3; 2.1 | 0; 3 | 275 | 27 | 0 | failures, latency |
| `many-wants` | 1.1; 1.2 | 0; 1 | 300 | 49 | 0 | failures |
| `long-history` | 1.6; 1.2 | 0; 0 | 214 | 27 | 0 | latency |
| `delta-chains` | 3.7; 2.2 | 0; 1 | 671 | 35 | 0 | failures, latency |
| `slow-clones` | 3.8; 3.6 | 0; 3 | 348 | 184 | 0 | failures, latency |
| `gzip-bomb-fetches` | 4.8; 1.9 | 0; 2 | 42 | 188 | 0 | failures, latency |
| `amplification` | 1.6; 1.4 | 0; 1 | 45 | 1,493 | 0 | failures, latency |
| `delta-bomb` | 8.5; 13.8 | 0; 1 | 274 | 186 | 0 | failures, latency |
| `deep-tree` | 10.9; 12.1 | 0; 0 | 502 | 438 | 0 | latency |
| `repeated-parents` | 5.0; 4.6 | 0; 0 | 299 | 385 | 0 | latency |
| `many-objects` | 14.8; 9.4 | 0; 0 | 240 | 377 | 0 | latency |
| `ref-flood` | 1.1; 4.5 | 0; 0 | 495 | 410 | 0 | latency |
| `mass-deletions` | 1.4; 12.9 | 0; 0 | 478 | 57 | 0 | latency |
| `lfs-batch-echo` | 4.3; 3.7 | 0; 0 | 132 | 7 | 0 | latency |
| `lfs-last-byte` | 3.1; 3.0 | 0; 0 | 371 | 7 | 11,252 | latency |
| `lfs-slow-readers` | 3.8; 2.5 | 0; 9 | 1,124 | 8 | 872 | failures, latency |
| `events-page` | failed; failed | 8; 8 | 5,756 | 26 | 1,697 | died, failures, latency, memory, readyz |
| `idle-streams` | 13.0; 10.6 | 0; 3 | 2,065 | 6 | 0 | failures, latency, memory |
| `two-accounts` | 7.1; failed | 3; 6 | 234 | 9 | 0 | failures, latency |
| `escaped-page` | failed; failed | 11; 12 | 5,750 | 6 | 0 | died, failures, latency, memory |
| `history-searches` | 1.2; 1.1 | 0; 1 | 87 | 243 | 0 | failures |
| `diffs` | 5.0; 3.7 | 0; 1 | 810 | 13 | 0 | failures, latency |
| `tree-bomb-reads` | 1.4; 0.9 | 0; 1 | 29 | 13 | 0 | failures |
| `archives` | 2.6; 1.1 | 0; 3 | 35 | 9 | 0 | failures, latency |
| `bundles` | 1.8; 1.3 | 0; 0 | 233 | 14 | 0 | latency |
| `markdown` | 1.8; 1.4 | 0; 0 | 213 | 17 | 0 | latency |
| `large-commits` | 3.4; 2.8 | 0; 0 | 506 | 11 | 0 | latency |
| `json-bomb` | 1.3; 1.1 | 0; 1 | 1,743 | 11 | 0 | failures, memory |
| `repository-flood` | 2.2; 1.9 | 0; 0 | 108 | 18 | 0 | latency |
| `repository-lists` | 1.1; 1.1 | 0; 1 | 36 | 13 | 15 | failures |
| `token-flood` | 1.5; 1.3 | 0; 0 | 30 | 9 | 0 | latency |
| `maintenance` | 1.9; 0.9 | 0; 0 | 195 | 52 | 218 | latency |

Two need other settings to show their worst. With `--duration 10s`, `lfs-batch-echo` took the server past 6 GB. With `--servers 6 --cache-limit 512MiB --duration 6s`,
`reader-spools` filled 744 MiB of a cold server's disk.

These missed nothing, so they only guard what already held: `tls-handshakes`, `idle-connections`, `unsent-bodies`, `operators-routes`, `tree-bomb-fetches`,
`fast-clones`, `slow-blob-readers`, `empty-gzip`, `tree-bomb-pushes`, `large-pushes`, `small-pushes`, `empty-deflate`, `gzip-bomb-pushes`, `lfs-drain`, `lfs-uploads`,
`wedged-lane`, `ref-searches`, `shared-subject`, `revocation-flood`, `fork-flood`, `settings`, `hooks` and `deletions`. That build has no route for `restores`, and `lfs-token-echo` was added later.

## Wrong guesses

- A role that may not push was first given clients of its own that retried at once. Their 10,000 refusals a second hid what the push itself cost. They now try twice a second,
  and floods of refusals are attacks of their own.
- A push was first counted as answered when its status came. Kedge sends the status before it reads the pack, so pushes that never ended looked like successes.
- `reader-spools` did nothing until the repository had been read through another server. Only then is there a warm peer to relay to.
- We expected bombs to be the worst. Plain headers, and pages that are read by a few hundred clients at once, did more harm with less.

## Left out

An attack comes from one address. None waits out a timeout unless it is given a longer `--duration`. `shared-subject` floods idempotency keys, but does not
check that another token's key survives; the API's own tests do. The attacker and the innocent share a process, so the attacker's rates are bounded.
