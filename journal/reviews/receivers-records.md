# Receivers' records, the shorter loop and the indexed history

2027-01-08. An independent check of [the changes to the log](../decisions/loop-at-its-floor.md) since abd8f0d4, by a model that wrote none of them.

## Found

- [The same few logs got all of a server's polls](../bugs/fixed/polls-starve-some-logs.md).
- [While the tail was nearly full, every push read the whole index](../bugs/fixed/busy-tail-costs-each-push-a-read.md).
- No schedule of the simulation could reach a receiver's record, which takes 33 pushes at once on one server. `TestSchedulesWithRushes` now does, and catches a planted bug in 5 of 16 schedules.
