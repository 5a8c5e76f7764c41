# A `--force` that waited behind `--finish` undid the cut-over

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** A third independent check of the fixes to the mirror.
- **Showed:** It began the finished mirror again, and rewound a later push.
- **Cause:** It first looked at the repository only once it had the work folder.
- **Fix:** It looks before it waits, which costs a forced pass one or two requests.
- **Test:** `TestForceLapsesWhileItWaitsBehindACutOver` in `internal/admin`.
