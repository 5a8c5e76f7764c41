# `git fetch --deepen` shortened the branches that it fetched

2027-01-05. **Fixed.** Class: wrong answer.

- **Found by:** The independent check at the start of the round; the refusals in protocol v0 were known from an earlier round.
- **Showed:** A deepening by 1 cut 20 of 40 branches from 35 commits to 6. In protocol v0 it cut any branch that was deeper than the others. Earlier, v0 refused 9% of deepenings; that was fixed already.
- **Cause:** Only the history of the client's `have` lines was spared. Git stops sending those after about 500, and in v0 it sends none before the boundary is settled.
- **Fix:** Unless the haves are known to be complete, all that the wants reach without passing a shallow commit is spared too. [Refs that are not fetched](deepen-cuts-other-refs.md) can still be cut.
- **Test:** `TestDeepenSparesBranchesThatTheClientHasNotNamed` and `TestDeepenInProtocolV0KeepsWhatItFetches` in `git/upload`. The second replaces a test that wanted the cuts of Git 2.55.
- **Cost:** Such a deepening also brings all that a plain fetch would. After a merge of an old branch that is the whole history, in protocol v0 even for a depth-1 clone that has not fetched the merge. Its first request is that of one which has, and which must lose nothing: `TestDeepenKeepsAFetchedMergeOfAnOldBranch`.
