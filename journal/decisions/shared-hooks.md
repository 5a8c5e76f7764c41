# One webhook for an owner

A platform needed a hook on each of 3 million repositories, and still missed their creations. One hook must keep each repository's order, lose no event, and cost nothing for an idle repository or on a push.

| option | verdict |
|---|---|
| A log of all an owner's events | A second write on every push, which cannot be atomic with the first. Not built. |
| Cursors kept apart from the repositories | Collection would not know what to retain, and a name that is used again erases its predecessor's events. Not built. |
| Subscribe every repository when the hook is made | Millions of writes, and a race with each creation. Not built. |
| **The entry of the next event attaches the hook** | No request more. From then on it is an ordinary hook, with the same cursor, retention and parting. |

The definitions are in the log of revoked tokens. Every server already keeps that within 30 s and is told of changes at once, so no polling was added to a request.
That bound is the only part which rests on time: a server that did not hear can log events without the hook for so long. So if one did not, the answer waits for that long.

An attached hook has no marker, since that would add a write to a first push. The patrol lists the owner's indexes instead. It rests half a second for each thousand,
so with 3 million repositories, an event whose sender died can wait 25 minutes. Its first round on a server reads each index once. None of this was timed at that size.

A deleted hook leaves its cursors behind. A repository drops its own at its next event.
