# A purge succeeded and left an LFS object, and an import dropped bans

2027-01-10. **Fixed.** Class: security.

- **Found by:** An independent reading of the command's help and the journal, which admitted it.
- **Showed:** A pointer with CRLF or an extension had been collected, and its purge left the object. In a SHA-256 repository the object's own id was banned as a Git object. An import or a move dropped bans that were all of the other hash.
- **Cause:** Only the usual pointer could be worked out from a stored object. Nothing compared the ids with those of LFS objects. The import took the refusal of the other hash to mean that nothing was to be done.
- **Fix:** A purge works out the pointer with CRLF too, and collection keeps every other form in a repository that has LFS objects. An object's own id is refused, and the refusal names its pointer. An import repeats its purge with `any_hash`.
  Collection looks for pointers after marking, so it reads only garbage. A repository with private objects read all its small blobs before.
- **What cannot be had back:** A pointer with an extension that an earlier release has collected. Its object is purged by way of its own id, as the help says.
- **Cost:** In a repository with LFS objects, collection reads the garbage blobs of up to 1 KiB.
- **Test:** `TestPurgeTakesTheObjectOfAnOddPointerLongAfterItsCommit`, `TestPurgeKnowsAPointerWithCRLFThatIsNotStored`, `TestPurgeOfAnLFSObjectsOwnIDNamesItsPointer` and `TestPurgeRefusesIDsOfTheOtherHash`.
