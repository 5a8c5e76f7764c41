# A rescue dropped the inherited refs of a fork under a reused name

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of [an earlier fix](rescue-exports-a-predecessors-branches.md), before its release.
- **Showed:** After a lost manifest the export lacked `main`, and did not name it.
- **Cause:** It kept only the refs that events named after the deletion, and a fork's event names none.
- **Fix:** A table that alone has a value which such an event set is the repository's own, and all its refs are kept. Any others are listed in the export, with their objects.
- **Test:** `TestRescueOfAForkUnderAReusedNameHasWhatItInherited` in `maintain`.
