# An administrator's git lfs push of a withheld object did nothing

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of [the fix that caused it](admin-cannot-push-a-withheld-lfs-value.md). No release had it.
- **Showed:** An agent's landing from a fork was refused for an object that a mirror had dropped. An administrator ran the advised `git lfs push`, which exited with 0. The landing was still refused.
- **Cause:** The batch said "stored" in the belief that the same administrator would push the pointer.
- **Fix:** The batch [offers](../../decisions/stages-of-a-withheld-object.md) the object, so anyone's pointer is accepted until the next collection, and then shows it.
- **Not chosen:** To show it at once. The hook of [a push that is then refused](refused-push-publishes-a-withheld-lfs-object.md) sends the same batch. To ask for the content: that hook may not have it.
- **The script** downloads before it lands, and so still gets 404 for an object to which nothing points. It holds with those two swapped:

      -got=$(get) landed=$(land)
      +landed=$(land) got=$(get)

- **Cost:** Such a batch logs an entry for each of up to four objects, or else one table.
- **Test:** `TestOnlyAnAcceptedChangeBringsAWithheldLFSObjectBack` in `admin`.
