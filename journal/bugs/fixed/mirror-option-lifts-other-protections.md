# The mirror's push option lifted the protections of refs that it did not cover

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent check of the mirror.
- **Showed:** An administrator forced a `no_force` branch with it. It was also accepted once the repository had no mirror.
- **Cause:** The guard was waived for the whole push.
- **Fix:** From format 7, such a push is refused if it names a ref that is neither the mirror's nor a slice's, or if there is no mirror. The mirror also checks its setting before each push.
- **Test:** `TestMirrorsOptionServesOnlyItsRefsAndOnlyWhileItIsSet` in `internal/admin`.
- **Cost:** None. Entries of earlier formats keep their verdicts, so the hole stays until the level is raised.
