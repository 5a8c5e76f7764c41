# A requested sweep went on for minutes in a long outage

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** [An independent check of the quicker sweep and the longer backlog](../../reviews/checked-sweep-and-backlog.md).
- **Showed:** In an independent check, storage fell silent during a sweep. With 30 larger repositories it ended after 57 s, and with small ones at a rate of 5 after 53 s. A request must end within 15 s.
- **Cause:** A visit that fails is reported and skipped. Only the listing or the saving of the cursor ended the sweep, and those can be 256 visits apart. Each visit took 2 s to fail.
- **Fix:** A requested sweep ends when storage is found to be down. The next one resumes at its cursor.
- **Test:** `TestSweepEndsInALongOutageAndSkipsNothing` in `maintain`.
