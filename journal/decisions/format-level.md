# Format 5 reads format 4 in place, and later formats wait for a level

Topic: the log.

## The problem

A new format meant export and import, which would take weeks for 3 million repositories, and drops history and webhooks. A new field made older servers answer 503.
Fear of both had bent the design: a label hid in a nonce, a refusal was a push that could not apply, a write's nonce was a false `Revoke`, and flags such as `DatedReceipts` existed only to keep older builds out.

## The design

- **Each entry names its format.** Verdicts are worked out by replay, so an entry must be judged by its own rules for good. The record's header cannot say which: a committer copies announced
  entries into records of its own, and one of those may be from an older server. It costs two bytes an entry.
- **Old shapes are translated as they are decoded,** in `wal/format4*.go`. Each old type embeds today's, so only the differences are written down.
- **The index's header is the gate.** A repository moves on at its first swap. A server that cannot read the index leaves the whole log alone, and so does its sweep.
- **Servers of format 4 are not peers of later ones.** Otherwise one would forward a push to a new committer, and could not then read its verdict.
- **`format/level`** is the newest format that may be written. A server reads it once. Only one that knows a newer format goes on looking, every 2 s, so an idle cluster on its newest level makes no request.
  `kedge bucket format` raises it, unless some server's entry says that it reads less.

## How it is checked

`lab/e2e/testdata/format4` is a bucket that 5935a5c wrote, with all 24 kinds of entry, and that build's own answers and verdicts. A first version had only what a sweep leaves, so most kinds were never replayed. Swept records are now put back.

`TestLoadedClusterRollsToAHigherFormatLevel` builds a release that knows one more format, rolls it under load, takes one server back, and raises the level. That format differs only in its number, so the test shows the mechanism, and not any real migration.

## What was not chosen

- **Migrating every repository at once** would touch 3 million idle ones.
- **Raising the level by itself** once all servers are new would end going back without anyone having decided so.
