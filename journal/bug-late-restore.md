# A restore that its client had given up wiped the pushes that came after

2027-01-05. **Partly fixed.** Class: lost data.

- **Showed:** `import --replace` lay in a paused server, behind a proxy that hid its client's close. Pushes were acknowledged elsewhere. The server woke, and deleted their branches.
- **Cause:** A restore names no old values, so that pushes cannot keep it from landing. Only a deletion or another restore refused it, and its entry had no limit of age.
- **Fix:** With `since`, any change after that position refuses it, at the receiver and in the log. The command sends that first. Only after that refusal does it send one that
  undoes changes meanwhile. That one names the position at which it was sent, and is refused if it arrives two minutes later by the log's clock. Every restore's entry has the same limit.
  **What is left** is that second restore, and one with no `since`, if no close arrives: within those two minutes, or after a pause while it is read and checked, it undoes later pushes.
  To refuse it for every push was the other way, and then a busy repository could never be restored. What it undoes is kept for the window.
- **Test:** `TestLateRestoreUndoesNoPush` in `admin`, whose last step is expected to fail; `TestRestoreUndoesNoChangeIfItIsExclusiveOrLate` in `wal`.
- **Cost:** A repository that changes meanwhile is sent its backup twice. `since` on `PUT ~/bundle` is stricter, unless `sent` is given too. A restore's entry has two more fields.
