# A test of the cache's limit could meet upkeep's loan

2027-01-09. **Fixed.** Class: test.

- **Found by:** Repeated runs of `lab/e2e` on a loaded machine.
- **Showed:** `TestFullCache` once found 16.5 MB in a cache of 8 MiB.
- **Cause:** Upkeep begins 10 s after a push, and may exceed the limit, as docs/deploying.md says. Sampling showed the same 16.5 MB then, for 0.24 s. The test usually ends in 3 s.
- **Fix:** The test was wrong. For its first 10 s it is as strict as before. After that, it waits for the room to be given back.
- **Test:** That one.
