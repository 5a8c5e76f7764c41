# One identity of the store, and connections that outlast a burst

Topic: storage and the cluster.

2027-01-08. This stands. It follows [many small repositories](many-repositories.md).

## The problem

A server kept 32 idle connections, and each new one read `cluster/id`. Small repositories need hundreds at once, in bursts. So a busy server
opened and checked over a thousand connections a second, and four servers read that key up to 6,900 times. The checks after answers had already moved to a witness, by other code.

## What we changed

Gains are on four busy cores that also had the store and the load. They are single runs unless there are two figures.

| change | gain by itself |
|---|---|
| One `Identity` for both kinds of check. A pool of our own, which keeps any number of connections for a second or two, and 32 for 15 s. Each request runs on its caller's goroutine, with no second `http.Transport`. | 150 to 179 loops a second for each core, with the next row. We did not time the three apart. |
| A signer of our own (a659ddc7). **Not kept.** | 4.0 µs in place of 7.8, which is under 1% of a loop, for 110 lines. We had expected the signature to matter. |
| The next check leaves 5 ms after the last, and does not wait for its answer. | At 250 creations and forks a second, a first push took 97 and 98 ms, from 110 and 112. It costs 0.8 reads more. |
| The operator's pages have 10,000 repositories, and each thousand is listed while the last is read. | 7,400 and 7,700 names a second became 8,200 and 9,300. With the pacing of garbage collection and that hour's other changes, 10,300 and 10,700. |

The first version of overlapping checks only shortened the turn. Callers whose check was already in flight then began others, and 43% still waited too long.

Each server reads `cluster/id` once in 2 s at any load. It can save up eight reads, or fewer in a fleet of over 31. So 400 servers make 200 a second, and 400 in the worst one.
An id that changes while the server's own entry stays is now seen on a new connection only within those 2 s.

## What we measured

`kedge-lab many --repos 50000 --s3-limits` on the reference store, c5a98613 and 751e48b9 in turn, on a quiet machine of 32 cores. Four servers had two cores and 8 GiB each.
Phases lasted 4 to 8 s, so no rollups were written. The new build has that hour's other changes too. No answer was wrong, and no outcome unknown.

| | before | after | target |
|---|---|---|---|
| 1,200 loops a second offered: finished | 704, 843, 761 | 1,165, 1,170, 1,135 | |
| for each core | 116, 155, 140 | 218, 215, 203 | **250** |
| 2,000 offered: finished | 576, 786, 615 | 1,384, 1,750, 1,398 | |
| for each core | 107, 120, 105 | 214, 244, 201 | **250** |
| 6,000 offered: finished | 653, 907, 853 | 1,198, 1,508, 1,332 | |
| as a share of those at 2,000 | | 87%, 86%, 95% | **90%** |
| the next 5 s, at 1,000: failed | 0, 342, 881 | 0, 0, 4 | **0** |
| their p50, ms | 1,482, 164, 357 | 117, 101, 115 | |
| 530 creations and 530 forks offered: finished | 1,027, 1,013, 1,022; six failed | 1,041, 1,020, 1,033 | 1,000 |
| reads of the busiest key in a second | 1,477, 1,465, 1,127 | **503**, 486, 482 | 500 |
| p50 of a creation; of a fork | 129, 126, 127; 231, 228, 226 | 100, 101, 102; 160, 161, 161 | |
| listing 56,000, s | 14.0, 13.7, 14.5 | 5.7, 6.3, 6.8 | |
| 3 million, extrapolated, minutes | 12 to 13 | 5.1 to 6.0 | **5** |
| visiting them with no limit on the rate, s | 9.0, 10.2, 8.5 | 6.2, 6.1, 6.1 | |
| 3 million, extrapolated, minutes | 8 to 9 | 5.5, or 50 at the default rate | 60 |

None of those repositories was idle yet, so the sweep collected none. These are on four cores that were not quiet, with three servers:

| | measured | target |
|---|---|---|
| the generator's quiet push; its first push, p50 in ms at 20 a second | 65; 89 | 75; 90 |
| real Git's, medians of 21 | 81, 78, 81; 111, 109, 112 | **75; 90** |
| the same before | 79, 79, 81; 120, 112, 114 | |
| 70 cold clones, 85 s after 3,700 pushes by Zipf to 300 repositories: requests each, with the idle cluster's own | 6.0 | 6 |
| their p50; p90; p99 | 47; 58; 80 | 60 |

## The bottlenecks

- **Loops.** The profile is still flat. Before garbage collection was paced it took 8 to 18%. The ten calls to the store took 22%, Git's handlers 13%, the scheduler 7 to 10% and growing stacks 5%. The next gain is fewer calls.
- **Overload.** The servers' cores are full, and refusals outnumber loops by three to one. Admission also swings between 400 and 2,400 a second. We did not profile it.
  As an overload begins, new connections read a server's own entry up to 1,374 times in a second.
- **The busiest key** is now the template's index, which nearly every fork reads.
- **Listing** reads every index, at about 0.13 ms of one server's processors each.
- **A quiet push** is two reads and a write, and Git itself takes over 20 ms. It still makes **6.9 reads, for a target of 4,** and we tried nothing on that.
  The listing's read, the POST's and one read-back are needed by the rules of committing, and rollups and upkeep add 1.9. So a committer that remembered its last write would only reach 4.9.
- **A first push** still waits for three checks: two after reads that find no index, and one after the swap that makes it. A check that is sent beside its read would save 10 ms each time.
  But a gateway that changed stores between the two would then pass, and pushes share their reads with fetches, whose "not found" must be right. We did not build it.
