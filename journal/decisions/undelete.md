# A deleted repository is kept in its name's log, and undeleting is a fork

Topic: the log.

2027-01-05. This stands.

## The problem

A deletion only hid a repository, and an administrator could export it until the retention window ended. But the next
push to the name began a new repository and erased the old one. On a busy repository that push comes within milliseconds,
so a mistaken deletion was final. An independent check showed it with one deletion and one push.

The hard part is the refs. `Apply` does no I/O, and at a deletion the refs are stored tables plus changes in memory.
Where the line between the two lies depends on the checkpoint that a server started from, so servers differ.

## The options

| | why not |
|---|---|
| Refuse pushes to a deleted name for the window | Tests and agents delete and remake names all day. |
| The deleter stores all refs first, and the entry names that table | Pushes land in between, so on a busy repository it would never apply, or would lose them. |
| The next repository may begin only after a checkpoint | A push, a creation, a fork and an LFS upload would each have to wait for one, or write it. |
| Keep the old index, and replay it | Its records and pages would all be roots for the sweep, and undeleting would need a second kind of replica. |
| **Keep the tables' links and the changes in memory, until the next checkpoint stores them** | Chosen. A deletion stays one small entry. |

These were reasoned about, and only the last was built.

## The choice

`Delete` records a `DeletedRepo`, which is nearly a `Fork` entry: packs, counts, settings, webhooks, and the repository
itself as the first ancestor. The next checkpoint writes the changes as one more table. To undelete is then to fork that
record, with the holds and the second look that [forks](forks.md) already have, even when both are in one log.

That gave several rules for nothing. The result is a new incarnation, so late entries are refused. LFS objects are found
through the ancestor, and new ones get a prefix that no older fork looks under. A deleted fork still uses its parent's
files, so its holds stay. Undeleting 2 million refs copies none of them.

A build that did not know this would sweep the kept files, so the log's format went from 2 to 3.

## Wrong guesses

- Deletions could not expire with events. A new repository's oldest retained position is just before its birth, which is
  after the deletion, so its first collection would have given the old one up. They have an entry of their own, `Forget`,
  and the timeline now outlasts the repository. The simulation has this mistake as a planted bug.
- `Forget` at first closed the generation. After a routine collection that made a push stale twice, and 2 of 4,000
  simulated schedules failed their limit on the time of a push from a server with no peers. Now it closes nothing.
- An undeleted repository looked like a fork of itself, until its ancestor was marked.

## What remains

The events from before the deletion do not come back. Each earlier incarnation that has LFS objects stays an ancestor,
which costs a missing LFS object one more listing, and counts toward the 32 after which a repository cannot be forked.

An undelete counts as a repository, and was at first refused to an owner at its limit. But a mistaken deletion frees a place only until
the next push takes the name, so the mistake was final just where it is likeliest. With no limit at all, one deletion could be undeleted
under any number of names. With one free undelete for each deletion, an owner could create and delete without end, and then undelete them all.
So an undelete may go on to twice the limit, which is enough even if every repository was deleted and made again.
