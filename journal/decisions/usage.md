# Usage is a listing of the bucket

Topic: around Git.

2027-01-08. This stands.

## The problem

A platform bills for stored bytes. A repository's `bytes` has only its packs, with those that it shares, so 400 forks would pay for one pack 400 times.
The limits' table has only owners, only those near a limit, and only roughly.

## The options

Only the last was built.

| option | verdict |
|---|---|
| A counter in the log | It needs a new format and work in every push, and misses files that no state names: garbage, and what only a pin keeps. |
| Add up each repository's state | At least one read for each repository, and it misses the same files. |
| Count as limits do, and charge what only a fork keeps to the fork's owner | Fairer to the owner of a public parent. But it opens a replica of every parent, and lists every membership, before any one owner's figure is known. |
| List `data/`, and charge each file to the name in its key | Chosen. Nothing is stored, so nothing can drift, and each file counts once. |

The price: an owner pays for files that only strangers' forks keep. `GET limits` shows large amounts of those as `borrowed`.

Indexes are left out. A deleted name keeps its index, so every task's fork would be a row for ever. An index also carries a second copy of its latest records:
in the run below the index swaps wrote 453 MB, against 441 MB of files. So for repositories of one small push, the bucket holds about twice their usage.

No row is divided between pages, since a caller who forgot to add the parts would bill too little. That makes one request for a huge owner long, so the Go client adds up repositories itself.

## Figures

`kedge dev --servers 1`, with 10 ms reads, on two cores that the store and the client shared. `kedge-lab many --repos 100000` made the repositories, of one file each.

| | 10 repositories | 100,011 |
|---|---|---|
| `kedge usage`, three runs | 47 to 52 ms | 3.77 to 3.82 s, and 111 listings |
| `GET usage`, three runs | 22 ms | |
| the Python client; the TypeScript one | | 3.4 s; 3.6 s |
| the console's first page, three runs | | 29 to 36 ms |

Listings follow one another, so a real store's latency sets the time. Callers can count several prefixes at once.
