# `--shallow-since` of the epoch brought no history

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of fetches.
- **Showed:** In protocol v2 the fetch exited 0 and stayed at depth 1. In v0 it failed.
- **Cause:** A date of zero was taken for none.
- **Fix:** The request notes that the line was there.
- **Test:** `TestShallowSinceTheEpochBringsAllHistory`.
