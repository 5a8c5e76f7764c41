# What a mirror has dropped is readable after an undelete, and its LFS objects always are

2027-01-10. **Open.** Class: security.

- **Found by:** A reading of [the design](../../decisions/withheld-pack.md), which admitted it.
- **Showed:** After an undelete, any reader who knows a withheld commit's id can fetch it, until the first collection. A reader who knows the SHA-256 of an LFS object that only a dropped value points to can always download it.
- **Cause:** A deletion puts the withheld pack in the list, which is all that an undelete takes. The catalog of LFS objects has no withheld part.
- **Left:** Nothing was tried. Each needs a new stored field: one in the fork's entry, and one in the catalog.
- **Test:** `TestWithheldValuesStayWithheldAcrossAnUndelete` and `TestLFSObjectOfAWithheldValueIsWithheld` in `admin` are expected to fail.
