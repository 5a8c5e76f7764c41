# An independent check of purges, tokens and private LFS objects

2027-01-09. A reader who wrote none of these rules tried them on two real servers and the stand-in store, with Git 2.56.

## Found

| what | now |
|---|---|
| [Under a reused name, readers lost objects](../bugs/fixed/reused-name-hides-pointed-objects.md) after a `gc`, or if the pointer had CRLF. | Fixed. |
| [Level 8 gave stale uploads to a successor.](../bugs/fixed/level-8-gave-stale-uploads-away.md) | Fixed. |
| [A clean stop made an earlier crash forgotten.](../bugs/fixed/clean-stop-forgets-a-crash.md) | Fixed. |
| [An upload that a purge overtook stayed in the bucket](../bugs/fixed/overtaken-upload-outlives-a-purge.md), and could be served if its pointer was not stored. | Fixed. |
| A purge cannot find the object of a collected pointer that had CRLF. It says that the pointer was not stored. | The manual says what to name. |

## Held

- **Reused names.** Pushes, API commits, bundles, and landings by each strategy and from a fork. A free name, an erased one, and an undelete with waiting uploads.
- **Purges.** Beside forks, deleted forks, twelve forks made meanwhile, a token that covers only the parent, and a fork with another pointer. After an export and import, an undelete, a repair from an older copy, and a killed purge. With a held write of an object, a held push of another pointer, and in the copy.
- **Tokens.** Prefixes through Git, commits, landings and narrowing. A revoked parent cut a clone, an LFS download, a file, a range, an archive and a bundle, on both servers.
- **Lifecycle rules.** Fourteen forms of rule, through a mock. A store that refuses to tell gets a warning. One that answers with 500 or a web page fails the check, as an outage does.

The tests that these rules changed are no looser than the rules require. The bound of 1,024 odd pointers went with their list. [No earlier proof of a revocation](../decisions/revoked-with-proof.md) after a crash was built.

In protocol v0 a client cannot name a tag, so a token's view hides it unless the URL ends in `/only/refs/tags`.
