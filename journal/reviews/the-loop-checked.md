# The waits that left the loop, under an independent check

2027-01-10. The check was made by a model that wrote none of the code, on real servers and the stand-in store. Most requests came from a script that speaks as Git does, since that is faster than Git. It found no stale ref, no false acknowledgement and no loss. It found two false refusals, both from the redirect: [one is fixed](../bugs/fixed/redirect-misses-a-deletion.md), and [one is open](../bugs/fixed/distant-redirect-refuses-a-push.md).

## What held

| area | what was tried |
|---|---|
| The redirect | Branches, repositories and forks deleted, undeleted and made again through three servers, beside pollers, at three latencies. Git 2.39 and 2.56 behind the manual's nginx and HAProxy, with a credential helper and with `http.extraHeader`. |
| A fetch after its listing | Between the two requests: a deletion, a new repository, a push, a revocation, a purge, an outage and a pause. Then a replay. Within the second, a deletion or a purge through another server did not stop the fetch, as the guarantees say. |
| First pushes | Two that race, for one branch and for two. A creation and a deletion, an outage, and an emptied store between listing and POST. A replayed POST. |
| Pushes in memory | Files of 70 KB to just over 4 MiB, with deltas, six at once. A corrupt stream. Then `git fsck` and `kedge verify`. |
| Calls between servers | Each of three servers killed, drained and paused under pushes, with and without TLS on the port. The first two steps of a rotation of the secret. A rolling upgrade from f9f247db. Servers on a promoted copy beside the source's. No push failed, and the slowest loop took 0.6 s on a busy machine. |
| The fetch's 429 | The script of that bug holds with Git 2.56. No later Git was at hand. |

The rollup's single read and the quiet committer were read, and ran under the loads above. No fault was aimed at them, and no fleet was large enough to share its reads.

## Noted

- A POST on a connection that has kept a listing is bound to that listing, even if it is another `ls-refs`. If the name was deleted and made again within the second, it is told "deleted during the request". Two commands meet in that way only behind a proxy that shares connections, where `--own-connections` is forbidden.
- 4f1677b3 gave the tests of `cluster` a minute for a dial. They are as strict as before: no assertion changed, and none rested on that bound. No test of that package reaches the bounds on a dial or a handshake, and none did.
