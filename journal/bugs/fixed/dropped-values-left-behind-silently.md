# An export or a move leaves dropped values behind, and does not say so

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent check.
- **Showed:** A cluster kept the only copy of a branch that a mirror had dropped. `kedge mirror '*' --finish` and `kedge export` succeeded with no word of it, so it would have gone with that cluster.
  And `--list-dropped` refused a copy of the bucket, as if it wrote.
- **Cause:** Both commands take only refs, and [dropped values](../../decisions/mirror-destroys-nothing.md) are not refs.
- **Fix:** Both warn, with the count. A token that may not list them is told that there may be some, if the repository has a mirror in its settings. `--list-dropped` only reads.
- **Test:** `TestExportAndMoveSayThatDroppedValuesStayBehind` and `TestDroppedValuesAreListedInACopyOfTheBucket` in `internal/admin`.
