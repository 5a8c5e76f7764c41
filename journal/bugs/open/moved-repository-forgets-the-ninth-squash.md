# After a move, the ninth squash of one author and second can land again

2027-01-10. **Open.** Class: wrong answer.

- **Found by:** An independent check, with `moved-repository-forgets-the-ninth-squash.sh`. 81d06a91 has it too.
- **Showed:** Agents with one Git identity made twelve commits in one second, and each was squashed with a message of its own. The first was reverted. After a mirror its repeat landed again. So does that of a rebase, if the commits share their message too.
- **Cause:** Such a copy has no mark, so it is found by its author and date. A line remembers `maxCopies`, which is 8, under each, and drops the others.
- **Tried:** The search of f95f2122 refused these repeats, but was [taken back](unrecorded-landing-with-its-own-people.md).
- **Weighed, and not built:** To refuse when copies were dropped would refuse honest changes wherever agents share an identity. To remember them all costs each landing a look for each copy's row, and without bound if the agents' dates are fixed. To mark the ninth, a landing must know of the other eight, and its line has read only as far back as someone has asked.
- **Next:** Mark every squash that has a message of its own, and every rebase. That changes their ids, and does nothing for those that are made already.
- **Remedy:** Give each agent its own name. Before a move, let the agents settle their unanswered landings.
- **Test:** `TestNinthCopyOfOneAuthorAndSecondIsKnownWhereNoRecordIs` in `lab/e2e` is expected to fail.
