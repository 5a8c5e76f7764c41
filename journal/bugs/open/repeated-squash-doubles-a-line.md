# A squash that is pushed again can land twice in a `merge=union` file

2027-01-09. **Open.** Class: wrong answer.

- **Found by:** An independent check of every promise.
- **Showed:** Others had added lines on both sides of the change, and the repeat added it once more. By reading, a rebase does the same.
- **Cause:** A repeat is known by its unchanged tree, and a union never conflicts.
- **Left:** When a union has settled a conflict, look for the source among the branch's retained landings. Not tried yet.
- **Test:** `TestRepeatedSquashAddsNoLineTwiceToAUnion` is expected to fail.
