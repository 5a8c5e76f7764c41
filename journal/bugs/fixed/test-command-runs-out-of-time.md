# The README's command for the tests could fail for its total time alone

2027-01-05. **Fixed.** Class: test.

- **Found by:** A failure of the project's own tests.
- **Showed:** On 2 cores, or beside other load, `go test ./...` ended `lab/abuse`, `lab/sim` and `internal/repo/maintain` after ten minutes.
- **Cause:** That is Go's limit for a package, and `lab/abuse` takes about eight on a quiet machine. CI passed a longer limit, but the README and `make test` did not.
- **Fix:** Both now pass `-timeout 40m`, as CI does. A hang still ends. A run without the flag still has Go's limit.
  A package cannot raise its own in `TestMain`: the `go` command kills it a minute after the limit that it knows of.
- **Test:** None. No code has changed.
