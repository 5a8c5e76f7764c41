# The console renders hostile text on a leash, and keeps no history

Topic: around Git.

## Markdown and highlighting

The console runs in the process that commits pushes, and anyone who can push chooses what it parses. The first idea
was that a limit on a file's size would be enough. It is not. These are the `bombs` of
`internal/server/console/markup/markup_test.go`, none over 120 KB, each timed once on a busy 32-core machine: through
goldmark as it comes, with its GitHub extensions, and through `markup.Markdown` with no deadline.

| input | goldmark alone | its output | refused by the guard after |
|---|---|---|---|
| a table of 2,000 columns and 2,000 short rows (12 KB) | 2.2 s | 40 MB | 1 ms |
| one long definition, referred to 10,000 times | 3.3 s | 600 MB | 61 ms |
| `>` repeated | 8.6 s | 3.2 MB | 0.1 ms |
| `[a](` repeated | 9.4 s | 120 KB | 886 ms |
| `*a_ ` repeated | 13.3 s | 120 KB | 2 ms |
| `- ` repeated | 15.5 s | 1.3 MB | 5 ms |

A timeout alone would free the request and leave the work running, since a goroutine cannot be killed. A child process
can be, but costs a start for each page; that was not built. Instead, parsers that match nothing run ahead of
goldmark's own. They look at the context, and count the things that one step could not be interrupted in. The loop
over chroma's tokens looks at the context too: over 38 lexers and 7 repetitive inputs of 128 KiB, with a deadline of
200 ms, the slowest stopped after 232 ms.

That covers the inputs we thought of. For the rest, all rendering first shared two slots, which work kept until it
had really stopped. That cost an attack only two cores, but one client could keep both, even while it only waited for a processor, and every other visitor got plain text.
Since 2027-01-05 a parser's steps count as [long ones](route-costs.md): accounts take turns at them, on a third of the processors. A page falls back to plain text at its first step after two seconds.

Linking chroma adds 15 ms and 2.7 MB of allocation to every start of the program (`GODEBUG=inittrace=1 kedge --help`).

## The cluster's plots

A history in each server would need a timer that runs when nobody looks. Or, if it were filled on demand, a load
balancer would scatter the samples over the servers. So a report holds only running totals, any server can give one,
and the browser keeps the differences. The price is that plots start empty. Prometheus is the place for yesterday.
Only this design was built.

## The live timeline

[Polling has replaced the stream](console-tells.md), and a search now matches any part of a name.

Sending every event would be 250 rows a second at the reference load, and a backlog for a slow reader. The stream sends
the newest 50 at most twice a second, and says when it has skipped some. They are still there under "Older".

## What pages cost

Medians of 21 requests by `curl`, to one of five servers of `kedge dev`, whose store takes 10 ms to read, during
`kedge-lab bench --refs 2000000 --pushes 250 --reads 333`:

| page | time |
|---|---|
| branches that start with `agent/`, 100 shown | 17 ms |
| branches that start with `main` | 12 ms |
| the log | 14 ms |

Most of each is the read that confirms the copy. Searching is by prefix because that is a seek in the ref tables,
where a search for any substring is a scan of them all.
