# `kedge mirror '*'` followed its source back to a backup

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent check of the clients and connectors, on 9bc05f7a.
- **Showed:** After the source had moved to its bucket's copy, a pass rewound `main`, deleted a branch, and exited with 0. The target had the last copy of those pushes, and kept them only for its window. 61fd4104 does so too.
- **Cause:** The target knew the source's id, which a backup shares. Only [`--push`](push-mirror-follows-a-recovery.md) kept a position.
- **Fix:** The work folder keeps the position that was last copied. If the source's log has lost it, a pass is held unless that log has had every value that the pass would drop. Without that position, [some doubt is left](mirror-confuses-expiry-and-recovery.md).
- **Test:** `TestMirrorKeepsWhatARecoveredSourceHasLost` in `lab/e2e`. It fails without the fix.
