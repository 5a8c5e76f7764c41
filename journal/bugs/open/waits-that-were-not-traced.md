# Some long waits were seen once, and never traced

2027-01-09. **Open.** Class: crash or hang.

- **Found by:** [The run at full size](../../measurements/full-size.md), and independent checks under faults.
- **Showed:** These, each on an earlier build.

  | wait | since then |
  |---|---|
  | 14 depth-1 clones, one in 500, [got no byte in 30 s](../../measurements/full-size.md#the-loop). | Two causes of that symptom were staged: [no room for the snapshot pack](../fixed/shallow-clone-without-room.md), which is fixed, and [a store that throttles](../fixed/blocks-starve-the-log.md). Nothing shows that either was that run's. Beside two full clones, 20 on a cold server with a fifteenth of 1.56 GB all began in 0.3 s. So did 240 [during a `gc` of 6.2 GB](../../measurements/small-cache.md). So did 24 on four overloaded cores, beside a clone with no graph and the upkeep of 2.9 GB. |
  | At format 9, [one depth-1 clone of 7,328, and 794 sparse checkouts of 6,750 beside 6,000 pushes a second,](../../measurements/full-size-of-format-9.md) took over 30 s. | The checkouts were run again, with every tree, and 6,422 timed out. That was traced: [there was no snapshot pack yet](../fixed/checkouts-after-an-import.md), and [an overload of long requests finishes few](overload-of-long-requests-finishes-few.md). Nothing shows whether the first run lacked one too. The clone was not run again. |
  | A fetch [took 24 s](../../reviews/cheap-forks-and-collection-under-faults.md#failures) on a cache of 1 MB whose packs had been swept. | In one more run of that drill, on four servers, the slowest request took 4 s. |
  | A revocation [took 9.7 s](../../reviews/final-drills.md), and a creation and some fetches 8 s, under mixed faults. | Not staged again. |
  | On Ceph, [43 requests waited over 15 s](../../measurements/ceph.md), and 25 failures were put down to Kedge. | Not run again. |
  | With forks, the servers' processor time [rose from run to run](../../decisions/cheap-forks.md#what-is-left) on one bucket. | Not run again. |
  | [Several servers committed](../../measurements/full-size-rehearsal.md) in a failover's first three seconds. | Not staged again. [Overload makes rivals too](overload-slows-the-committer.md). |
  | On 18 and 19 servers under faults, [seven pushes through healthy ones ended unknown](../../reviews/format-8-checked.md#the-checks) after 12 s. | Three more runs did not repeat it. The machine was overloaded. [A later one](../../reviews/third-session-checked.md#the-checks) failed 86 requests of 55,882, as one healthy replica stood still for 12 s. Two causes of such outcomes were staged since: [a peer that has lost the store](../fixed/replica-waits-for-a-stuck-owner.md), and [overload alone](overload-slows-the-committer.md). A paused peer caused none in two runs. |
  | Pushes at 250 a second through a total throttle of 4.5 s [got 98 refusals and 10 unknown outcomes](../../reviews/third-session-checked.md#the-checks). | None failed in nine more such throttles, on one, three and eight servers. |
  | At the end of ten minutes at 20,000 pushes a second, [3,841 fetches timed out](../../measurements/where-the-time-goes.md#thousands-of-pushes). | Not run again. |
  | A server with `--idle-after 8s` [kept 2 MB of an idle repository](../../reviews/final-check-of-format-9.md) for over 60 s, beside sweeps. | Not seen again. |
  | Everything [stood still for 15 s](../../reviews/faults-without-a-script.md) as a committer resumed, probably through the machine. | Not staged again. |

- **Cause:** Unknown. A request now [logs what it awaits](../fixed/long-request-says-nothing.md) after 15 s, so the next such wait should name its own.
- **Test:** None could be made, since no trigger is known.
