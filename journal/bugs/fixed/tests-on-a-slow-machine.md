# Tests failed because the machine was slow, or stood still

2027-01-05. **Fixed.** Class: test.

- **Found by:** The independent check at the start of the round.

| test | cause | fix |
|---|---|---|
| `TestFieldRunGetsRightAnswers`, and any that runs `git` | Git's output was awaited for one second after it had exited, so a good push could become an error. | It is awaited to its end. Git's helpers are killed with it, so it does end. |
| `TestEventsHappen/link` | The event could be over before its first clone began. | It counts from when the committer is found, and each client clones at least once. |
| `TestCostCoversEveryKind` | A child's CPU is counted when it exits, which could be in the next reading. A reading that took over 0.8 s was dropped. By reading. | A reading waits for the open requests, and is not dropped. |
| The tests of outages in `lab/e2e` | They counted a stall of the machine, or a jump of its clock, against the 15 s in which a request must be refused. By reading. | The limit is the same. Only a time of over a second in which the test itself stood still is left out. |

- **Test:** `TestOutputThatComesLateIsNoFailure` in `lab/client` shows the first. The others are the tests named.
