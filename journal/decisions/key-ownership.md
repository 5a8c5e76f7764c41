# Whose key it is, how long it lasts, and who pays for it

Topic: around Git.

2027-01-04. This stands.

An independent check found three faults in idempotency keys. A repeat was refused outside the log (its base had been
deleted), and the paused first attempt then applied. Tokens minted for different agents shared one subject, and so one
set of keys. And a repository kept its last 16,384 keys whoever made them, so one writer's 16,500 requests made another's
retry commit twice.

**Refusals.** A refusal found outside the log is now an entry, `Refuse`, which stores the answer's text under the key.
The API has one place that does this for any 4xx found after the request's form and token have passed, so a new kind of
refusal cannot be missed. "No such repository" is one of them. So receipts belong to the log, and outlast a deletion.

**Whose.** The token's id would lose the keys at each refresh, and the retry would silently apply twice. The subject
alone is the fault. So a key belongs to the subject, an optional `agent` claim and the ref prefixes. Two tokens that agree
in all three cannot be told from a refresh, and share keys. That error is the louder one: `key_reused`.

**Room.** A fixed quota for each holder fails, since a holder can mint more holders. A key is charged to its subject and
to every token in its line, and each account may hold only as much as it leaves free in the account above it. That is
how switches share a packet buffer, and it needs one constant. Many separate floods can still use up most of it.

**Storage.** Receipts were in the checkpoint's `.memory` file, which is rewritten whole. They are only ever added, and
expire in order, so they now lie in segments of up to 4 MiB, merged as those of history are. With the limit raised, at 200
keys a second for an hour and a checkpoint every 10 s, on a busy machine:

| 720,000 keys | |
|---|---|
| stored | 67 MB in 23 segments |
| written by a checkpoint | 0.55 MB on average and 3.0 MB at most, in place of up to 67 MB |
| heap in each copy | 134 MB |
| to load into a new copy | 4.0 s |

The writes are fine, and the heap and the load are not. So the limit is 64 MiB for now, which gives one token 36 keys a
second. The step that remains, not built: write each segment sorted by key and map it from the cache as ref tables are,
keep only the receipts since the checkpoint on the heap, and expire a whole segment at once with its sums for each
account. Entries, answers and the manifest's list would stay as they are.
