# A security review of every route

The review was automated, and independent: it had written none of the code. The method was to read each route from the
socket to the log, and then to try what looked open against real servers on loopback. Each attack that worked is now a
test.

## What was examined

- **Scope.** The gate, tokens, narrowing and revocation; every route of Git, LFS, the API and the console, including
  the names that travel in bodies; the reserved owner; `/peer/` as far as its authentication.
- **Protections.** Git, the API and expiry all end in `wal.Push.check`. `Forced` is worked out by the server, and the
  actor is the token's subject.
- **Shared memory.** The object cache, and the memos of commits, trees, chunks and listings. Each is reached only from
  ids found in the caller's snapshot; wants, haves and shallow lines are looked up there first. A copy drops its packs
  when a name is born again, and a deleted repository shows a push no objects.
- **Poisoning a log.** An entry is decoded and validated before it is written. The index's tail, the inline manifest,
  settings, hooks, holds and receipts all have bounds. No way was found to log what a server cannot apply.
- **Crashes.** Ingest and the collector, which run outside a request's goroutine, keep their own stacks.
- **The browser, webhooks, secrets.** Cookies, cross-site posts, the content policy and redirects; the addresses that
  are dialled; what reaches logs, metrics and the files of `kedge dev`.

No way was found across a token's scope, past a protection, or into another repository's objects.

## Can a relayed push apply twice, or be refused and land?

No. Every server that is given the push proposes one id, and an id has one verdict. A server moves to the successor only
on the verdict *stale*, which is final, so at most one id is ever open. The first server's own refusal is passed on only
if nobody else has been given the push. Later ones may give only a verdict from the log; anything else breaks the
connection. A report is passed on only when it is whole.

It errs on the safe side in one case. If 8,192 entries pass between the stamp and the proposal, as they can for a large
push to a very busy repository, the id is void everywhere, and the client is told that the outcome is unknown.

## Findings

All are fixed. The figures are from the tests, run on the code as it was.

| who | could | now |
|---|---|---|
| A reader | Ask for every tag of one chain of tags, and have each followed to its end. 4,000 tags allocated 967 MB, and it grows as the square. A writer has to push the chain first. | Each tag is followed once. A ref may lead through 64. |
| A writer | Nest large trees, all of which a clone then holds at once. 36 trees of 8 MiB left the server at 341 MiB, and the only limit was a depth of 4,096. | A sweep holds one tree at a time, and a plan that holds too much gives way to one. A bound on one path came first, but let a writer push what could not be cloned. Refusing that at the push would need the height of every stored tree. |
| A writer | Post 15 MiB of `{},` to the API. The server grew by 1,061 MiB, and four can run at once. | Values are counted before they are parsed. |
| A reader | Have a cold server keep a fetch of 64 GiB on its disk, in order to relay it. Found by reading. | 256 MiB, as for any fetch. |
| A stranger | Hold all 4,096 places for requests by trickling LFS batches, which were read before the token was. Sign-in forms and the API's small bodies were in no lane either. | The token comes first, and all three count against the caller's share. |
| A narrowed token | Fill its subject's revocations, so that its parent could not revoke it. Found by reading. | Each token has places that its descendants cannot fill. |
| A writer | Send two pushes under one `Kedge-Push-Id`. The second got the first's verdict, and panicked its handler if it had fewer refs. | The id is hashed with the subject and the updates. |
| A writer | Fill pushes with options, so that a page of 1,000 events held 64 MiB of them for each reader. | A page ends at 2 MiB of text. |
| An administrator | Patch `{"Public_Read": false}`, get a 200, and leave the repository public. | It is refused. |

A push also went on checking its refs' ancestry after its client had left. It now stops between refs.

## What was left

[security.md](../../docs/security.md#accepted-risks) lists the accepted risks. The one most worth closing is that a writer
can push a tree that cannot be served. To refuse it, each stored tree would need its depth in the pack's index, which is
a change of format.

Not examined in depth: the gossip library and the framing of peer calls, the Markdown renderer's output, the parsers of
packs and deltas beyond their own fuzz tests, and the dependencies. The bounds on a plan's entries have no test of their
own.
