# The copier panicked on a fork of format 4

2027-01-09. **Fixed.** Class: crash or hang.

- **Found by:** Random histories that begin on the program of format 4, before [the audit](pass-misses-a-loss-that-it-has-copied.md) was released.
- **Showed:** A parent with such a fork released any pin. Each later pass then crashed.
- **Cause:** The audit asked whether the fork was still safe. With no pins that reads the parent's log, through a server's replicas, which a copier lacks.
- **Fix:** The caller says how to read a log.
- **Test:** `TestRandomHistoriesWithCopiesAndPauses` in `maintain`.
