# Git with a credential helper posted with no position, so a push could apply twice

2027-01-06. **Fixed.** Class: lost data.

- **Found by:** An independent tester of clients.
- **Showed:** With its token from a helper, `GIT_ASKPASS` or a prompt, Git posted to the plain URL. So [both faults of a push with no position](reposted-push.md) remained:
  a copy that lay in a paused server deleted a branch that had been made again, and a push landed in a later repository than its LFS objects.
- **Cause:** Git keeps a redirect only if it answers its first request. That one got a 401, and only the second was redirected. Our test used a helper, but never looked at where the POST went.
- **Fix:** Git's push listing is redirected even if it has no token. The position and the label are then encrypted, with the cluster's data key and the repository's name, into a *seal* of 16 bytes.
  - Git asks its helper by the new URL, whose path it decodes and rids of last slashes. So the seal is spelled as 128 of `%2F` and `%2f`, and `credential.useHttpPath` sees the same path as before.
  - A first redirect, to `inf%6f/refs`, shows whether a proxy normalises paths. If one does, the seal is `/~` and hex. Under `/only/` it is `/~` and 128 of `0` and `%30`, [so that an older server sees the position 0](label-taken-for-a-view.md).
  - From 8.20 on, curl puts escapes in upper case, as an independent tester found. If the probe shows only that, the bits are `%2F` and `/%2F`, which vanish from the helper's path too.
  - If the zeros arrive with their escapes undone, Git is sent on to `/~0/info/refs`, with the seal in the query. Git adds its endpoint to the query's end, and so posts to that same path. An older server lists the same view there, and answers the POST with 405.
    A POST whose seal is lost all the same is judged from the position 0, as an older server does. A seal in 64 decimal bits was dropped: `dcdfa21` and `37349c4` do not refuse a position in the future, but apply the push with none.
  - If the index is read damaged, the seal says so, and the listing with the token gets a 503. At first it held the position 0, and an independent tester's push was refused for a change long past.
  - With the token, the listing is redirected on to `/~POSITION-LABEL`. So a Git that has its token in its URL posts where it did.
- **Left:**
  - *Lost data: behind a proxy that answers the first request with its own 401,* such a Git still posts with no position. No fix is possible: Git keeps no later redirect, and Kedge never sees that request.
    To refuse its POST would stop every such user for good, and every push that an older server has listed.
  - *`credential.useHttpPath` fails under `/only/`, and behind a proxy that normalises paths.* Git asks for a path that ends in the seal, and says "could not read Username", or prompts and stores an entry at each push. **This is new.**
    Git's path for its helper is the whole rest of the URL, with any query, decoded and rid of slashes at its ends. So only two things vanish from it: more slashes, and the escaping of characters that are there anyway. Such a proxy undoes both.
    Under `/only/`, both older builds took the slashes for the end of the view, and deleted a neighbour's branch. Escapes would give a bit or so for each character of the view, too few to hide a position, and older builds would apply that push with none.
    The server cannot tell that Git from any other, and to redirect none would lose data.
    Set `credential.URL.username` for each repository instead, and store the tokens by that name. In old versions such as 2.25, `credential.URL.*` with a path fails in the same two places.
  - *An entry in `.netrc` whose password is stale or missing hides a helper's good token.* In following a relative redirect, curl puts that entry in the URL, and Git takes it for its user's choice. Git says "Authentication failed", or asks for that login's password. **This is new.**
    Git 2.39 then also erases the helper's token for that login, so it must be stored again. Git 2.55 keeps it.
    Only a redirect that names the host rids the URL of it. At first a refused token got one. An independent tester showed two worse faults, so that was undone.
    It lost the remote's user name too, so a push to `bot@HOST` was made with another account's token. And behind a proxy that changes the host, port, scheme or prefix, Git never saw the 401, and so never dropped an expired token from its helper.
    We also tried `//HOST/…`, which needs no scheme, with that same result behind nginx. The server can tell neither such a proxy from none, nor a token of `.netrc` from a helper's.
  - *A proxy that passes `%6f` as it is and refuses `%2F` fails Git's push,* even with the token in the URL. Apache does so with `nocanon` and its default `AllowEncodedSlashes`, and Git says "repository not found". **This is new.**
    An independent tester found it. The probe has no escaped slash, so it does not show such a proxy. `AllowEncodedSlashes NoDecode` avoids it, as does a URL that has `/only/` or ends in `/~`.
    A probe that had one would fail the push in the same way, since Git cannot go back from a 404. Hex for everyone would avoid it, and break `useHttpPath` everywhere.
    Hand-written rules fail too. A proxy that decodes only `%2F` gives a 400 with curl 8.21, and a loop of redirects if it also merges slashes. So does one that passes on no query but `service`.
    Behind one that puts escapes in lower case, the seal does not open, and a helper's push has no position. Of 23 settings of real proxies, only that of Apache failed in one of these ways.
- **Test:** `TestPushAppliesOnceHoweverGitGetsItsToken`, `TestPushWithACredentialHelperIsForTheRepositoryThatGitListed`, `TestNothingBeforeAPushWithAHelperCountsAgainstIt`,
  `TestPushWithAHelperAppliesOnceBehindProxies`, `TestPushWhoseSealIsLostAppliesOnce`, `TestDamagedReadBeforeTheTokenRefusesNoRef`,
  and `TestRedirectWithNoTokenHintsAtNothing` in `lab/e2e`.
  `TestPushWithAHelperAppliesOnceBehindAProxyThatAsksForTheToken`, `TestEachRepositoryCanHaveItsOwnTokenInAHelper` and `TestPushPassesAProxyThatRefusesOnlyEscapedSlashes` are there too. `TestStaleTokenGivesWayToAGoodOne` ends in an expected failure.
- **Cost:** A change of protocol. A push by Git takes two more round trips, or one under `/only/` (two, and a read, if a proxy undoes escapes), and as many reads of the index as before. The first of those needs no token, so a stranger can cause it, as with a fetch, and is told of an outage.
  Git's warning shows a URL that is up to about 500 characters longer. It must not be kept as a remote, since a helper's Git would go on posting to its old position, and be refused.
  An older server that gets a later request of the push fails it, except under `/only/`.
  There it refuses the push only if the ref has ever left its old value, or the name has been deleted, and may refuse a landing. But behind a proxy that undoes escapes it refuses every POST of a helper's Git, and so does a proxy that allows no POST to `info/refs`.

## The fix, 2027-01-08

"No fix is possible" was wrong: only an ambiguous POST need be refused, and a push option can then supply the position. See [the decision](../../decisions/push-position.md).
It also replaced the spellings above with one, which every proxy passes. That gives up `credential.useHttpPath` unless the servers have `--own-connections`.
[The stale `.netrc`](../open/stale-netrc-hides-a-token.md) remains.
