# `git fetch --deepen` can shorten a ref that the client neither asks for nor names

2027-01-05. **The contract.** Class: wrong answer.

- **Found by:** Not recorded.
- **Showed:** A depth-1 clone also holds a tag with all its history. In protocol v0, `--deepen=3` puts the new boundary inside that history. Stock Git's server does the same. No object is lost, and `--unshallow` undoes it.
- **Cause:** In v0 the boundary is settled by the first request, which has no `have`. In v2 Git gives up naming its commits after about 500.
- **What changed:** Commit 8fbd709 refused a v0 deepening once the later haves showed a cut. That also refused 9% of ordinary deepenings, where stock Git
  succeeds, so the refusal was taken out. This case was refused then. It is now answered, and the tag is cut.
- **Fix:** A client with the tag and one without send the same first request, and Git takes its boundary from the first answer alone. The tag may even be
  gone from the server. So any new `shallow` line may cut some client's history, and only an answer without one neither cuts nor refuses.
  There are two: to send nothing, which is no deepening, and to send the whole history.
  The second was built and tried. It does spare the tag, and refuses nobody. But every v0 `--deepen` becomes `--unshallow`: a depth-1 clone of 10 commits that asks
  for 3 more gets them all, and one of a 30 GB repository would too. Three histories of `TestAgainstStockGit` then differ from stock Git, and three other tests
  that count a deepening's commits fail. It was not kept: it gives every v0 deepening a wrong depth, to spare a few clients a cut that loses no object.
  Sparing only what the server's refs reach would cost the same wherever there is an old tag, and miss a deleted one. No answer gives the depth that was asked for, never cuts, and never refuses.
  This was checked against Git 2.55's `fetch-pack.c`: the boundary of every later answer is read and thrown away.
- **In v2:** Kedge already never says `ready` to a deepening. But once anything has been acknowledged, Git adds `done` to its first round of 256 haves, which is the fifth, whatever the answers say.
  So two clients that differ only in an older tag send the same requests. To acknowledge nothing was tried. Git then named all its 609 commits, but it repeats only those that were acknowledged, so its last request had no `have`.
  The tag was cut all the same, and the pack could leave nothing out. Rounds go to any server and carry no name, so none can remember the others. To acknowledge only the commits that a cut would hide fails too:
  the first of them ends the naming, and every ordinary deepening is sent what it already has.
- **Closed:** It is the contract. Stock Git's server cuts the same tag to the same length, no object is lost, and `--unshallow` undoes it.
- **Test:** `TestDeepenCutsOtherRefsAsStockGitDoes` in `git/upload`.
