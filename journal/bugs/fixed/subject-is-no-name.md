# A token whose subject has `<` could not commit or land

2027-01-06. **Fixed.** Class: broken promise.

- **Found by:** An independent tester of the clients.
- **Showed:** With the subject `Ann <ann@example.com>`, a commit or a merge that named no author got 422. A push to `refs/for/main`, which cannot name one, was refused too.
- **Cause:** The subject is the default name in a commit, and a name may not hold `<`, `>`, a newline or a NUL.
- **Fix:** Those are dropped from the default name, as Git drops them. A name that the request gives is refused as before, and the log's `actor` is still the whole subject.
- **Test:** `TestAnySubjectCanBeTheDefaultAuthor` in `server/api`.
