# One meaning for a prefix

Topic: around Git.

2027-01-09. This decision stands.

## The problem

A token for `refs/heads/agent/4` deleted `agent/42/work`, which the view `agent/4` does not list. The manual only warned of it. And a token's view hid every tag of every repository, so an agent could not fetch a dependency's release.

## The choice

One function reads a view and a token's ref prefix: `x` is that name and that folder, and a prefix that ends in `*`, `/`, `-`, `_` or `.` is every name that starts so. Narrowing compares what the two cover, and not their text.

- **The right to land stays narrower.** `refs/for/release` has never covered `release/1`, and the common rule would have widened tokens that exist.
- **An expiry's prefix matches whole names too,** from format 9. A stored one keeps its meaning, and is shown with a star. To give it the new one would have moved branches from a long rule to a short one, and deleted them.
- **Patterns of repositories, checks, protections, hooks and mirrors** already need a star to be prefixes.

A token's view hides no tag that a fetch, the API or a URL such as `/only/refs/tags` names. A short name that is also a hidden branch's finds nothing in the API, since others get the branch by it.

## An option that lost

Listing the pinned tags in every view would serve protocol v0, which does not tell the server the name. But a push's listing must then have them too, or `--follow-tags` is refused; and if it has them, `--mirror` from a clone that lacks them deletes them. So such a client takes `URL/only/refs/tags`.

We first believed that `git clone --branch v1` names no tag either. It does, in Git 2.39 and 2.56, and works with a token's view.
