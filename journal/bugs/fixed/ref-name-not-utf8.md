# A ref's name that is not UTF-8 was silently changed

2027-01-05. **Fixed.** Class: wrong answer.

- **Found by:** The independent check at the start of the round.
- **Showed:** Any change of settings moved such a default branch to one that does not exist. `kedge log --ref` and `kedge repo restore`
  denied that such a ref had been forced.
- **Cause:** The settings went through JSON on the server, and so did arguments in the parser of the command line.
- **Fix:** The default branch keeps its bytes unless it is given another name than answers show. Arguments and paths keep theirs. Answers in
  JSON still show U+FFFD, as documented.
- **Test:** `TestRefNameThatIsNotUTF8KeepsItsBytes` in `internal/admin`.
