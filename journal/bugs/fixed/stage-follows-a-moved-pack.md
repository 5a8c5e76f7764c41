# What a collection staged followed a pack that a seal had moved, and the repository was left damaged

2027-01-10. **Fixed.** Class: lost data.

- **Found by:** An independent check, by reading. No release had it.
- **Showed:** A deleted branch had large files. While `gc` copied, those files came back on `main`, and another server sealed it. `gc` then failed with "missing object", and so did each later one. `verify` said that the repository was damaged: a pack came before the parents of its commits.
  No object was gone yet. But marking takes the packs once, from the last, so it could have taken those parents for garbage.
- **Cause:** If the inputs are not a run, each staged pack is placed by an input, and that was the first of its run. A push's large blobs lie just before its commits, so this was often a pack of large blobs.
  A seal moves such a pack to the front, and closes no generation. The staged commits went along.
- **Fix:** Only large blobs, which name nothing, are placed by a pack of large blobs. No other pack ever passes one that stays.
- **Not chosen:** To have the entry say which inputs were adjacent would add a stored field, and throw away the copies after each such seal.
- **Cost:** A small collection writes one more pack for a run that begins with large blobs.
- **Test:** `TestStageDoesNotFollowAPackThatASealMoves` in `maintain`. The model and the simulation did not find it.
