# An independent check of the last fixes to LFS, revocation, views and the client

2027-01-05. With git-lfs 3.3 and real processes, except where it says otherwise.

- **Tried, and held:**
  - [Stops.](../bugs/fixed/lfs-push-outlives-repository.md) A stranger or a reader leaves none. A writer's stop refuses only its own token's uploads. That token's next `git push`, to another server, works at once, also through `/only/…` and `/~`.
    `git lfs fetch` across a deletion and an undelete asks for new links, and ends well.
  - [Views.](../bugs/fixed/view-loses-its-slash.md) An agent creates, forces and deletes its own branch through ten forms of URL, and with a token's view, with or without its slash.
- **Found, and fixed:** [stops that nothing swept](../bugs/fixed/stops-never-swept.md), on a bucket in memory; [LFS through `URL/active`](../bugs/fixed/lfs-through-the-active-view.md); [a star in a token's view](../bugs/fixed/star-in-a-tokens-view.md).
  Each test was seen to fail without its fix. And [a test's proxy cut answers off](../bugs/fixed/test-proxy-cuts-answers.md).
- **Shown, and open:** [`over_limit` for a `Create` or a `Fork` that is made](../bugs/fixed/limit-refuses-a-copy.md).
- **Only read, and nothing found:**
  - [Revocations that a restore lost.](../bugs/fixed/revocation-lost-with-bucket.md) The loop ends with the read's time limit, and logs nothing that pruning may drop.
  - [One guard.](../bugs/fixed/landing-on-a-namesake.md) Earlier pushes and restores meet the same rules in the same order. An earlier stack is spared the only new one.
    The feed takes the forward walk for `order=desc` exactly when that fails as expired.
  - [A landing that ends a pause,](../bugs/fixed/pause-fails-landings.md) and `Idempotency-Final`. The new tests of a restore's guards were not looked at.
- **Suspected, and not staged:** Agents that share a token share its stop, so one's stale push can refuse another's batch, and another's new push can end the stop.
  A server whose own copy of the revocations is damaged just as the bucket is put back forgets those that it cannot read.
- **Not done:** The tests of these fixes were not run with the fixes taken out.
- **Changed tests:** `TestViewOfAFolderHasNoOtherAgentsBranch` has only a new message.

## A second check, of those fixes and of the start

- **[A start that does not end](../bugs/fixed/starting-server-holds-requests.md): holds.** With swaps held, and with half of the replies held, `/readyz` and a listing get 503 after 10 s. Its test fails without the limit.
  `kedge dev`, the labs and the Kubernetes probes ask until they get 200. Only `TestServerWhoseStoreHasChangedRefuses` relied on being held, and it now waits for `/readyz` first.
- **[The wait in `putBack`](../bugs/fixed/revocation-test-raced-its-restore.md): as strict.** No assertion changed. A server was made to read at each step of a restore in turn: the revoked token was never admitted, there or by a new server.
  An entry can be left without its copy, if the restore deletes that after the read. The log and the running servers still have it.
- **[Test proxies in full duplex](../bugs/fixed/test-proxy-cuts-answers.md): as strict.** No assertion, fault or limit changed.
- **[The sweep of stops](../bugs/fixed/stops-never-swept.md): holds, by reading.** It deletes only `data/OWNER/NAME/stopped/` and 24 hex digits. Its test fails without it.
  Not staged: a lapsed stop that is renewed between the listing and the deletion goes too, as in a repository's own sweep.
- **LFS through `URL/active`: holds, by reading.** The repository and the rights are the same by either path.
- **A star in a token's view:** narrowing compares the prefixes that listings use, so no new token is wider. [An older one could be](../bugs/fixed/star-widens-an-older-token.md), which is fixed.
