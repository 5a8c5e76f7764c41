# An administrator could make a protected branch beside a writer's origin/NAME

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent tester of [the rule for aliases](alias-made-before-its-protection.md). The case of a branch came back with [the fix for imports](import-stops-behind-an-alias.md).
- **Showed:** With `stable-*` protected, a writer made the branch `origin/stable-1`, or that tag at the commit to be released. An administrator then made `stable-1`, and was not refused. Clones took the tag for the branch.
- **Cause:** The log does not keep who made a ref, and imports and restores must be able to bring both.
- **Fix:** In format 8 administrators are refused too, unless the push has the option `keep-namesakes`. `kedge import` gives it if its source has the alias, and `kedge restore` if the position that it restores from had.
- **Test:** `TestAdministratorIsToldOfAPlantedAlias`, `TestImportAndRestoreVouchOnlyForAliasesThatTheyCopy`.
- **Cost:** To restore a deleted ref takes a request for each name that an alias could have.
