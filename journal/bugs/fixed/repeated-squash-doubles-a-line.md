# A squash or a rebase that was pushed again landed twice in a `merge=union` file

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of every promise.
- **Showed:** Others had added lines on both sides of the change, and the repeat added it once more.
- **Cause:** A repeat is known by its unchanged tree, and a union never conflicts.
- **Fix:** Before a union adds lines, the source is looked for among the branch's retained landings. If it is there the file conflicts, as any other would.
- **Test:** `TestRepeatedLandingAddsNoLineTwiceToAUnion` in `lab/e2e`.
- **Cost:** One search of the retained events for each landing that needs a union.
