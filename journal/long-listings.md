# Listing 100,000 tags at every fetch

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

## Where it stands

The target of 500 ms is missed. In a burst the servers spend most of their time writing to sockets, the generator spends
as much reading them, and together they want more than the machine's 32 cores. The run of 6.5 s used 12.6 cores where
others use 7, and is not explained. Not tried: `sendfile` from the remembered sections, and a generator on another machine.

A view avoids all of this, and so does `--no-tags` for fetches.
