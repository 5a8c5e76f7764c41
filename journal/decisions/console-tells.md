# The console's live pages poll, and every list says where it ends

Topic: around Git.

2027-01-08. An independent check used the console as an operator would, and found that it
[hid trouble](../bugs/fixed/console-hides-trouble.md), [cut lists](../bugs/fixed/console-cuts-lists.md) and
[went on after sign-out](../bugs/fixed/live-log-outlasts-sign-out.md). Of the options below, only those that were chosen were built.

## The live log

The session is a cookie, and no server keeps it. So a stream on one server cannot learn of a sign-out on another.

| option | what it leaves |
|---|---|
| Tell the other tabs, by `BroadcastChannel` | The server goes on sending. A server that hangs needs a second fix, a watchdog. |
| Tell every server to end that token's streams | 400 calls for a sign-out, and the watchdog still. |
| End each stream after a minute, or use long polls | The request that is open at the sign-out still delivers. |
| **Poll once a second** | An event is up to a second late, where it was half a second. Each poll is a confirmed read, and counts toward its token's rate of requests. |

With polling, both live pages share one loop, which has the deadline and the banner. The stream, its keep-alives and its part in a drain are gone.
The cluster page had polled already, and it was wrong to think that enough: a `fetch` to a paused server neither fails nor returns.

## Servers that are gone

The page listed the servers that its own could reach, and the browser remembered those that dropped out. A page that was opened later knew nothing.
The bucket's entries would not do either, since a server that stops removes its own. So the roster remembers for an hour whom it dropped.
Each answer to a survey names up to 16 that its server misses, which tells a server that started later, and shows a partition that the surveyor is not part of.
A server that was taken away on purpose is listed as stopped for that hour, since nothing tells it from one that should have come back.

## Search

A prefix is a seek, but nobody expects `kedge` to miss `acme/kedge`. An index of names would be a second thing to keep right at each creation.
So text with no slash scans: at most 16 listings of 1,000 names for a page, which then says where it stopped. Three million repositories would take 188 pages,
so there one must know the owner. Branches and tags are scanned to the end, as the API's `search` does. That was not timed on 2 million refs.
