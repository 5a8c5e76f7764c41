# After a move, the ninth squash of one author and second could land again

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** An independent check, with `moved-repository-forgets-the-ninth-squash.sh`. 81d06a91 has it too.
- **Showed:** Agents with one Git identity made twelve commits in one second, and each was squashed with a message of its own. The first was reverted. After a mirror its repeat landed again. So did that of a rebase, if the commits shared their message too.
- **Cause:** Such a copy had no mark, so it was found by its author and date. A line remembers `maxCopies`, which is 8, under each, and drops the others.
- **Fix:** Every commit of a squash or a rebase has the header `kedge-landed`. A mark is of one source, so no other change shares it. The rule that chose which commits needed one is gone.
- **Not chosen:** To refuse when copies were dropped would refuse honest changes wherever agents share an identity. To remember them all costs each landing a merge for each, without bound if the agents' dates are fixed. To mark only the ninth, a landing must know of the other eight, and its line has read only as far back as someone has asked.
- **Cost:** 30 bytes in each such commit, one SHA-256 when it is written or read, and one more entry in its branch's line. Its id is no longer the one that Git would give it. No storage request.
- **Left:** The commits that earlier releases made. They are with [their other cases](../open/unrecorded-landing-with-its-own-people.md).
- **Test:** `TestNinthCopyOfOneAuthorAndSecondIsKnownWhereNoRecordIs` in `lab/e2e`.
