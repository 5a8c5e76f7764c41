# Two copies of a deletion refused each other

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of the core.
- **Showed:** Two `DELETE ?since=` at two servers both got 409, "too busy", from an idle repository, in 11 of 80 tries.
- **Cause:** Such a deletion must directly follow its snapshot, and a try that is overtaken takes a position too. So each copy's try overtook the other's next.
- **Fix:** A random, growing pause between tries, and eight of them. It then showed in none of 80. `Apply` cannot pass over entries that changed nothing, since `Index.Alive` replays deletions without the refs.
- **Test:** `TestTwoCopiesOfADeletionDoNotRefuseEachOther`.
- **Cost:** The refusal by a repository that is really too busy comes up to 8 s later.
