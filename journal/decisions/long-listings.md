# Listing 100,000 tags at every fetch

Topic: refs and objects.

## The problem

Without a view, `git fetch` asks for every tag, and `git clone` for every branch. At the reference load that is 42
million lines, or about 3 GB, a second. The first version scanned the ref tables and encoded each line, in the lane that
clones use. It saturated: the loop's p99 was infinite, and 3 s even with `--no-tags`.

Listing less was not an option, since a fetch must be shown what it asks for. Nor was remembering whole answers, since
the branches change thirty times a second.

## What was tried

A listing is cut into *sections* before each name whose hash has a certain form, so a change moves no other cut. The
bytes of a section are remembered under a *stamp*: the identities of the tables that have a name in its range. A range
that the overlay touches has no stamp, and is scanned. Checking a section costs one seek in each table.

`kedge-lab bench --scale reference --plain`, 20 or 30 s, one run each. The machines differ and were shared, so only large
differences mean anything.

| version | machine | loop p99 |
|---|---|---|
| scanning, in the clones' lane | shared | infinite |
| sections on disk, and a lane of their own; 8 processors a server | noisy host; shared | 1,512; 910 ms |
| the same, 16 and then 32 processors a server | shared | 537; 682 ms |
| sections of tags in memory too, 16 processors | shared | 486 ms |
| the same (`403bff0`) | quiet | 636; 6,528 ms |

That missed the target of 500 ms. In a burst the servers spent most of their time writing to sockets, the generator spent
as much reading them, and together they wanted more than the machine's 32 cores. The run of 6.5 s used 12.6 cores where
others used 7, and is not explained.

## Sending them

Sections now stay in the mapped memo file, are checked there, and go out by `sendfile`, in HTTP chunks that are written
past package `http`. That freed the 20 MiB of heap allowed for tags. The generator also reads lines straight from its
buffer, with the same checks. But `sendfile` gained far less than it should: 0.46 ms of CPU for each megabyte.

`perf` showed why. This kernel's congestion control is BBR, which paces even loopback, with timers that are costly in a
virtual machine. A throwaway program sent 7 MB on each of 600 new connections, three at a time. The reader's figures
include a loop that stands in for parsing.

| CPU for 7 MB, ms | sender | reader |
|---|---|---|
| `write` | 3.2 to 4.0 | 5.5 |
| `sendfile` | 2.2 to 2.3 | 7.6 |
| `sendfile`, Reno set on the accepted socket (`3b5c5d4`) | 2.2 to 2.4 | 7.2 |
| `write`, Reno set on the listener | 2.3 to 2.5 | 5.0 |
| **`sendfile`, Reno set on the listener** | **1.0 to 1.1** | **4.7** |
| the same, with a send buffer of 4 MiB | 0.9 | 4.7 |
| the same, in one call; from a file in memory | 0.9; 1.2 | 4.6; 4.9 |
| the same, with `TCP_NOTSENT_LOWAT` of 128 KiB | 2.2 | 5.3 |

The wrong guess was that an accepted socket could be changed: it stays paced. So a port that is bound to loopback now
chooses Reno before it listens. That helps behind a proxy on the same machine, and in this benchmark. It does nothing
for a port on a real network, where the choice is the operator's.

| `--plain --warm-up 13s --duration 30s`, one run each, on a shared machine | loop p99 | fetch p99 | server cores |
|---|---|---|---|
| `sendfile` (`3b5c5d4`) | 521 ms | 222 ms | 6.9 |
| and no pacing (`6c859f7`) | 257 ms | 104 ms | 6.2 |

Compressed sections were built [later](compressed-listings.md). A made-up listing of 100,000 tags shrinks from 6.9 MB to 2.6, but takes the client
35 ms to inflate, so it would pay only on links under about 1 Gbit/s.

A listing of the tags still costs the server about 3 ms, a third of it for the CRC. A view avoids all of this, and so
does `--no-tags` for fetches.
