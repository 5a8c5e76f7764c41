# Abort no upload for its age, and read the store's rules

Topic: storage and the cluster.

2027-01-09. This stands.

## The problem

Ceph confirms both a completion and an abort that race, and keeps an object whose parts are gone. The weekly sweep and the copier aborted uploads of over seven days, by a wall clock.
So a clock that was wrong by four days could destroy a confirmed file. A lifecycle rule could do the same, or simply expire old packs, and the manual only warned of that.

## The options

| option | result |
|---|---|
| A longer age, or the age counter in place of the clock. | The age had already gone from one day to seven. A listing dates an upload by the store's wall clock, so the counter would need a note for each upload. |
| Read the object back after the completion. | It proves nothing: an abort has no condition, and may land after the read. |
| Abort only what the log rules out, and leave the rest to a lifecycle rule. | Chosen. Parts can be left, which costs bytes and loses nothing. |

## The choice

A repository's sweep aborts an upload whose key is of a closed generation and is not named. A purge also aborts those of its LFS objects. A writer aborts its own before it has sent a completion.

The probe, which every server, copier and writing command runs, reads the bucket's lifecycle rules. It refuses a rule that can match Kedge's prefix and that expires objects, archives them,
or aborts uploads of under seven days. A writer still relies on no upload that has lasted three days, which is what makes a rule of seven safe. That is the store's clock, and so the store's promise.

Versioning loses nothing, so it is only reported: it keeps what a purge has erased. If the credentials may not read the rules, that is a warning and no refusal, since the policy of the last release did not allow it.
A rule that is added later is found at the next start, and not before.

It deleted `IsAbandoned`, `AbandonedAge`, and the two listings of all uploads.

## A wrong guess

`TestConformance` left a key on Ceph now and then, which was taken for slow deletions that a longer timeout would cover. The cause was that the probe gave its clean-up 2 s for all its keys, one after another,
even when nothing had failed and the caller was still waiting. Now only a probe that has failed hurries.
