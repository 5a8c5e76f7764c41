# Long listings are compressed ahead of time

Topic: refs and objects.

2027-01-05. This stands. It adds to [remembered sections](long-listings.md).

## The problem

Clients that choose no view are sent 3.3 GB of refs a second at the reference load. Without TLS the kernel sends remembered sections from their files. With it, each byte is copied
and encrypted, and on a real network it fills the link. Protocol v0 and a push's listing had no sections at all, and read every ref for each request.

| option | |
|---|---|
| Compress each answer | 100 ms for the tags alone. |
| Remember each section as a gzip file, and join those | Git's HTTP library reads only the first. |
| **Remember each as deflate blocks, and splice those into one stream** | Chosen. A section's CRC is kept with it, and the stream's is worked out from those. Whatever is not remembered goes in stored blocks. |

One lister now writes all three kinds of listing. A section that one request is deflating is sent as it is by the others, so a cold server does not do that work many times.

## Measured

One server with TLS, curl's history and 2 million more refs, on a busy machine. The CPU includes the handshake.

| | MB, plain; compressed | server's CPU in ms, plain; compressed | the first request's |
|---|--:|--:|--:|
| all tags | 7.4; 2.9 | 17; 10 | 60; 160 |
| all branches | 42; 16 | 48; 25 | 180; 810 |
| all refs | 146; 57 | 200; 103 | 610; 2,970 |
| all refs in protocol v0, which used to cost its first request's each time | 147; 57 | 202; 85 | 630; 2,500 |

Real Git's fetch over loopback took 648 and 651 ms with 2.39, and 564 and 610 with 2.55. So compression serves the server and the link, not the client.

## Wrong guesses

- **"Loopback has no link, so it needs no compression."** The first build (`715a325`) followed that. Under field conditions on one machine it used 18.7 cores, and 1,463 requests failed.
  Encryption is paid by the byte too. Now only a client on the same machine without TLS gets plain bytes.
- **The generator cannot inflate 3.3 GB a second** beside the servers, though real clients would each bring a processor. It now cuts a stream at each flush, and knows a piece by its hash.

## What is left

A section in which any ref has changed since the last checkpoint is read again for each request, and is not compressed. The lab's live branches lie together. Writes that are scattered over all the names would leave little to remember.

## Under load

Field conditions on one machine, at the reference load, for 20 s. [performance.md](../measurements/earlier-builds.md#plain-urls) has the command and every figure of the second row.

| small loops' p50 / p99, ms; failures | views | the active view | everything | one such loop alone |
|---|---|---|---|---|
| Not compressed. History of real shape, just loaded, so upkeep was busy; one run each | 247 / 1,046; 0 | 163 / 364; 0 | 5,852 / infinite; 1,463 | 746 / 815 |
| Compressed. Linear history; the medians of three | 123 / 201; 0 | 156 / 296; 0 | 703 / 4,748; 6 | 605 / 664 |

The histories differ, and so do other changes between the builds, so the rows show only that the collapse has gone. **The targets are missed:** 220 ms with the active view, and 1.5 times the loop alone with no failure.

- **Everything.** The median is close to that of a loop alone. The tail is the bursts, in which the machine had no processor to spare. The generator still reads 47 million lines a second.
  This row needs load on other machines, which we did not run.
- **The active view** adds 32 ms to the median, which is the generator's wait for 5,000 refs and 480 KB, and about 95 to the p99. We did not trace the latter. A push's short listing is made afresh each time,
  at 4 ms on a busy machine, and the favoured server makes 280 a second in a burst, so that is where we would look. A shorter listing would refuse first pushes to live branches.
