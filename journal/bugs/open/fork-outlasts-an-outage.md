# A fork takes 29 s to be refused while the store's writes fail

2027-01-10. **Partly fixed.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** With reads working, a fork took 112 s, where 15 are promised. Since a request has had one budget for its waits, it takes 29.
- **Cause:** A pin's failed write is taken for a lost race, and tried again. No deadline covers the whole attempt.
- **Left:** Not reached. What the 29 s are made of was not traced.
- **Test:** `TestForkIsRefusedInTimeWhileWritesFail` in `lab/e2e` is expected to fail.
