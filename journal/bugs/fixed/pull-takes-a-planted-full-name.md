# `git pull` took a writer's branch `refs/heads/release` for the protected `release`

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent check.
- **Showed:** A writer pushed `refs/heads/refs/heads/release`. In other clones, `git pull --ff-only` then went to its commit with no warning, and `git push origin release` failed. A tag `refs/remotes/origin/main` was accepted too.
- **Cause:** The aliases were a list of the short names that someone had thought of. Git applies its rules to a full name as well.
- **Fix:** In format 8 they are made from Git's rules and each name of a ref, on the server and in a clone. One table serves for a new alias, a new protected ref, and new protections.
  An alias of a full name is refused even before its ref exists, since a push that would create the ref moves the alias. Receivers refuse those for landings, and below level 8.
  `refs/remotes/main` stays allowed beside `main`, which every command prefers.
- **Test:** `TestWriterMakesNoRefThatGitTakesForAProtectedOne` asks stock Git which refs it takes. `TestAliasesOfFormat7KeepTheirVerdicts`, `TestAliasOfAFullNameIsNotMoved`.
- **Cost:** Making a protected ref takes about ten more lookups. A writer can no longer make a branch `tags/v1` beside a protected tag `v1`.
