# The audit trail is files outside the log, written before events expire

Topic: upkeep.

2027-01-10. This stands.

**The problem.** One window bounded both undo and the record of who changed which ref. A window of 90 days would keep 90 days of garbage. The record had to last without its objects, and cost no read or push anything.

**The options.** Only the last was built. The figures of the others are estimates, for 250 pushes a second.

| option | what decided it |
|---|---|
| Keep expired segments of history in the manifest | 90 days are 2 billion events, or over 10,000 segments. Every checkpoint would write their links, and every server would read them. |
| Link one catalog of such segments from the manifest | The sweep, pins, verify, repair and the copy would each have to read it, and its loss would stop them all. The trail would also end with its repository. |
| Write a record with each push | It is one more request for each push. |
| Copy events to files that no log links, just before they expire | Nothing that serves Git changes, and no entry or manifest gains a field. |

**How it stays whole.** Four entries give events up: a `Condemn` that expires, a `Forget`, a `Purge`, and a `Fork` that replaces its deletion. Whoever proposes one first writes those events. So a reader who takes a snapshot and then lists the files misses nothing. A file that is written twice does no harm, since the reader goes by position. An attempt first lists what is there, so a collection that is overtaken does not copy gigabytes again.

**What it costs.** A collection that expires events makes one listing, and for each 4 MiB one read of the age counter and one write. The sweep of all repositories lists `audit/` once, and so does each pass of a copy. A small repository that only grows is never collected, and gets no file. A file of 102 records, nearly all commits to new branches, took 9,270 bytes. The trail has not been run at 250 pushes a second.

**Age.** A file goes only when the counter and the store's clock both say so. The counter alone will not do: one that is begun anew starts at the time of day, and so jumps over all the time in which no server ran.

**The setting is the bucket's,** and no server's flag. With a flag, one server that was started without it would delete 310 of 400 days. No token can shorten it.

**A loss is shown by a note.** At first nothing linked the files, so [the loss of one was silent](../bugs/fixed/lost-audit-file-is-silent.md). That entry has the options.

**What was given up.** There is no index by ref or actor, so a query reads every record from its first day on.
