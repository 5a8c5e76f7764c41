# An independent check of trusted writes

2027-01-09. This stands. It was made on the real programs, by someone who wrote none of [that change](../decisions/trusted-writes.md).

## Found and fixed

- [A fork by a server of format 8 could lack its parent's last record](../bugs/fixed/old-servers-fork-lacks-a-record.md), if a new server committed it.

## What held

- Three servers took pushes of 100 bytes to 300 KB, while writes of records failed, landed late or lost their answers, and five times a server was killed as its records hung.
  That ran with no, one and two servers of f9f247db. On wiped caches no acknowledged push was missing, and `verify` passed.
- A receiver's look was kept waiting, with and without its process stopped, while the pack was merged, collected or purged, or its repository erased. Each push was acknowledged, and nothing was held.
- A look that met errors, throttling, cut connections or silence held nothing.

## What it costs

- A look that the store keeps failing is retried, and delays the push's answer by about 9 s.
- By the code, a committer of format 8 declines each record that a new receiver has stored, since it names no write. The receiver then sends the proposals themselves. That was not timed.
