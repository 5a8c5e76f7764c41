# `kedge repo restore` of a ref under `refs/for/` landed its commit

2027-01-06. **Fixed.** Class: wrong answer.

- **Found by:** An independent tester of the operator's tools.
- **Showed:** An agent made and deleted a plain ref `refs/for/main`. The operator's restore of it said that the ref was back. It was still absent, and `main` had the agent's commit.
- **Cause:** The command pushes, and only an import added `-o no-landing` to its pushes.
- **Fix:** The one function through which all commands push adds it.
- **Test:** `TestRestoreOfARefNamedLikeALanding` in `internal/admin`.
