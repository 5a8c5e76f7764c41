# A call that destroys or publishes names what it has seen, and a position always binds

Topic: the log.

## The problem

A request can be held in a proxy for any time, and then looks like a new one. [Format 7](late-requests-in-format-7.md) let a caller name a position, but did not ask for one.
So a plain `DELETE`, or a `PATCH` of `public_read`, could arrive after its caller had given it up and moved on. Kedge's own clients named one, and then waived it with `Kedge-May-Race`:
for 30 s, by one of two clocks, a commit that had been given up overwrote a newer file, and a deletion passed newer pushes.

The clients also called nearly every refusal of a change with no key `unknown_outcome`, in case a proxy had sent it twice. A program could not tell a stale `revision` from an outage.

## The choice

- **428 unless the call names a position, or says `since=any`.** That holds for a deletion, a restore, a public fork or undelete, and settings that publish, loosen a protection or change the mirror.
  Settings are judged against the state that they would replace. So a request that was harmless when it was sent is refused if it would loosen something when it arrives.
- **A position always binds.** A refusal that only a newer change has caused says `overtaken`. A client that still waits sends the change anew; one that has given up cannot.
- **The next key is the hash of the last.** A refusal is its key's answer, so the new request needs another. A caller who repeats the whole call with its own key walks the same chain to the same commit.
- **An overtaken merge is told the commit that it meant,** and is sent anew with that. It neither fails for a push to its source, nor lands that push.
- **A busy repository is deleted within a pause,** the one that restores already had. It needs no new entry, so it works at level 8, and it lapses by itself.
- **A refusal is a refusal.** It speaks of the request that got it. The clients say `unknown_outcome` after an attempt with no answer, or when the tries of a call with a key have run out.

## What was not chosen

None of these was built.

- **428 for every change.** It would break each plain commit and each new hook, which destroy nothing that the history does not keep.
- **428 for a public creation.** It makes an empty repository, and replaces none.
- **A setting that closes a repository before its deletion.** A command that died between the two steps would leave it closed, and an undelete would bring that back. Refused pushes take positions too, so it would not even quiet the log.
- **Not storing an overtaken commit's refusal under its key.** The client would need no new key, but "each repeat gets the first answer" would have another exception.
- **Reading the position again before each repeat of a deletion.** The name may have another repository by then. A refusal's position is of the same one.

## Wrong guesses

- That `revision` alone says what was seen. A repository that a push has made is at revision 0, and so is its successor. Under a name that has had a deletion, the API now shows its first position instead.
- That 503 on every try could be reported as a refusal. It is true of each try, but the key has no answer, and saying so costs nothing. That guard stays.

## What it costs

N commits that race for one file take up to N rounds, where they took one. A deletion of a busy repository holds its writers for up to 2 s.

## What it deleted

`Kedge-May-Race` and `Kedge-Seen-At`, the two 30 s rules behind them, the order's `Binding`, each client's guess at which refusals hold for every copy, and their second request for servers that take no `since`.
