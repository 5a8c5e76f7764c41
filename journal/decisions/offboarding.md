# A subject's revocation and an owner's suspension are entries of the list of revocations

Topic: around Git.

2027-01-10. This stands.

**The problem.** A platform could not end a tenant. Tokens are minted offline, so nobody has their ids, and a limit of zero leaves running clones and landings alone.

**Where to keep it.**

| option | why not |
|---|---|
| A row in the table of limits | Nothing confirms a change of it, and nothing logs it again after a rollback. |
| A new kind of entry in the list's log, as shared webhooks are | It needs a new stored field, and would lack the copies in `revoked/` and each server's file. |
| A setting in each repository | It takes a write for each of them, and does not stop a new name. |

None of these was built. The list already has confirmation, copies, a file on each server, and a place in the bucket's copy. All of that rests on one rule: an entry is never taken back. So each change adds an entry with a greater number, and the greatest counts. The number goes where a token's expiry would, counted down from 9×10¹⁸. Nothing that stores, copies or prunes entries had to change.

An owner's number is a time, so that a change which a rollback has lost sorts before a later one. A time alone lets a late resumption from a fast clock undo a newer suspension. So each change also creates a ref that is named for the number it replaces, and only one of two can.

**How a suspension reaches everything.** A request visits each owner whose names it uses, through one function of the gate. The door, changes in flight, long work and the answer then check all its visits. For another server's stacker, or a relayed purge, they travel in a copy of the grant. At first only the owner in the URL was checked, which [a purge](../bugs/fixed/purge-reaches-a-suspended-owner.md) and [a fork](../bugs/fixed/fork-outlives-a-confirmed-suspension.md) got past.

**What others pay.** No call to the store, and no allocation, which a test asserts: each server remembers up to 16,384 answers until the list changes. There is one exception. A reader of a public repository with no token now needs the list, as any token does. So a server that has had no request for 30 s first reads one index.

**Clocks.** This is the one promise that rests on a clock, since an offline token has no other date. One minted a minute ago by a clock that is a minute ahead cannot be told from one minted now.

- A margin of 5 minutes, as issuers are allowed, shuts the subject out for as long after every leak. So the margin was at first 2 s, which [let tokens work again](../bugs/fixed/revoked-subject-works-again.md). That is now only for a caller who says that the clocks agree, and the answer then waits it out.
- The command also sends its own time, since a platform mostly mints and revokes on machines that agree.
- A revoked subject's token whose `iat` is missing or in the future is refused. That covers an `iat` in milliseconds for good.
- A narrowed token has its parent's `iat`. With its own, a thief could narrow one on a server that had not yet heard.

**Export and deletion** run in the command, over the existing routes. The bucket and the folder are their only state. A deletion asks before each repository whether the owner is still suspended, which guards against a typo and lets a resumption stop it.

With 200 repositories of one commit, on two servers of `kedge dev` and a busy machine, one run each: the export took 3.5 s, its repeat 0.2 s, and the deletion 1.6 s.
