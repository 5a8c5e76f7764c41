# An independent check of the fixes to packs' indexes, copies, stops, lists of files, `verify` and restores

2027-01-05. It had written none of them. Nobody else has read its own fix.

**Found and fixed:** [another pack's rows made a merge drop a push](../bugs/fixed/merge-trusts-another-index.md), and a repair during a lookup could still hide an object.

| fix | verdict |
|---|---|
| [Another pack's index](../bugs/fixed/part-of-another-index.md) | Not enough: see above. |
| [`verify` reads kept records](../bugs/fixed/verify-skips-kept-record.md) | Holds. About 6,000 verifications ran beside two busy pushers whose records took up to a second to write. None failed, though over 2,000 reads found no file. Repairs meanwhile wrote 701 records, and every push could be read afterwards. A carried record's file that was empty, cut short or zeroed was reported and put back. A repair writes only the bytes that the index has, and a mark. |
| [A restore follows merges](../bugs/fixed/restore-sends-all-history.md) | Only read. It leaves out only the history of commits that the default branch reaches, and their parents are such commits. |
| [Stops do not pile up](../bugs/fixed/stops-pile-up.md) | Only read. A stop deletes only those that were listed before it was written, so two at once cannot delete each other. |
| [An earlier build's list](../bugs/fixed/earlier-builds-list-not-written.md) | Only read. A number counts rounds, so it begins with 0, and a key never does. No mark gets lists of both forms. |
| [A copy that fails](../bugs/fixed/copy-on-a-refusing-disk.md), and [large blobs](../bugs/fixed/every-server-copies-large-blobs.md) | Only read. Both only leave reads out, so neither can change an answer. |

**Taken out:** each of the seven. Its test failed. No existing test had been made less strict: one helper in `replica` takes peers now, and the older tests give it none.

**Repeated:** their tests ran 20 to 300 times, and 10 times with `-race`. None failed.

**Suspected, and not staged:**

- A repair of a busy repository reports a record as put back when its own write was only in flight. That was seen, and does no harm.
- If a request takes the last room just as a step of the copy lands, copying pauses for ten minutes on a sound disk. [Since shown and fixed.](../bugs/fixed/full-cache-pauses-the-copy.md)
- Derived files were not tried with another file's bytes.

**The tests that promises name:** `strict-api`, and a later row on pages, named a test of the console. They now name those of the API, which follow refs, commits, trees, diffs, searches and events through small pages,
and send every route an unknown field and parameter. `slow-clone` now names the tests of marks, and `scope` that of ref prefixes.
