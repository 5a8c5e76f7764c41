# The API ignored some bodies, and let a field in another case replace the first

2027-01-05. **Fixed.** Class: wrong answer.

- **Found by:** The independent check at the start of the round.
- **Showed:** `"Old": null` cancelled a commit's `old`. A DELETE with `dry_run` or a key in its body deleted the repository.
- **Cause:** Package json matches names in any case. Routes that take no body never read it.
- **Fix:** Names match exactly. Every route decodes its body, and one that takes none refuses any field.
- **Test:** `TestFieldInAnotherCaseIsRefused`, and `TestNoRouteIgnoresItsBody`, which is made from the router, in
  `internal/server/api`.
- **Cost:** A client that spells a field in another case now gets 400.
