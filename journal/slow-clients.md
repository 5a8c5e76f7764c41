# A request that waits holds no place

2027-01-04. This decision stands. It is a first step toward counting processors, memory and the link each by itself.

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

## What remains

Memory is estimated, and small requests are only counted. One subject can have 256 clones under way on a server, and the
next waits even if the processors are idle. A place is still held during a wait for the bucket or a peer. Subjects take
turns by request, not by the time that they have used.
