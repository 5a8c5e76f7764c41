# A server that can read the bucket but not write it stops waiting landings

2027-01-10. **Open.** Class: crash or hang.

- **Found by:** An independent check.
- **Showed:** One server of three had its writes fail. In each repository that ranked it first, passed changes still waited after 336 s, though pushes worked and its `/readyz` passed. They landed 4 s after it was killed.
- **Cause:** Only the first-ranked server lands waiting changes. It is passed over if the call to it fails, but never for making no progress. And readiness tests only a read.
- **Left:** Not reached.
- **Test:** `TestPassedChangeLandsThoughTheFirstServerCannotWrite` in `server` is expected to fail.
