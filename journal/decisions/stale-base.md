# What the API will not overwrite

Topic: around Git.

2027-01-04. This stands.

An independent check made two API commits to one file from the same `base`. The second silently undid the first, because
`base` was read only for a new branch. It also rewound a branch with a plain update. These choices were reasoned, not
measured.

- **A stale base is compared path by path.** Refusing whenever the branch has moved is what `old` does already. Merging
  lines would be a guess that the client did not ask for. Only the edited paths are looked up in the two trees, so the
  cost does not depend on how many commits lie between, and `base` need not be an ancestor. The comparison is made again
  each time a rival commit comes first.
- **The log judges `force`.** The receiver already works out whether an update is forced, so the entry only adds "forward
  only". A check in the API would have walked history twice, and said "needs force" where the truth is "moved".
- **`old` does not imply `force`.** Every update has an `old`, so it says what the client saw, not what it means to lose.
  As in Git, moving a tag needs `force`, and a deletion does not: it already says `"delete": true`.
- **The route table lists each route's parameters.** The same audit found that `gc?dry_run=yes` ran a real collection,
  and that `Idempotency-Key` was ignored on a `DELETE`. Both are errors now.
