# A change that ends `.lfsconfig` needs no LFS objects, if the rules are in a subfolder

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent tester of [the check of pointers that become tracked](pointer-tracked-later.md).
- **Showed:** The only rules were in `assets/.gitattributes`. A push, a landing and an API commit each removed `.lfsconfig`, and were accepted. Clones then failed, since the objects were only on the other host.
- **Cause:** The check runs only if a change has a new pointer, or a new tree with rules for Git LFS. This one has neither.
- **Fix:** It also runs if a stored commit that the change is built on keeps its objects elsewhere. Pushes, landings and commits now share that one condition.
- **Test:** `TestEndOfLFSConfigNeedsTheObjectsOfNestedRules` in `lfs`.
- **Cost:** Each change reads its new commits again, and the root trees of its bases. In a repository with such a `.lfsconfig` it reads its tips' too. That was not timed.
