# Every seed of the simulation replays exactly

Topic: checking.

## The problem

17 of 25 schedules replayed exactly, and the number of seeds went by the number of cores. So CI ran other schedules each time, and a rehearsal said little about the real run.
A failure that showed once could not be counted on to show again.

## What Go leaves to chance

Each was found by printing the stack at every random choice, and comparing two runs of one seed. Each row adds to those above it.

| change | seeds that differed |
|---|---|
| None | 8 of 25 |
| One stream for the order of maps, selects and tied timers. No preemption, and no handing on of the processor in a system call. Garbage is collected between instants, and pools are kept. A context's children are cancelled in the order of their making, shuffled. | 19 of 68 |
| Each process has a temporary folder of its own. | 3 of 136 |
| A map hashes the order in which it met a pointer, and not its address. That replaced the edit of `context`. | 1 of 400 |
| Packages that draw a random number as they are initialised get the same one. | none of 400 |

The edits are an overlay on the runtime, in `lab/sim/exact_test.go`. The product is not changed, and no test on the real clock uses them.

## Wrong guesses

- That the timers were the cause, as the package's comment said. The first attempt fixed them, and was no better: all processes now chose the same name for their temporary folder, and those that lost drew again.
- That only `context` has a map of pointers whose order matters. The store's monitor has one too. To mend each such map would have left the next one to fail CI by chance, so the hash was changed instead.
- That the last seed showed uninitialised bytes in a snapshot pack. It was the pack's salt, which is drawn before any test begins.

## What it costs

The runtime and all that the simulation imports are compiled once more, which takes about three CPU-minutes. An edit that no longer matches a new Go fails with the text that it sought.
Under the race detector, which shuffles goroutines on purpose, schedules run on the ordinary runtime.

One test repeated a seed twelve times *because* its replays differed. It now skips 0 to 11 of the runtime's choices first, and so has twelve fixed orders.
