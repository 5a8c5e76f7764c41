# An independent check of the label in a push's URL

2027-01-05. It had written none of these: [the label](../bugs/fixed/git-push-refused-as-a-copy.md), [the lab's late challenge](../bugs/fixed/lab-client-ignores-late-challenge.md) and [the unaware server's test](../bugs/fixed/unaware-server-saw-the-purge.md).

- **Found, and fixed:** [an older server took the label for a view](../bugs/fixed/label-taken-for-a-view.md), and let `--prune` delete a neighbour's branch. [A second push at one URL was taken for a copy](../bugs/fixed/shared-label-stops-a-push.md).
- **Costs that were not recorded, and now are:** `37349c4` answers 400 to a label. With one server of each build behind a balancer, 6 pushes of 20 failed. And in a very busy log, the look for a label covers 12 s of pushes.
  A forged position makes one look cost at most 0.3 ms in a quiet log, and 3 ms in the busiest.
- **Held:** Git 2.39 and 2.55 through HAProxy and the guide's nginx, over two servers. Each made a large push with LFS, pushes and a landing at the URL from its warning, a push to three URLs, and two pushes from one remote helper.
  Dulwich and libgit2 each pushed three times with one client. JGit and go-git were tried only by `TestOtherClients`.
- **Only read:** an entry's id keeps 48 random bits and its stamp, and a landing's 80. So a client can make only its own ids likelier to collide. No key or cipher takes an id. The version of the tags takes those 48 bits.
  No event or answer shows an id, and the redirect may not be cached. Whoever learns a label before its POST, and may write, can get that one push refused or called unknown.
  A client that is not redirected, and keeps a URL whose label was refused, is refused until that is forgotten. The plain URL works.
- **Also only read:** `trust_store_clock` needs an administrator of all the repository's refs. It is in the relay's body and in the key of a shared run, so no other request's run gets it.
  Nothing was found in the Go client's change with no token, or in a large landing with nothing to upload.

**Changed tests:**

| change | verdict |
|---|---|
| `TestPushThatGitPostedTwiceAppliesOnce` | As strict. The copy now ends as unknown, and one without the label must still be refused. The branch must survive both. It fails without the label, and without the look at the events. |
| `TestGitIsNotToldThatAPushWhichWasMadeIsRefused` | Stricter in what Git must say, and it covers creations, deletions, landings and rivals. It checks the first copy's "ok" in place of the ref. Without the label in an entry or a landing, those cases fail. |
| `TestWhoIsRedirected` | It was as strict. Its URL has a view, so it is now as it was before the label. |
| The lab's client answers a challenge to a POST | As strict for a client with a token: Git would not have failed either. Only a command that has sent no credentials tries again, and only once, so a good token that is refused still fails. A push that applied in spite of its 401 would be refused the second time, and be a ghost. A needless challenge by a public repository is not seen, as it was not for the first request. Its test fails without the change. |
| `TestForkThatIsPurgedAndPutBackUnderAPushIsMadeSafe` | As strict. The steps and assertions are the same, and only reads during the purge now wait. Without the look that follows a push, it fails 10 times in 10. |
