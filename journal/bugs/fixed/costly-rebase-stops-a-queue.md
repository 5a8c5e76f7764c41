# One change that kept timing out stopped a queue

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** A rebase of 150 commits took 79 s once another change had edited every other line of its file. Each step timed out at 12 s, and tried the same change first. Nothing landed, with or without a queue.
- **Cause:** Each commit had its own budget for comparing lines. And nothing let other changes pass one that failed without a refusal: a timeout, a panic, 256 quick failures, or a member of a candidate whose fork could not be read.
- **Fix:** A landing's merges share one budget, so that rebase is refused. For every other cause, a server remembers which landings have failed (`land/troubles.go`). They take no place among those that a step tries, and after a slow failure they rest. A member that has failed for 20 s has its candidate given up, by a new field of a step, from level 10. None is dropped, since the fault may pass.
- **Tried:** Dropping a change after some timeouts was not built: a starved server or a slow store would drop honest ones. A rest for each landing alone lets many slow ones take all the time between them, so a repository's share one.
- **Cost:** The first slow failure of a landing still holds up the others for up to 12 s, and so does each retry, ever more seldom. After a fault that made it fail slowly, a landing rests for up to two minutes. A rebase that spent over about a second on comparing lines used to land, and is refused. Offered 50 changes a second for 30 s on three shared cores, the queue landed all 1,484 good ones, with 1.031 runs of CI for each and a median wait of 31 s. Two longer runs beside the spoiler did not finish while the machine's load was over 100.
- **Test:** `TestCommitsOfARebaseShareOneBudget` and `TestOthersPassALandingThatKeepsFailingAndItIsNotDropped` in `land`.
