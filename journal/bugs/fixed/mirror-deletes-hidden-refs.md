# A mirror of a plain URL deleted the refs that narrower credentials hid

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent check of the mirror.
- **Showed:** Up to half of the refs went, with status 0. The manual only warned of it.
- **Cause:** Git's protocol shows no difference between a hidden ref and a deleted one.
- **Fix:** The log records a short digest of the credentials. With others, a [plan](../../decisions/mirror-plan.md) that deletes is held back, and one that does not records the new digest. [A host that hides refs from the same credentials](mirror-deletes-what-its-host-hides.md) is still not noticed.
- **Test:** `TestMirrorKeepsARefThatItsHostHasBegunToHide` in `internal/admin`. [A later rule](../../decisions/mirror-destroys-nothing.md) replaced this fix and its test.
- **Cost:** A deletion that coincides with a new password needs `--force`. Each survey, and each pass that deletes, runs Git up to six times more.
