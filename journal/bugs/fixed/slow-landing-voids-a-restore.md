# Any writer could keep a restore from being made, by sending landings slowly

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** [An independent check of fourteen fixes that had not been staged](../../reviews/checked-fourth-fixes.md).
- **Showed:** With real processes. A client began some merges, and ended each one's body 9 s or more later, during `import --replace`. They ended all four of the restore's pauses at once, and the command failed. Nothing was lost.
- **Cause:** It came with [the limit on a landing's wait](pause-fails-landings.md). Those 8 s were counted from the request's arrival, so its upload used them up.
- **Fix:** They are counted from when the receiver sends the landing to a stacker, as its 12 s for the answer are.
- **Test:** `TestLandingThatArrivedSlowlyWaitsForARestore` in `internal/repo/land`.
- **Cost:** A new field in a call between servers, which only a repeated call has. An earlier build refuses that call, and the receiver tries another server, or itself.
