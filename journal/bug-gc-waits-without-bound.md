# A requested `gc` can wait for its turn without a bound

2027-01-05. **Open.** Class: crash or hang.

- **Showed:** An independent check asked for two or three collections a second, of servers that were starved of processors and finished about one. Two had not begun after 90 s. The queue kept moving. A later run had one more.
- **Cause:** An owner's heavy work has two slots, and nothing bounds the wait for one. A request also queues twice, for its repository and then for its owner, so later ones for other repositories pass it.
- **Fix:** None yet. To refuse after a minute was considered and not built: whoever must purge a secret would lose their place behind a long merge each time, and might never get one.
  Requests for one repository could share the next run, and keep their first place in the owner's queue.
- **Test:** `TestRequestedCollectionEndsThoughItsOwnersSlotsStayTaken` in `internal/repo/maintain`, expected to fail.
