# What a mirror has dropped moves to a pack that only administrators read

Topic: upkeep.

2027-01-10. This stands.

## The problem

[A mirror destroys nothing](mirror-destroys-nothing.md), and any stored object can be fetched by its id. So [a secret that the source had removed stayed readable](../bugs/fixed/dropped-values-stay-readable.md). The values must be kept, and after the window be served only to administrators.

## The options

| option | verdict |
|---|---|
| Check each id that a client names for reachability. | Not built. A deleted branch that was squashed shares its blobs with `main`, so a partial clone would ask often, and each server would have to mark the whole history. A push or a fork would still reach the objects. |
| Store the ids that a collection finds, and filter by them. | Not built. A later push can bring one back, and nothing would tell the filter. A fork would need it too. |
| Flag some packs of the list. | Not built. Each merge, seal, graph and fork would have to learn of the flag. |
| **Copy the objects to a pack outside the list, and collect them from the list.** | Chosen. Every reader, push and fork is then right with no check, since the objects are not there. |

## How it works

A full collection marks twice, without the dropped values and with them, and writes the difference as one pack whose deltas rest only on itself. If the present pack has just those objects, it writes nothing. The entry is valid only if no collection has begun since, and nothing has been forgotten.

From then on the roots of a collection are the dropped values that the pack lacks, and the objects that it names and lacks. When one of those leaves the refs in its turn, the next full collection moves it to the pack too. A failure to withhold is reported, and stops no collection.

A purge searches the pack with the others, and writes it anew before it collects. A deletion puts it at the end of the list, so that an undelete, a rename and a purge of deleted repositories need nothing new. An administrator's fetch adds it to the list if a want is missing, the API looks there for what it lacks, and an administrator's push may copy from it.

## What it costs

- A full collection of a repository that has dropped values marks three times, where it marked once. The pack is written whole whenever it changes, so that grows with all that mirrors have dropped, until it is forgotten.
- Each other collection reads the pack's commits and trees.
- An undelete and the LFS objects each needed [a stored field more](../bugs/fixed/dropped-values-are-not-all-withheld.md).

On this project's own history, of 35,000 objects and 18 MiB, on a busy machine, the collection that withheld half of it took 2.5 s, and the next 0.23 s. One with no dropped values took 0.17 s.
