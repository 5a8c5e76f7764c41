# An administrator can make a protected branch beside a writer's origin/NAME

2027-01-09. **Open.** Class: security.

- **Found by:** An independent tester of [the rule for aliases](../fixed/alias-made-before-its-protection.md). The case of a branch came back with [the fix for imports](../fixed/import-stops-behind-an-alias.md).
- **Showed:** With `stable-*` protected, a writer makes the branch `origin/stable-1`, or that tag at the commit to be released. An administrator then makes `stable-1`, and is not refused. Clones take the tag for the branch.
- **Cause:** The log does not keep who made a ref, and imports and restores must be able to bring both.
- **Tried:** Refusing administrators too, which broke those. A fix needs a push to say that the pair is intended.
- **Test:** `TestAdministratorIsToldOfAPlantedAlias` is expected to fail.
