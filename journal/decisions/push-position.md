# How a push's POST learns the position of its listing

Topic: around Git.

## The problem

Git's POST repeats nothing of its listing but the URL, so [the listing was redirected](../bugs/fixed/reposted-push.md). Fixes for credential helpers, proxies and
older servers had grown that into three redirects, a probe, and six spellings of the position. A push made six requests, and Git warned of a URL of up to 440 characters.
Behind a proxy that asks for the password itself, it [still had no position](../bugs/fixed/helper-push-has-no-position.md).

## What was tried

These were prototypes on 5935a5c, with real Git behind a balancer that pools connections, on a busy repository.

| | requests | applied twice | given up, and applied late | its price |
|---|--:|--:|--:|---|
| 5935a5c | 6 | 0 of 40 | 0 of 40 | The warning, and five set-ups that fail or are unsafe. |
| three bits in the capabilities that Git echoes | 3 | 0 of 40 | **31 of 40** | 11 of 80 deliberate repeats need a retry. |
| no position: refuse what is ambiguous | 3 | 0 of 40 | 0 of 40 | With a shared token in a helper, 77 of 80 repeats need a push option. |
| the position stays on the connection | 3 | 0 of 40 | 0 of 40 | It cannot be inferred. Guessing "direct" applied 40 of 40 late, behind a proxy that sets no header. |
| one spelling, and no probe | 5 | not run | not run | `credential.useHttpPath` fails. |

## The choice

The last three, each where it is safe.

- With `--own-connections` the connection remembers its listing for one POST: three requests, as with stock Git. A proxy's header turns that off for the request. So do [JGit and go-git](../bugs/fixed/position-on-another-connection.md).
- Otherwise the first request is redirected to `/~SEAL`, and nothing else is: four requests. This **gives up `credential.useHttpPath`** behind an HTTP proxy.
  Only slashes and escapes vanish from the path by which Git asks, and those were the spellings that proxies broke.
- A POST that should have a position and has none may be as old as the retention window. It is refused if, in that window, one of its refs has left its old value,
  its landing's branch was rewritten or had that source, or the name was deleted. The refusal prints `-o kedge-since=POSITION`.

The last needs the retained changes by ref, and the prototype's scan cost 60 ms. So a history segment of over 32 KiB now ends in the sorted 32-bit hashes of each
ref with the value that it left. It is in the same file, so sweeps, holds, `verify` and `repair` need not know of it. Searching a day of 7 million pushes reads 28 MB of
those, and took 4.8 ms from memory (`BenchmarkFindNothingInADay`). Segments of format 4 have no index, and are scanned until they expire.

Not built: a table like those of refs, which would cost every push an insertion and every replica a download, for a question that is rarely asked.

A wrong guess: that a lost position needs only that refusal. When libcurl posts again on a new connection, the copy has lost its label too, and Git would
say "rejected" of a push that was made. So for such a POST the same change by the same subject counts as its copy, and the outcome is called unknown.
