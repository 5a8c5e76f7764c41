# Overloads of four shapes on six cores

Topic: storage and the cluster.

2027-01-10. The aim was that at three times the peak, for two minutes, no outcome is unknown, memory stays within `--memory`, and service is normal 2 s after the load ends.

## Method

Three servers of 512 MiB and two processors each, the stand-in store and the generator shared six cores of a busy machine, without TLS. Each row is one run. The peak of each shape was not measured: the rows show what was offered, and what was accepted.
A client that *repeats* sends again 100 ms after a refusal. One that *dials* makes Git's three requests on a new connection, and the others only post. An outcome counts as unknown whenever the connection broke, applied or not.
Nine bystanders with another subject pushed one ref twice a second, to the same repositories. "After" is their pushes from 2 to 7 s after the load.

| load | build | s | accepted a second | refused | unknown | p99, s | peak memory, MiB | after: failed; slowest, ms |
|---|---|--:|--:|--:|--:|--:|--:|---|
| 200 refs, 2,000 a second | 80e9dd3c | 15 | 312 | 1,351 | **5,953** | 4.0 | **592** | 0; 2,829 |
| 200 refs, 1,500 a second, repeating | 7393be71 | 120 | 259 | 80,108 | 37 | 9.1 | 446 | 0; 1,349 |
| 2 MB, 1,500 clients | before the wait for memory | 12 | 114 | 2,272 | **1,763** | 15.4 | 378 | 0; 99 |
| the same, dialling and repeating | 7393be71 | 25 | 77 | 84,117 | 0 | 18.1 | 401 | 0; 126 |
| 1 KB, 9,000 a second, dialling and repeating | 7393be71 | 120 | 264 | 1,040,313 | 0 | 3.6 | 446 | 0; 99 |
| 2,000 repositories, 3,000 a second, repeating | 7393be71 | 120 | 349 | 480,775 | **1,127** | 19.6 | 472 | 0; 132 |
| the same | with the credit of pushes in progress | 70 | 611 | 607,066 | 0 | 5.3 | 451 | 0; 117 |

- **The 37** equal the number of refusals that closed their connections without saying so. [That is fixed,](../bugs/fixed/overload-cuts-off-logged-pushes.md) and the run was not repeated.
- **A build ran beside the sixth row,** on the same cores. The last row's load was run twice more, when other work took most of those cores and as few as 40 a second were accepted.
  In the first, 483 were unknown. The credit was then off for a minute after any stall of the store, which we take for the cause, and it no longer is. The second had 215 in its first 40 s, and none in the next 40, after which it was stopped.
- **With clients that repeat, the accepted rate falls** as the run goes on: from 500 to 140 a second in the fifth row, and from 730 to 320 in the last. We did not trace that. Listings and logs grow, and refusals take the processors.
- **Large pushes wait for up to 19 s,** we think in the line for large memory, which refuses nobody while it moves. They were run for only 25 s.
- **With pushes of 60 KB** that folds could not keep up with, the bystanders of that repository were refused too: 56 of 132.

## The larger heap of format 10

[On eight servers](the-tail-at-full-size.md#on-eight-servers) the peak heap was half as large again as 81d06a91's. That did not show in two smaller pairs, with 100 pushes a second for 30 s.

| servers; `--memory` | peak heap, MiB: 81d06a91 | this build | most that was live in a profile, MB |
|---|--:|--:|---|
| 3; 4 GiB | 934 | 988 | 383; 381 |
| 2; 32 GiB | 1,478 | 1,459 | 449; 538 |

In both builds one server has nearly all of it, and half of what is live there is bodies of objects. The peak is about three times what is live, by the garbage that a busy server keeps.
The one cache that has grown is a repack's, which since 70026527 has as much again for large bodies: up to 192 MiB more for each job. That could explain the difference, but no profile shows it, so nothing was changed.
