# A withheld LFS object goes through stages, and no change ends its mark

Topic: upkeep.

2027-01-10. This stands.

## The problem

[The first mark](../bugs/fixed/dropped-values-are-not-all-withheld.md) was on or off. A collection set it and then took it back from what a racing push had pointed to. An administrator's change took it off before that change was judged. Each was two steps, and wrong between them. An independent check showed [a live object hidden](../bugs/fixed/interrupted-gc-hides-a-live-lfs-object.md) and [a withheld one shown](../bugs/fixed/refused-push-publishes-a-withheld-lfs-object.md).

## The options

| option | verdict |
|---|---|
| Log the mark only if no pointer has come since the search. | Not built. In a busy repository with LFS it would never be logged. |
| Show a marked object whenever its pointer is stored, and refuse such pointers from others. | Not built. Every way for a pointer to arrive, a merge of text included, would be a leak if it were missed. |
| Take the mark off after the change has applied. | Not built. A crash between leaves a live object hidden, and no collection can tell that from a planted pointer. |
| Put the keys in the push's entry. | Not built. They have no bound, and a waiting landing has no such entry yet. |
| **Two stages in which a stored pointer shows the object, and a last in which none does.** | Chosen. |

## How it works

| stage | readers | a writer's new pointer | the next collection |
|---|---|---|---|
| Closing | if the list has its pointer | refused, until it is uploaded | closes the generation, looks again, and shows or hides it |
| Hidden | never | refused, until it is uploaded | leaves it |
| Offered | if the list has its pointer | accepted | shows it if the list has its pointer, and otherwise begins Closing |

An administrator's change, or batch of uploads, takes a key to Offered. The pointer's arrival then shows the object, in the very entry that is accepted. A key whose pointer has been planted is not offered, and needs an upload.

## What it costs

- A writer who knows the id can plant a pointer, and read the object, while it is Closing or Offered. The first lasts for two steps of a collection, or until the next after a crash, and in a fork made meanwhile until its own. The second lasts from an administrator's attempt to bring it back until the next collection.
- A collection that withholds writes the catalog twice, where it mostly wrote it once, and lists the objects' folders for their sizes.
- A repository with LFS objects that has ever had dropped values reads its catalog in each collection.

## What it deleted

The list of marks in a collector's memory, the taking back, and the batch's own search for pointers.
