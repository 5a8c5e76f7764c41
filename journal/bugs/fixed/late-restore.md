# A restore that its client had given up wiped the pushes that came after

2027-01-05. **Fixed.** Class: lost data.

- **Found by:** [An independent check of late requests and of a push's listing](../../reviews/checked-late-requests.md).
- **Showed:** `import --replace` lay in a paused server, behind a proxy that hid its client's close. Pushes were acknowledged elsewhere. The server woke, and deleted their branches.
- **Cause:** A restore named no old values, so that pushes could not keep it from landing. A first fix let any change refuse it, but a busy repository still needed
  the old kind, which only a clock bounded.
- **Fix:** The command's restore has a ticket (`wal/consent.go`). Its receiver checks and stores the backup, and logs that it is ready. The command then logs its consent, through any
  server, with a position that it has been told. Any change after that position makes the restore's entry stale. So all that is undone was logged while the command still waited.
  A consent also begins a pause, in which receivers hold pushes back, and the command consents again if one was under way. The pause ends with the restore, or lapses.
  No verdict rests on it, or on a clock. A restore that comes late gets no consent, and pauses nobody.
  The receiver catches up with collections after the consent. Without that, `TestRestoreUnderPushesClonesAndCollections` failed.
  To stop writes with a protection was not chosen: it would refuse pushes for the whole upload, and outlast a command that died.
  A `PUT ~/bundle` with neither `since` nor a ticket is [a request with no position](unread-request.md).
- **Test:** `TestLateRestoreUndoesNoPush` and `TestRepositoryThatNeverRestsCanBeRestored` in `admin`; `TestConsentCoversOneRestoreAndNoLaterChange` in `wal`; `TestRestoreThatLeavesLateUndoesNoPushAfterItsConsent` in `push`.
- **Cost:** Two new kinds of entry, a field in the state and one in a push, which older builds cannot read. A new route, and `ticket` in place of `sent`. A restore takes two or three more entries, and up
  to a second more. Pushes wait for the last two, or for 2 s if the restore dies then; a restore that is overtaken may pause them for 4, 8 and 16 s more.
  The command's token must outlast the upload. `since` on `PUT ~/bundle` is stricter, unless there is a ticket.
