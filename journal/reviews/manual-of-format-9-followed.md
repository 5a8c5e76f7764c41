# The manual of format 9, followed by a new reader

2027-01-10, at `e153c803`, and at `11b09eb6` for the audit trail. An independent check by a model that had seen none of the code. It read the README and each guide, and typed the commands with its own ports. It read code only afterwards, to see what an error says.
No recipe lost data or gave a wrong answer, and no fault was found in the program.

## What was run

| guide | steps |
|---|---|
| README, quick start, API, checks, limits, offboarding, audit | The shell examples. The webhook had a local address. |
| Using Git, objects | Views in a URL, pins, both kinds of sparse clone, a push that lacks its LFS object, and admitting a check |
| Landing, the queue | A landing by Git and by the API, a wait, a candidate, a repeat, a cancel, and reverts |
| Clients, security | Both clients were built, and their snippets run. Minting with Python and with a private key, narrowing and revoking. On one server: TLS, and a rotated, a leaked and a lost secret. |
| Purge | With a ref in the way, a fork, a deleted fork and an LFS file. The banned object was then refused. |
| Recovery, with folders as buckets | Restoring, undeleting, repair from a cache and from a copy, a rescue, taking an index back, a held repository, a stopped cluster, and promoting a copy and its copy |
| The upgrade | Two servers of `f9f247db`, replaced one at a time. One went back and forward again. Then the level, the sweep, and a pass to the old copy. |
| Moving in | An import, both directions with a bare repository as the old host, and Kedge to Kedge |

Not run: packages, systemd, proxies, Ceph, Go modules, traces to a collector, the console in a browser, the README's test command, and upgrades from before format 8. The Python wheel was installed beside the system's PyJWT.

## What stopped the reader

| where | what happened | now |
|---|---|---|
| Purge | The table named the code `in_use`, which the command never prints. The steps left out the forks' refs, so the first try failed. | It has the printed words, and names forks. |
| Rollback | `kedge log --bucket` is no whole command. Positions then jumped to 13 digits with no warning, and nothing said whether to restart the servers. | It says all three. |
| Upgrade | A SHA-256 repository was refused just after the level was raised, with advice to raise it. Servers look every 2 s. | It says so. |
| Repair | Only the help said that a cache has no small files or LFS objects. | The guide does too. |
| Quick start | The log named `dev` for the agent's push, since a narrowed token keeps its subject. | It is explained. |
| Landing | The API's example answered `unchanged`, since the quick start had landed that commit. | It is explained. |
| The queue | Its example silently replaced the protections of the page before. | It warns of that. |
| Settings | `default_branch` stayed empty after a first push had "chosen" it. | The setting is called an override. |
| Limits | `bytes=50GB` was shown as 47 GiB. | The examples use GiB. |
| Words | *Owner*, *subject*, *iat*, *candidate*, *committer* and *replica* came before their definitions. Several rows in the page on traces were fragments. | Each is defined or linked, and the rows are whole. |
| Known issues | One row still said that a fleet with no peers fails most pushes. Another said that `gc` fails where it exits with 3. | They agree with the open bugs. |
| Guarantees | Another check found that the new features made three sentences say too much. | They name suspensions, the minter's clock, and the 12 hours of a waiting landing. |

## Length

Four new pages had brought the README and the manual to over 20,000 words. Topics that a command's help or a refusal already explains were dropped, and a few limits moved to `internal/README.md`.
That leaves about 19,700, where the aim was 18,000. What remains is mostly promises, their limits, and recipes for emergencies.
