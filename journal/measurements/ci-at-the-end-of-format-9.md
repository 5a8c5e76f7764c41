# What keeps CI over 12 minutes

Topic: checking.

2027-01-10. CI takes 21 to 24 minutes on 32 cores, and its target is 12. Its jobs use about 30,000 s of processors, which is over 15 minutes even if no core is ever idle.

| job | seconds of processors |
|---|--:|
| the simulation | 12,600 |
| the tests | 6,800 |
| the race detector | 8,500, with its builds |
| the packages | 1,500 |

We profiled 20 schedules of the simulation for something to cut. No function has over 3.2%, allocation has 13% in all, and decoding has 13%. A child's start takes 12 ms of about 500. So only fewer seeds would reach the target, and that is a looser test: the one [wrong answer](../bugs/fixed/applied-push-called-overtaken.md) of this day showed in one seed of 1,600.

One wait was needless. A hunt for a planted bug tried its seeds in batches, and one schedule that the bug made spin held its batch for up to 20 minutes. It no longer waits for that.

The code's size missed its aims too: 148,956 lines, 1,732 numeric constants, and 126 methods on `wal.State`. That type is still both the stored format and the rules, and splitting it was not tried in the format's last day.
