# Several commands said nothing of a mistake, or gave advice that failed

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** A mistyped branch in `landing candidates`, or a tag's short name in `audit --ref`, printed nothing and exited with 0. On a queued branch, `revert` and `import --replace` gave advice that failed.
  An incomplete repeat of `owner export` exited with 1, not 3. `serve --full-copies` was taken in silence, and did nothing.
- **Cause:** A filter that matches nothing is no error to the server. The queue's refusal spoke only to those who land. The export took keeping its earlier result for a failure.
- **Fix:** `landing candidates`, `audit` and `log` look the name up when they have found nothing. A missing branch with no queue, and a tag's short name, are errors. A name that may have been deleted, or be yet to come, gets a warning.
  The refusal names `kedge revert --wait`, and says that a restore needs the queue off. The export counts as incomplete, and its record is in the draft.
  `--full-copies` says that it does nothing. It stays, since [to remove it stops servers](retired-flag-stops-server.md). [`KEDGE_OLD`](variable-sets-a-landings-condition.md) was fixed before.
- **Cost:** Up to two more requests for a command that has found nothing.
- **Limits:** `log --follow` does not look at its name, since it may be waiting for that ref.
- **Test:** `TestCommandsSayThatARefIsNotWhatWasTyped`, `TestAdviceOnAQueuedBranchWorks` and `TestIncompleteRepeatOfAnOwnersExportKeepsTheWholeOne` in `lab/e2e`.
