# An independent check of the loop behind balancers, and of the rules for mirrors, pruning, submodules and links

2027-01-09. On the real programs at 777f98fc, with the stand-in store.

## The loop

Three servers had this project's own history, of about 1,580 commits. Twelve agents each pushed through the balancer, and twelve runners fetched, checked out and compared each commit. The balancer chose the servers in turn.
Half used Git 2.39 and half Git 2.56. They used plain URLs, `/only/`, `/active` and a token's view; whole, shallow and blobless clones; and a token in the URL, in a helper and in `http.extraHeader`.
Every fourth commit had an LFS file of up to 3 MB, every seventh was forced, and every tenth landed on `main`. Each run also made 25 clones, and ended with `git fsck`, `git lfs fetch --all` and `kedge verify`.

| in front, with TLS | `--public-url` | pushes | fetches | landings | LFS commits | requests | failed |
|---|---|---|---|---|---|---|---|
| The manual's nginx | yes | 376 | 401 | 38 | 95 | 5,416 | 0 |
| HAProxy in TCP mode, which ends TLS | yes | 353 | 377 | 37 | 91 | 4,845 | 0 |
| The same | no | 154 | 161 | 20 | 37 | 2,146 | 0 |
| HAProxy in TCP mode, and the servers end TLS | no | 149 | 153 | 17 | 36 | 2,017 | 0 |
| nginx with HTTP/2 | no | 109 | 108 | 12 | 28 | 1,576 | 0 |
| nginx, with a Basic `extraHeader` | yes | 43 | 42 | 12 | 12 | 794 | 0 |
| The manual's HAProxy in HTTP mode | yes | 117 | 116 | 12 | 32 | 1,747 | 0 |

The only answers other than 200 were the 401 that asks for a token, a push's redirect, and 501 for LFS locks. No fault was injected, and the machine was too busy for timings.

## The rules

- **Tried, and held:**
  - **Dropped values,** with their LFS objects, outlasted the window and `gc`, `import --replace`, a rename, a promoted copy, and the erasure of a fork's parent. So did all of 40 rewrites, while the mirror and its server were killed and a cache was wiped.
    A purge took one value and its LFS object, and no other. `verify` missed no lost LFS object of one, and `repair` put it back. Only an administrator of all refs could list or forget them.
  - **Mirrors.** At level 8, on a bucket of f9f247db, deletions waited for the level, and that release's `--push` record went on. A protection held against `--force`. A repository that was deleted during a move became private, and stopped `--finish`.
    `--push` with no record changed nothing, and `--adopt` replaced no value of someone else's.
  - **A second restore** changed nothing, for a forced, a rewound and a deleted branch, with `--bucket`, after a rename, and with four at once.
  - **Pruning.** With 5,000 branches, `--mirror` after a prune deleted nothing through the plain, `/active` and `/~` URLs, or in a fork. With 5,000 and 12,000, fresh branches, a lone one, and any with `-o delete-refs` or `/only/` were deleted.
  - **Submodules** were recorded from an API commit, a merge from a fork, an import, a renamed file, and a commit that came first under a tag. Another agent's names stopped no push, no view with refs, and no token that was made for its view.
    On a cold server, a listing and a push read the same 13.5 MB as f9f247db. Their 19 to 33 requests for data grew with the log in both builds, so a difference of one or two would not have shown.
- **Found, and fixed:** [a second restore after a needless one](../bugs/fixed/restore-after-a-needless-one-drops-work.md); [dropped values that stay behind](../bugs/fixed/dropped-values-left-behind-silently.md); [a janitor's fetch by name](../bugs/fixed/fetch-frees-only-32-refs-for-deletion.md).
  Each test was seen to fail first. The Kubernetes manifest gave no public URL, so clients of its plain service would have got `https://` links; that was only read.
  The manual said that `git clone --branch TAG` fails with a token's view. It works, in both versions of Git.
- **Judged, and left:**
  - Below level 9, nginx still refuses LFS transfers with `extraHeader`, as with f9f247db. A link may then lead to a server of that release. The manual now says so.
  - A push to an older repository reads its tip's root tree. That is in the push's own pack, unless the push only names a stored commit.
  - Above 10,000 refs, the lone deletion of a ref that the active view does not list is refused once, as the manual says. Git sends the same bytes for a lease that expects no such ref.
  - An agent whose view is in its token needs `-o delete-refs` to delete two idle branches at once. A token with no view and no prefix can be refused an empty view by another's submodule. Both are the rules as they were chosen.
- **Changed tests:** Those that the rules for mirrors, pruning, submodules and links removed or changed are no looser than the rules require. `TestPushOfManyUnlistedTagsWorksTheSecondTime` failed, since its token's prefix had not been given a star.
