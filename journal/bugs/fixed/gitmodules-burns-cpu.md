# A small `.gitmodules` took minutes to check

2027-01-05. **Fixed.** Class: crash or hang.

- **Found by:** The independent check at the start of the round.
- **Showed:** A push of 31 KB kept a core busy for minutes after its client had gone.
- **Cause:** Each of 16 million settings copied and split its section's name of 4 KB.
- **Fix:** A name is checked once for its section, so the work is in proportion to the file.
- **Test:** `TestLongSubmoduleNameIsCheckedOnce` in `git`.
