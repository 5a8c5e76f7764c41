# What gives way at ten times the load

Topic: refs and objects (its lanes are replaced).

The lanes described here have been replaced by [flow control](flow-control.md), and the stretch has [been tried again](five-thousand.md).

## The problem

At 2,000 pushes a second, with bursts of 6,000, the servers did not just queue. They got slower as they went: the heap
reached 700 MiB, and the list of packs 57,000, where a fold should keep it under 10,000.

    kedge-lab bench --start bin/kedge --scale reference --tier reference --warm-up 13s --duration 20s \
        --git-loops 0 --branches 20000 --pushes 2000 --large-share 0.00125

Every row is one run on 32 cores that also hold the generator and the store, and whose host was at times short of CPU.
So the packs and the heap mean more than the latencies do.

| step | at 2,000: packs; heap; loops failed | at 2,500: the same |
|---|---|---|
| `5785a0f` | 57,879; 699 MiB; 232 | 71,115; 876 MiB; 2,277 |
| a backlog slows nothing else (`aaeb201`) | 7,878; 349 MiB; 252, and again 7,056; 305 MiB; 0 | 9,474; 341 MiB; 1,270, and again 16,604; 475 MiB; 2,544 |
| only finished waiters are woken (`f846a88`) | 8,066; 305 MiB; 284 | 8,495; 327 MiB; 805 |
| fewer turns at the lock (`ae709ad`, removed) | 9,163; 321 MiB; 0 | 14,768; 406 MiB; 3,092 |

## A backlog that fed itself

Three costs grew with the number of packs, and all three slowed the fold that would have cut that number.

- A merge looked each object up in every input, several times. It now builds one table.
- Packs of over 511 objects were searched one by one, and creating 20,000 branches leaves hundreds of those. Packs of up
  to 4,095 now share an index.
- Each fetch added up the sizes of all packs, to choose its lane.

## The lock

In a burst, some 30% of the machine was idle while a thousand goroutines of the busiest server waited for mutexes. Each
change of the copy woke every waiting push, to take the lock and look for its verdict. Now whoever makes the change
looks for them. That may have helped, within the noise. We then guessed that fewer turns at the same lock would do more,
and saw nothing. The waiters were spread over five locks by then, which looks like a lack of processors, not of locks.

## Where it stands

The stretch is missed. A burst of 7,500 pushes and as many fetches needs more than this machine has: the generator
itself starts requests 150 to 300 ms late. The profile is flat, with system calls at 17%, and memory management at 19%.
Between bursts, 2,500 a second are carried with a median under 200 ms. Not tried: a generator on other machines.
