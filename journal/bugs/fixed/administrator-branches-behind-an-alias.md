# An administrator could make a protected branch beside a writer's origin/NAME

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent tester of [the rule for aliases](alias-made-before-its-protection.md).
- **Showed:** With `stable-*` protected, a writer made the branch `origin/stable-1`, or that tag at the commit to be released. An administrator then made `stable-1`, and was not refused. Clones take the tag for the branch.
- **Cause:** The log does not keep who made a ref, and [imports and restores must be able to bring both](import-stops-behind-an-alias.md). So format 7 spared every administrator's push.
- **Fix:** In format 8 such a push must have the option `keep-namesakes`. `kedge import` and `kedge restore` give it. A restore of a whole repository names all its refs, and needs none.
- **Cost:** An administrator needs the option beside their own alias too. An older `kedge import` lacks it.
- **Test:** `TestAdministratorIsToldOfAPlantedAlias`, `TestAdministratorNeedsNoOptionBehindAnAliasInFormat7`. `TestAdministratorBringsABranchAfterItsAlias` now gives the option.
