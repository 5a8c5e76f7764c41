# A request that waits holds no place

Topic: refs and objects (replaced).

2027-01-04. Replaced by [flow control](flow-control.md), which counts processors, memory and the link each by itself.

## The problem

A place in a lane stood for processors and memory at once, and a request kept it while its client read or sent. An
independent check stopped all clones of a server with six slow readers. It stopped all requests with 4,100 that promised a
body and sent none: Go's HTTP server reads an unread body when the answer begins, and that read had no deadline. There
were separate stall guards in Git, LFS, the API, the console and the peers' calls, and each covered only its own reads.

## What was chosen

- **One guard around the whole server** measures every read and write, and drains unread bodies itself.
- **A place is given back** once a request has spent 2 ms on its client. The time adds up over its reads and writes, or a
  byte each millisecond would keep the place. Waits for another clone's history walk or list of tags give it back at once.
- **Memory is counted apart.** A heavy request reserves a little with its place, and is charged more once it knows
  the size of its plan, archive or answer. This replaced the lanes for long requests and large API bodies.
- **When the server is full, the subject with most gives way.** Any fixed share can be filled by two subjects, and a
  token and no token are already two.
- **Sockets keep at most 256 KiB unsent** on Linux, so that a write ends soon after a slow client has read as much.

These were rejected by argument, and not built. Giving the place back at every write would let each keep-alive start one
more computation. Writing answers to disk first would trade the lane for the disk, and copy every clone.

## Numbers

One server with `GOMAXPROCS=4`, on a busy machine; one token; `git clone --bare --depth 1` of 10 MB in 1,000 files, by
Git 2.39 and the newest Git in turn. One run each. No clone by Git failed in either build.

| median; slowest | before | after |
|---|---|---|
| alone | 0.19 s; 0.20 s | 0.25 s; 0.27 s |
| 100 at once | 2.1 s; 3.2 s | 2.4 s; 2.8 s |
| 40 at once, beside 100 that read at 20 KB/s | 58.8 s; 59.3 s | 0.9 s; 1.2 s |

The 100 slow readers kept that rate for 150 s and then read the rest. None was dropped, and the server had 23 MB of
anonymous memory.

## Two holes that a later review found

**Memory was reserved for the worst case.** A fetch of over 256 KiB reserved 80 MiB, and an API call four times the length
that it announced. Four stalled connections so used up a subject's 256 MiB, and all strangers are one subject, as are all the
jobs of a CI system with one token. Now a body is charged as it arrives. That is not enough, since gzip makes real bytes
cheap, so a request that finds its subject's memory full displaces the one whose client lags most. The credit that a long
push saves up does not count here, or 1 MB would buy ten minutes.

Charging by steps lets honest requests each hold a part and all wait for more. So a request that holds memory may grow whenever
the *others* are within the limit. The largest then always can, and the limit is passed by one request at most.

| an anonymous clone of 6 MB, one run each | before | after |
|---|---|---|
| behind 4 stalled fetches that sent 300 KB each | not done in 25 s | 0.2 s |
| behind 8 whose gzip inflates to 45 MB each | not done in 25 s | 5.2 s |

With the memory full of 256 clones read at 20 KB/s for 110 s, and others waiting, none was displaced and all ended whole.

**Temporary files had no total bound.** They are now charged to one budget as they are written. It follows the disk's free space,
since the cache shares the disk and has no limit by default. A subject may take three quarters: a half would refuse a lone push
that the disk can hold, which needs two thirds for these files and one for the cache. An upload is refused rather than made
to wait, since it would wait with its bytes on the disk.

| a file system of 400 MiB, and stalled LFS uploads of 432 MiB from one subject | before | after |
|---|---|---|
| left free | 0 | 100 MiB |
| another subject's push of 20 MiB | refused | accepted |
| a push of 120 MiB, once they have gone | accepted | accepted |

## What remains

Stalled readers are displaced only after 31 s, since an honest one can be silent for 13. Stalled uploads are not displaced from
the disk: they keep their subject's share until they are dropped as too slow. Two subjects can take all of that budget.

Memory is estimated, and small requests are only counted. One subject can have 256 clones under way on a server, and the
next waits even if the processors are idle. A place is still held during a wait for the bucket or a peer. Subjects take
turns by request, not by the time that they have used.
