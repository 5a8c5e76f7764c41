# The TypeScript and Python clients are generated as they are built

Topic: around Git.

2027-01-08. This stands.

## The problem

A platform in either language wrote its own tokens, retries, paging, following and signature checks. The retries are the hard part:
which refusal speaks for every copy of a request took the Go client several bugs to learn.

## The options

| option | verdict |
|---|---|
| `openapi-typescript` for TypeScript's types | Chosen. |
| `openapi-fetch` for its calls | Read, and not used. It returns errors where ours must throw, a call spells out the route and both halves of the name, and it knows nothing at run time of which route takes a key. |
| `openapi-python-client` or `datamodel-code-generator` | Not tried: we could install neither. |
| Templates in Go, for both languages' methods and Python's types | Chosen. One function derives from a route's parameters whether it is keyed, takes `since` or `free_since`, or is a listing. A new route gets all that with no work. |
| Commit what is generated, with a test that it is current | Lost. Every change of a route would need Node, and two such changes would conflict. |
| Generate in a temporary copy, as a package is built | Chosen. Nothing can be stale. `TestEveryRouteHasAMethod` runs the generator with only Go. |

The price: an editor finds the generated modules missing in the checkout.

## Where they differ from the Go client

- They follow no redirect. Go follows those that keep the method.
- They also refuse a repository's name that is not `OWNER/NAME`, since `fetch` resolves `./web/refs` to another repository.
- `outcome` fails with `not_found` if the repository was deleted and undeleted meanwhile. Go calls that dropped.
- TypeScript copies a keyed body before its first attempt. A caller that reuses the object would otherwise get `key_reused` for a change that had applied.

Python's tools are Debian's, so their versions are the distribution's, and only the oldest `httpx` and `PyJWT` that the package allows are tested. There is no asynchronous Python client.

## Figures

The median of 50 commits to `kedge dev --servers 1`, on two cores: 53 ms by a bare request, 66 in TypeScript, which first reads the position, and 96 in Python.
Python's extra 30 ms is Nagle's algorithm, which Debian's `httpx` 0.23 leaves on: with `TCP_NODELAY` patched in, it took 65. We do not work around the library.
