# An independent check of late requests and of a push's listing

2027-01-05.

- **Found, and fixed in whole or in part:** [late restores](../bugs/fixed/late-restore.md), [late creations](../bugs/fixed/late-creations.md), and commits and merges that [took no position](../bugs/fixed/late-landings.md).
  Commits that raced for one file were refused once the store was slow for a second, which could also have failed `TestContendedCommitsAreLanded`. [Refused landings](../bugs/fixed/refused-landing-served.md) stay open.
- **The redirect:** Git 2.39 and 2.55 pushed with credentials in the URL: directly, through nginx with TLS or a path prefix, and through HAProxy with TLS. libgit2, Dulwich and git-lfs did too,
  but not behind a proxy that sets `X-Forwarded-Proto` and adds a prefix, or drops the port from `Host`. For the first two that is new, and [partly fixed](../bugs/fixed/redirect-behind-proxy.md). JGit and go-git were tried only directly.
- **Found, and left:** whoever makes a remote of the URL in Git's warning, with its `/~POSITION`, is refused when a ref returns to a value that it has had since. The plain URL works. Since then, [a URL that has been pushed to](../bugs/fixed/git-push-refused-as-a-copy.md) is redirected again.
- **Held:** `--prune` and `--mirror` at a plain URL, `/~`, `/only/`, `/active` and with limited tokens. 64 whole listings of 2 million refs at once, from a server with 1 GiB, with no
  rise in memory. In the first 20 s after a restore of those refs had filled its heap, most were broken off, which a client sees as an error.
- **Only read:** a forged position can only refuse, and costs a metered pass over the retained events. Servers speak no HTTP/2. A half-closed client counts as gone.
- **Changed tests:** `TestPushToAPlainURLSkipsNoRef` had lost its `--mirror`, and has it again. The tests of trimming now choose the active view and assert the same. `TestNoParameterIsIgnored`
  still covers each route that takes no key. The torture recorder dates only the refusal "changed back" from the listing, which is what that refusal means. All are as strict as before.

## A second reader, of those fixes

- **Staged, and held:** a 404 has a position only for a token that may write the name, which so learns that it was once used. Others get one answer for a live, a deleted and an unused name, or for the last two if they may read.
  A PUT of 20 MiB, chunked or not, passes the guide's nginx.
- **Only read:** a restore's `Apply` uses only the entry and the log's own time marks, and an idle repository's old marks make none late. Reading and checking a large bundle do not count towards the two minutes.
  But an attempt that is prepared again for over two minutes, and then overtaken before it is proposed, is refused on a busy repository, with no ref changed. A dead server's mark has `gc` report a clone for up to a window.
- **Changed tests:** `TestALostAnswerIsAskedForAgain` still loses the commit's answer, and now also repeats it with another position. `TestRequestWithAPositionMayLieUnread` only gained cases.
  `TestLateRequestIsNotPreparedAgainOverAChange` and `TestSlowCommitLandsOverOtherFiles` keep their one second by setting it. These three fail when their rule is taken out, but no test waits out the default of 12 s.
  `TestAFarFetchMakesNoDeltas` does the same damage under a lock. All are as strict as before.
