# The documented way from an older bucket lost settings and LFS objects

2027-01-05. **Fixed.** Class: lost data.

- **Found by:** Not recorded.
- **Showed:** A bucket of 8fbd709 is refused untouched. But its `export`, followed by this build's `import`, lost every setting, protections
  included, the LFS objects whose pointers are not canonical, and empty repositories.
- **Cause:** The guide and the message named only those two commands, and the old `export` has [faults of its
  own](export-leaves-data-out.md).
- **Fix:** The guide has a loop that exports with this build through an old server, and copies the settings. It was run by hand against
  8fbd709, with a fork, an empty repository, a tag, protections, an expiry and two forms of pointer. The message names it.
- **Test:** `TestOlderBucketIsRefusedAndLeftAlone` in `lab/e2e` has the refusal. The loop has no test, since it needs the old build.
