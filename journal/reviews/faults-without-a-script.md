# Faults that had been described, but never staged

2027-01-05. An independent check tried each, on a shared machine at a load of over 100. Two showed.

| fault | what was run or read | what the tree does |
|---|---|---|
| Damage that comes and goes | A byte of a push's temporary file was wrong only while it was copied. | **It showed,** and is [fixed](../bugs/fixed/damage-that-comes-and-goes.md). By reading, a repack verifies its output, and uploads are read through checks. Such damage can still fail a request. |
| A damaged scratch table crashes the server | A push of 60,000 objects, with its tables on the disk. In 79 runs, at moments spread over the job, 4 KiB of each mapped scratch file but the packs was overwritten with noise or zeros. | No crash and no hang. 66 ended with "this server's disk damaged a temporary file", and 13 with the right pack. [The guard](../bugs/fixed/cache-cut.md) caught the panics. Repacks were not tried. |
| A full cache refuses requests | A server with a cache of 1 MiB and 256 MiB of memory. | With 60,000 refs, which is like the case that was seen, five clones and a push succeeded. A full clone of 1.3 million objects **was refused.** That is [open](../bugs/fixed/cache-smaller-than-an-index.md), and the refusal is now clear. |
| Every cache is wiped at peak | `kedge-lab bench --field --servers 3 --event wipe --duration 40s`, once, on a small history. | 38 requests failed at the kill, none from 1 s after it, and no answer was wrong. The old cause is gone: a server [no longer downloads whole packs](../decisions/one-cache.md) first. [With 400 servers](../measurements/fleet.md#the-busy-repository) none failed after 6 s. It has not been run on 30 GB. |
| 300 servers with no peers time out | Not run: it needs many machines. | [A later run](../measurements/fleet.md#no-peer-traffic) carried the load with no failure, once the stand-in's one link was out of the way. So it was the store's capacity. Over that link it is still expected to fail. |
| [A hang of 85 s in a test of relays](../decisions/end-to-end.md#a-hang-that-was-seen-once) | Its successor, `TestColdServerAnswersForALargeRepositoryItself`, five times. | No hang. [Relays are gone](../decisions/no-relays.md), so the cause cannot be found. |
| [All stood still for 15 s as a committer resumed](../decisions/fault-check.md#mistakes-in-the-check) | `kedge-lab bench --servers 3 --fault pause --fault-for 20s`, once. | No push through another server took over 458 ms. Two on the paused one were told that their outcome was unknown. In the old case the store and the recorder's own timer stopped too, which points to the machine. It stays unexplained. |
| Two requests failed in benchmarks' warm-ups | The two runs above. | No request failed apart from the faults. The old runs' records are gone, so they stay unexplained. |

In the wipe, Git said "Authentication failed" for a good token. Git says that whenever a server goes away just after its challenge, as a stub showed.
In eight more wipes of three servers, all 5,813 answers to a good token were 200.
