# A change that ends `.lfsconfig` needs no LFS objects, if the rules are in a subfolder

2027-01-09. **Open.** Class: lost data.

- **Found by:** An independent tester of [the check of pointers that become tracked](../fixed/pointer-tracked-later.md).
- **Showed:** The only rules were in `assets/.gitattributes`. A push, a landing and an API commit each removed `.lfsconfig`, and were accepted. Clones then failed, since the objects were only on the other host.
- **Cause:** The check runs only if a change has a new pointer, or a new tree with rules for Git LFS. This one has neither.
- **Left:** Run it too if a stored parent has another `.lfsconfig`. Nothing in a pack shows a removal, so every push would read its parents' root trees. Not tried yet.
- **Test:** `TestEndOfLFSConfigNeedsTheObjectsOfNestedRules` is expected to fail.
