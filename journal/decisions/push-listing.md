# What a push is shown

Topic: refs and objects.

Partly replaced: [a later entry](unlisted-refs.md) lists all branches and tags of most repositories, and changes what
follows a refusal. [Another](late-agents.md) remembers the commits of shallow clones. And a clone in protocol v2 does name its branch, so
[only v0 is still searched for](active-view.md).

## The problem

Git's push has no way to ask for the refs that it cares about. The server lists first, and the client uses the list for
two things: the old value of each ref that it changes, and the commits that it need not send. Two million refs cannot be
listed for every push, but a short list fails at both. A ref that is left out is sent as "must not exist", and a client
that holds none of the listed commits sends its whole history.

## What is listed

| | refs |
|---|---|
| through a view | the default branch, and the view's prefix |
| up to 10,000 refs, or by the repository's setting | all |
| otherwise | the default branch, the 6,144 refs that anyone used last, then the caller's own older ones, to about 8,192 |

"Used" means written, or fetched by name by someone who may write it. Such a fetch puts a notice into the log before it
answers, unless the ref is among the 4,096 newest already. The list is part of the log's state, so the push may go to
any server. A clone, and any fetch in protocol v0, never names its branch; the server looks for branches at the commit
that is wanted, which costs less than the listing that such a client has just been sent.

Every listing ends with `.have` lines: the default branch's last 512 values, and 32 more for each doubling of age.

## Upload sizes

`go test ./lab/e2e -run AfterMainMoved -v`, with Git 2.39.5. The repository has 10,500 refs and a tree of 2 MiB.
Each client clones, main moves, and the client pushes one small commit. Figures are bytes of request bodies.

| clone | main moved once | 100 times | 700 times |
|---|---|---|---|
| full | 441 | 439 | 2,365 |
| full, with a view | 447 | 446 | 2,371 |
| depth 1 | 496 | 495 | 2,098,411 |
| depth 1, with a view | 503 | 503 | 2,098,399 |
| depth 1, `push.negotiate=true` | 697 | 697 | 697 |

A shallow clone holds one commit, so only its exact base helps. At one move a second that lasts eight and a half
minutes. Each further value costs every push listing 51 bytes, so longer jobs should set `push.negotiate`.

## Wrong guesses

- **The first ladder was no ladder.** Whenever it had 64 old values it dropped every second one, which looks geometric.
  But that happens every 32 moves, so gaps doubled with each 32 moves of age, not with each doubling of it. The full
  clone above sent 19,165 bytes after 700 moves, and a few hundred moves later little but the very first value would
  have been left. Now a value stays while its number is a multiple of a power of two near a 32nd of its age.
- **Freshness was counted in positions, and the listing in refs.** Forty pushes of 250 refs took a branch out of the
  listing while it still counted as too fresh for a notice. No fetch could bring it back, and each refusal said "listed
  from now on".
- **The caller's own refs came first without limit,** so they could crowd out a branch that the caller had just fetched.
  That one was found by reading, not by a test.
- **Only clones were searched for their branch.** After `git fetch origin idle` in protocol v0, a push, a lease and a
  delete all failed.

## What still takes two tries

In a trimmed listing, the first push to an idle branch is refused if the server was never shown which branch the client
took: after a clone of all branches, or when the branch's commit is also that of the default branch or of a recent ref,
or when a v0 fetch had nothing to bring. The refusal says so and lists the ref. `git push --delete` and a bare
`--force-with-lease` fail in the client instead, and need a fetch by name first. `--mirror`, `--prune` and `--tags` need
the view `/only/refs`. Forcing the default branch empties the ladder, since its old values may then be collected.
