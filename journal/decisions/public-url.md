# Links never lead to plain HTTP by a guess

Topic: around Git.

2027-01-09. This decision stands.

## The problem

A TCP balancer that ends TLS can add no header. The server took such a request for plain HTTP, so LFS links began with `http://`, and git-lfs sent the token in clear text. Behind nginx, LFS also failed if Git had the token in `http.extraHeader`: git-lfs added that to the link's own `Authorization`, and nginx refuses two.

## The choice

`reply.Base` makes every link that names a host. It takes `--public-url`, or else a proxy's `X-Forwarded-Proto`. With neither, the scheme is `http` only if `Host` is the listener's address or the advertised one, with its port. Otherwise it is `https`, which can fail but cannot leak. A push needs no redirect, so a client that follows only whole URLs gets none on that guess.

| for a link's token | result |
|---|---|
| No header, so that git-lfs authenticates by itself. | By a reading of its rules, it first sends the object with no token, and asks the credential helper again. Not tried. |
| The token in the link's URL. | git-lfs prints that URL in its errors. |
| A header of its own, `Kedge-Authorization`. | Chosen. At level 8 links still use `Authorization`, since they may lead to a server of the last release. |

## What it deleted

`reply.Scheme`, which guessed `http`, and the redirect's own test of whether it knew its URL.
