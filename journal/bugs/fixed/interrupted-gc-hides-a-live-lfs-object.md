# A collection that was cut off hid an LFS object to which an acknowledged push pointed

2027-01-10. **Fixed.** Class: lost data.

- **Found by:** An independent check of [the fix that caused it](dropped-values-are-not-all-withheld.md). No release had it.
- **Showed:** An agent used a file again while a collection was withholding it. Readers got 404 until the collection's next step, and for good if its server died, or in a fork that was made meanwhile.
- **Cause:** The collection marked first and took the mark back afterwards, from a list in its memory.
- **Fix:** [The mark has stages](../../decisions/stages-of-a-withheld-object.md), and a pointer shows the object until no earlier push can arrive. Any collection, a fork's too, goes on from where one has stopped.
- **Cost:** See there.
- **Test:** `TestPushedLFSObjectIsShownAtEveryStageOfWithholding` in `maintain`.
