# Checks and waiting landings are rows in the tables of refs

Topic: the log.

2027-01-08. This stands.

## The problem

A platform could gate `main` only by making its own bot the one writer, and keeping its own queue. `Apply` must enforce checks, so each
replica must be able to look one up. There are millions a day, so they cannot be in a manifest or in memory.

## Where they are stored

| option | verdict |
|---|---|
| Segments, like receipts | Receipts are held whole in memory. |
| A catalog, like LFS objects' | `Apply` does not read its tables. |
| A second `refs.Map` | Checkpoints, rebases, sweeps, pins, rollups, losses and rescues would each need a second list of files. |
| Rows in the refs' own tables, under a prefix that no ref can have | Chosen. Package `refs` hides them, and no new kind of file exists. |

Only the last was built. Its cost is that rows enlarge the tables of refs. A fork shares those, so each row has a version, and a fork counts none that it inherited.
Every million reports a floor of versions moves up, and flushes drop the rows under it. That needs no clock, job or tombstone. The tables were not measured with millions of checks.

## Who may report

A narrowed token keeps its subject, so a platform's agents and its CI may share one. A list of subjects alone would then let an agent pass itself.
So the right is a claim, `checks`, which write access does not give and narrowing does not pass on.

## Waiting

The log decides that a landing is ready or dropped, in the entry that causes it. A server only merges what is ready, through the usual stacker, so two at once are harmless.
The webhooks' marker, search and patrol find that work. The marker stays for the repository's life, since one for each burst would pile up.

The source must be a branch here. That keeps its objects, bounds the queue by the limit on refs, and lets `Apply` see it move. So a fork's change cannot wait.
A landing does not outlast its token, since a revocation is forgotten when the token expires.

A source that moves while its stack is on its way spoils that stack, and an agent could do so on purpose. The alternative was to land a change whose source had moved.

## Measured

One idle machine of 32 cores ran 8 servers, the stand-in store and the generator, three times each.
`kedge-lab land --by gated --files 100000 --landings 220 --duration 20s` keeps 10,000 waiting. Each landing is a push, a request to wait and a report.

| landed a second | from the report to the landing's event: p50, p99 in ms |
|---|---|
| 218, 218, 219, of 220 offered | 279, 387; 268, 364; 265, 364 |

None failed, and the branch had the right tree. No higher rate was tried.

The loop, by `kedge-lab bench --pushes 250 --reads 333 --duration 10s --quiet`, on a repository with no checks:

| | p50 in ms | p99 of small loops | p99 of all |
|---|---|---|---|
| before | 115, 113, 114 | 147, 145, 145 | 164, 203, 152 |
| after | 114, 114, 112 | 153, 146, 140 | 197, 222, 152 |

The last column follows the share of large commits, which was over 1% in the three slowest runs.
