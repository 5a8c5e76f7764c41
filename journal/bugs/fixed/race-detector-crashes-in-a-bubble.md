# The race detector crashed in a test with a fake clock

2027-01-08. **Fixed.** Class: test.

- **Seen:** once, in CI's run of `internal/server`: `ThreadSanitizer: CHECK failed: tsan_rtl.cpp:282`. It was no report of a race.
- **Cause:** Go 1.26.8 runs every timer of a `synctest` bubble under one context of the race detector. A timer that is already due when
  its channel is read runs on the reader's thread, so two can use that context at once (golang/go#78156). Eight goroutines that loop on
  `<-time.After(0)` in one bubble crashed in 20 runs of 20, with no code of Kedge's. Which of Kedge's timers met is not known: any will do
  that falls due while its goroutine is busy.
- **Options:** One processor avoids it, but would make the simulation and upkeep's tests many times slower. Avoiding due timers would
  bend the product to a tool's bug, and could not be checked.
- **Fix:** `.ci/run` builds the race tests with an overlay that changes two lines of the runtime, so that a bubble's timers use their
  processor's context, as all other timers do. That loop then crashed in 0 runs of 20, and a race planted in a bubble was still reported in 20 of 20.
  Remove the overlay once Go has a fix.
