# A planted tag origin/NAME passed for a release

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent tester of [the rule for aliases](../fixed/alias-made-before-its-protection.md).
- **Showed:** A writer made the tag `origin/stable-1`, and a bot cut the protected `stable-1` at its commit. In clones, `origin/stable-1` then never moved.
- **Cause:** The exception for a branch that is made at its own tag covered this tag too.
- **Fix:** In format 7 such a tag stops the branch, as a planted branch does. [Administrators are spared](administrator-branches-behind-an-alias.md).
- **Test:** `TestPlantedTagIsNoRelease`.
