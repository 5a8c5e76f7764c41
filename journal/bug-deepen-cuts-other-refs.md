# `git fetch --deepen` can shorten a ref that the client neither asks for nor names

2027-01-05. **Open.** Class: wrong answer.

- **Showed:** A depth-1 clone also holds a tag with all its history. In protocol v0, `--deepen=3` puts the new boundary inside that history. Stock Git's server does the same. No object is lost, and `--unshallow` undoes it.
- **Cause:** In v0 the boundary is settled by the first request, which has no `have`. In v2 Git gives up naming its commits after about 500.
- **Fix:** None is possible in a server. A client with the tag and one without send the same bytes, so only an answer that never cuts is right for both, and that is no deepening. Refusing once later haves show the cut was tried, and refused 9% of ordinary deepenings.
- **Test:** `TestDeepenInProtocolV0SparesRefsThatAreNotFetched` in `git/upload`, expected to fail.
