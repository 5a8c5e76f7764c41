# One deleted fork kept all the garbage of its parent's generation

2027-01-08. **Fixed.** Class: broken promise.

- **Found by:** An independent check of [pins](../../decisions/pins.md).
- **Showed:** A secret was pushed after the last fork, and its branch deleted. After the window `kedge repo gc` reported nothing held back, and the secret's file was still in the bucket. No server handed it out.
- **Cause:** The forks shared a pin on the parent's whole generation, which shrinks only if every member can say what it uses. A fork that was deleted before its first checkpoint cannot, and that is most small ones.
- **Fix:** Whoever shrinks such a pin writes that fork's checkpoint. A member that cannot be read, or that has been in the making for under a minute, still keeps the generation.
- **Test:** `TestDeletedForkKeepsNothingThatItsParentGotLater` in `maintain`.
