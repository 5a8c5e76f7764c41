# A requested `gc` that kept garbage reported success

2027-01-05. **Fixed.** Class: wrong answer.

- **Found by:** Not recorded.
- **Showed:** A collection that ran out of its budget kept the unreachable objects that live deltas rest on. They were still served, and
  `kedge repo gc` exited 0 with one line of progress. A secret could outlive the runbook.
- **Cause:** The budget keeps one tenant from filling a server, and nothing told the caller what it had cost.
- **Fix:** Such a `gc` does all else, and then fails with 409 and the way out: with `--bucket` it runs on the operator's machine, and has no budget.
- **Test:** `TestRequestedCollectionThatKeepsGarbageSaysSoAndHowToRemoveIt` in `internal/repo/maintain`.
- **Cost:** That `gc --bucket` may write each such delta whole.
