# After a squash was amended and force-pushed, its source could not land again

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check of [the fix that caused it](../open/unrecorded-landing-with-its-own-people.md). No release had it.
- **Showed:** A maintainer took a file out of a squash with `git commit --amend`, and force-pushed. The source was then refused: "a part of X may have already landed".
- **Cause:** Git keeps the header `kedge-landed` when it amends. The new commit had no row, so it was taken for a landing from another repository.
- **Fix:** Each mark is mixed with a hash of the rest of its commit. Once anything else in the commit changes, its marks match no source. That holds after an export or a mirror too.
- **Not chosen:** To ignore the marks of a source that has a row here. After a move, a landing on a second branch would give it one, and it would then land twice on the first.
- **Cost:** One SHA-256 of each marked commit that is written or read.
- **Test:** `TestSourceOfAnAmendedSquashCanLandAgain` in `lab/e2e`. `TestMarkOnAnotherChangeStopsNoLanding` made its forgery by amending, so it now computes the mark, and checks the method against a server's own.
