# A token can lack the right to create repositories

Topic: around Git.

2027-01-08. This stands.

## The problem

A push to a new name creates the repository. So an agent's typo made one, and so did a push that came after its repository was deleted.

## The options

| option | verdict |
|---|---|
| A level of access between `read` and `write` | An administrator needs the limit too. |
| A claim `create`, true by default | Its absence would mean true, unlike every other limit, and Go's zero value would mean false. |
| A claim `no_create` | Chosen. Narrowing takes the "or" of the two, so nothing gives the right back. |

The door refuses twice. A push or an LFS upload is refused at its first snapshot, so that it stores nothing, not even an intent.
Any entry is judged again as it leaves. An entry that was prepared on a living repository does not apply after a deletion, so no race creates one.

To undelete a repository under its own name creates none, and is allowed.
