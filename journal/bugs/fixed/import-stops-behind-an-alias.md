# An import or a restore of a protected branch was refused beside origin/NAME

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent tester of [the rule for aliases](../fixed/alias-made-before-its-protection.md).
- **Showed:** An import failed half way if `origin/release` and `release` fell in different pushes. A restore refused `dev` beside an administrator's `origin/dev`.
- **Cause:** An administrator could make an alias, but not its branch afterwards.
- **Fix:** The rule of format 7 spares administrators.
- **Cost:** They are [not told of a writer's alias](administrator-branches-behind-an-alias.md).
- **Test:** `TestAdministratorBringsABranchAfterItsAlias`.
