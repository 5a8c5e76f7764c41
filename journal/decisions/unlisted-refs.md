# Listing the refs that a push was refused for

Topic: refs and objects.

2027-01-04. This decision stands. It changes [what a push is shown](push-listing.md). The options were weighed by
argument; only the one chosen was built.

## The problem

Past 10,000 refs of any kind, a push was shown only recent ones. Git takes a ref that it is not shown for absent, so
`git push --tags` tried to create every old tag and was refused. Each refusal made 32 more refs recent. An independent
check found this with one branch and 200 tags beside 11,000 refs under `refs/pull/`, as any mirror has.

## What was chosen

**The state counts branches and tags.** While they number up to 10,000 they are all listed, by two range scans that
never touch other refs. Counting them at each request would have needed no new state, but costs up to 10,000 steps in
every fetch by a writer.

**Beyond that, a refusal logs prefixes for its subject alone.** The names of the push's existing refs are reduced to at
most 256 prefixes: whole names if they fit, or else split where they first differ, with small groups served first. For
an hour, every server lists those to that subject. A subject keeps 512 prefixes, and a repository 8,192.

| not chosen | why |
|---|---|
| Accept "create" when the ref already has that value | It weakens the check of old values. |
| Make all the refused refs recent | One push would evict everyone's recent refs, and more than 8,192 would never fit. |
| List everything to the subject for a while | With 2 million refs that is 150 MB a push, for want of a few tags. |
| Cut all names to one length | Thousands of tags would shorten the one branch pushed with them to a prefix of millions. |

## What it costs

A listing may now have 10,000 branches and tags and also 8,192 recent refs of other kinds. Hundreds of branches that are
scattered among millions get short prefixes, and so their subject gets long listings for the hour.

## Met on the way

The first test pushed 20,000 tags. Git 2.39's `send-pack` was still computing after three and a half minutes, so the
test has 2,000. The new count was also given a CBOR key that another field had just taken. The encoder
silently dropped both, a property test of checkpoints caught it, and a test now checks all keys.
