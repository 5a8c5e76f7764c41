# Finding a lost index, and what a copy has lost

Topic: upkeep.

2027-01-09.

## A lost index

`repo list` came from a listing of `index/`, so it left out a repository whose index was lost, and `repo list | xargs kedge verify` passed. A read said "not found", and a new copy succeeded without it.
Looking into `data/` had been tried, and made the list 1.5 to 17 times slower.

Each log now has an empty key, `names/OWNER/NAME`. It is flat, so a page of the list takes one more listing, beside the first. A read of a name with no index takes one more read, which only a token that covers the name can cause.

| when the key is written | verdict |
|---|---|
| Before the first swap | A first push that failed would leave a name that looks lost. |
| In the background | A command could end first. |
| **Beside the mark of the log's beginning,** for which a first push already waits | Chosen. It adds a write, and no wait. |

The sweep writes the key for older logs, at one more read for each visit. Until then such a log is as silent as before.

## A file that the copy has lost

A pass skips a repository whose two indexes are unchanged, and the audit skipped each key that only the source has. Most of those are garbage, or later than the copy.
The audit now asks the copy's logs whether they need such a key, and remembers the answer with the version of the copy's index. So it also lists `index/` and `names/`.

Having the audit copy the file was the first plan. It runs beside the passes, so its write could land after a purge had cleared the copy. The pass fails instead, with the advice that it already gave for a damaged file.
