# A mirror destroys nothing

Topic: around Git.

A source gives the same listing whether it has deleted a ref, [hides it](../bugs/fixed/mirror-deletes-what-its-host-hides.md), or [has gone back to a backup](../bugs/fixed/mirror-confuses-expiry-and-recovery.md). A mirror must copy deletions, and a day later the commits were collected.

## The guesses

Each of these was built, and each was then patched.

| guess | what it missed |
|---|---|
| Hold deletions if a digest of the credentials has changed. | Saved cookies, a key that SSH picks, and rights that were narrowed. It also held honest passes. |
| Ask for the list that the host gives to a push. | `transfer.hideRefs`, and hosts that are read-only. |
| Ask another Kedge's log whether it ever had the value. | That log shows neither an expired value nor a lost one. |

These were weighed, and not built. A fetch by id succeeds for a deleted commit too. A real push of the name would bring a deleted ref back. To hold every deletion would stop each mirror of a host that deletes merged branches.

## The rule

Stop guessing, and keep what a wrong guess would destroy. From format 9, `Apply` records the old value of each ref that a mirror's push deletes or forces. That is in the same entry, so no client can skip it, and no kill can come between.

| where to keep the values | verdict |
|---|---|
| Refs under `refs/dropped/`. | Not built. Each listing, view, count, event, bundle and webhook would need a filter, and a missed one would leak. A fork shares its parent's tables, so it would need a tombstone for each. Someone's own refs of that name would vanish. |
| A list in the manifest. | Every replica would hold all of it in memory. |
| **Rows in the ref tables,** as checks are. | Chosen. Nothing that reads refs sees a row. Collection and `verify` had to learn of them, and one route lists them. |

Only the rows from one version on count. So to forget takes no scan, and a fork, which begins with no such version, has none of its parent's.

A purge treats a dropped value as it does a retained one: it gives up those that reach the object, and what else they reached stays for one window. To refuse the purge until they were forgotten would have stopped each move whose source had purged something.

After the window, what only those values reach is [withheld from readers](withheld-pack.md).

At level 8 there is no place for the value, so the receiver refuses a mirror's deletion or forced update, and says to raise the level.

## What goes with it

- `no_force` and `no_delete` bind a mirror. The other protections say who may write, which the source has judged.
- A private copy stays private while it has a dropped value that its public source does not reach. The source's retained history may show it too, but only for a day.
- A copy whose source is gone becomes private, and `--finish` fails until someone deletes it or keeps it by name.
- Another host keeps nothing for us, so `--push` refuses instead. With no record of a ref that differs, it changes nothing until it is given `--adopt`. It does not require `--work-dir`: losing the default folder now costs only that one refusal.
- `--push` exits with 3 while the other host has another default branch.

## Deleted

The digests of credentials, the list for a push with its file and its pauses, the look into a local source for hidden refs, and the test for a recovered source with its file: about 400 lines.
The holds for an emptied, damaged or replaced source stay, since they spare readers a wrong repository. So does the refusal to finish with a token that has a view, which is read from the token and not guessed.
