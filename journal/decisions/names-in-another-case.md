# One spelling of a name: the log in lower case decides

Topic: the log.

**Problem.** An independent check pushed to `Acme/Web` while `acme/web` existed. Git exited 0, and made a second repository that no
reader of the first saw. Such a creation must be refused, also when two race, and when the first was made by format 4. There may be
3 million repositories and 1,000 creations a second, and a first push should take 90 ms.

## Who decides

| option | cost of a creation | verdict |
|---|---|---|
| Fold every name to lower case. | Nothing. | Pairs that exist would lose one half. Not built. |
| List the bucket for other spellings. | 5.8 listings in series, at 3 million names. | Two that race both win. Kept only for the census's hits. |
| A key for each folded name, written by compare-and-swap. | One write more for every name, and one more object each. | An entry can land long after its sender has died, so taking over a key needs the same fence as below. Not built. |
| **A claim in the log of the name in lower case.** | Nothing for a name in lower case; one commit for a name with capitals. | Chosen. |

In simulated time, with writes of 30 ms and reads of 10, a creation took 110 ms and 6 requests before. It takes the same in lower case,
and 220 ms and 12 requests with a capital. The claim is an ordinary entry, so it gets faster as a quiet commit does. Its log stays as a
tombstone, which a listing of repositories and the sweep pass over.

Nothing releases a claim: a deletion would have to write two logs, and could die between them. Whoever wants the name takes it. It marks the
claim as closing, closes the holder's generation, checks that the holder does not exist, and replaces the claim by its revision.
No step rests on a clock. A takeover needs three commits and the holder's creation one, so racers do not take the name from each other for ever.

Both steps are needed. With no fence, `TestLateCreationsNeverMakeAPair` makes a pair at its fourth seed. With no closing mark, 400 seeds
found nothing, which was a weakness of the test: `TestHolderReturnsAtEachStepOfATakeover` was written for that, and fails.

## Repositories that have no claim

Writing a claim for each old name with a capital could take millions of commits, and would move idle logs to a new format. A census only
lists. It keeps a 32-bit hash of each such name, and a creation searches the listing only on a hit, or while there is no census.

| 3 million names, half with a capital, listed from memory | |
|---|--:|
| listings, once for the bucket | 3,001 |
| the stored census; in a server's memory | 7.5 MB; 6 MB |
| new names that hit it by chance | 30 of 100,000 |

It is stored every 100 pages by compare-and-swap, so it outlasts a restart, and a server that loses the swap rests. A bucket of under 1,000
names stores none: each server lists it once.

**Limits.** A refusal tells a writer that some spelling exists, though not which unless the token may read it. A repository that a server
of format 4 creates after the census is not counted.
