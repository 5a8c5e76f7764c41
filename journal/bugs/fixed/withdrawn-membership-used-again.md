# A fork joined a pin again under a membership that it had withdrawn

2027-01-08. **Fixed.** Class: lost data.

- **Found by:** An independent check of [pins](../../decisions/pins.md), by reading.
- **Showed:** A fork of format 4 could not reopen a closing pin, deleted its membership, tried again, and acknowledged a push. The deletion had got no answer, and landed later. The parent's sweep then took the fork's ref table.
- **Cause:** All tries at pinning an owner's files had one nonce, and so one key.
- **Fix:** Each has its own.
- **Test:** `TestLateWithdrawalDeletesNoLaterMembership` in `maintain`.
