# Telling a restored log from the one that it replaced

Topic: the log (mostly replaced).

2027-01-04. The fingerprint stands. The advice to put an index back by hand is superseded by
[restoring forward](restoring-forward.md).

## The problem

A copy took an index with more swaps than it had seen for a later version of its own log. An independent check put an
older index back, and pushed until the new log was longer than the old. An idle copy then applied the new log's last
records to its old state. A collection on that server wrote the mixture into the bucket, and an acknowledged push was gone.

## The choice

The index, each checkpoint and each state carry a fingerprint: a position, and a 64-bit sum of a hash of every record and
its place. We first thought of a hash chain. But a chain cannot be run backwards, so each of the index's records would
need its own value. A sum can, and costs the index 9 bytes. It only has to tell accidents apart: whoever can write the
bucket needs no forgery.

Detecting the restore in the copy was the small part. Everything that is prepared from one state and takes effect later
had the same fault:

| | what went wrong | now |
|---|---|---|
| an entry | names objects that only the abandoned log has | carries its fingerprint, and is stale elsewhere |
| a checkpoint | is installed if its position fits | its writer vouches with a recent fingerprint that the index must include |
| a page of the index | replaces records that it does not hold | the records are compared |
| a sweep | deletes new files of a generation that it believes closed | confirms the log after each page of its listing |
| a time from the bucket | dates a position of the other log, so things expire early | is sent only with its own log |
| replaced packs, kept for speed | stand in for objects that do not exist | are dropped |
| remembered tags | were keyed by position | are keyed by a random value |
| a peer's old index | looks newer than the bucket's | a read must lead to the confirmed fingerprint; peers, and late answers to our own swaps, are ignored until the log grows |
| a fork's hold | is undone with its parent's index, and the fork's files are swept | each hold is also stored outside the log |
| an LFS object | is seen by the repository but not by a new fork | is seen only once the log has reached its stamp again |

## What cannot be fixed

The simulation now restores the bucket between two storms, under warm copies. One schedule in some 1,800 broke: a server
wrote a record, the abandoned log closed the generation and swept it, the restore opened that generation again, and the
server linked the record. All within 100 ms, and the server saw nothing but indexes of one log. The same goes for a
deletion that is on its way. Nothing in the bucket says that a restore has happened, so no server can know. We changed the
instructions for operators, and made the simulated operator follow them: put back what a collection has just deleted.
3,000 schedules, half of them with a restore, then passed.

A later run of the simulation found one more way. A server's own swap was answered just after the restore, and overtook a
read of the index that had found the restored one. The abandoned log continued the restored log, so the request was
served from it. Reading again whenever news overtakes a read would add 10 ms to about a third of a busy repository's
requests, by our estimate. So a busy replica reads again if the news is more than two swaps ahead, and a quiet one always.
A restore that undoes only the last two swaps of a busy repository can still be missed by a request in that instant.

A last reading found that a fork of a fork, made after its grandparent was restored, could lose LFS objects: its hold
covered stamps only up to the restored log's position. A hold now says how far its fork sees. The converse stays, by our
reading: a fork's limit is a position of the abandoned log, so it sees what the restored parent stores below that.

With the fingerprint planted out again, 2 of 300 schedules catch it. A copy must stay idle and warm until the new log
has overtaken it, which in a storm is rare. `TestWarmReplicaFollowsARestoredLog` stages it directly.

The earlier checks missed all this for a plain reason: no fault ever took the bucket backwards.
