# Public keys, and one file that tells a wrong secret

Topic: around Git.

2027-01-05. This stands. These were weighed on paper, and only the chosen ones were built.

## Narrowing without being able to mint

With one shared secret, every server can mint an administrator. Verifying with public keys ends that, but servers also narrow tokens, and have no private key.

1. **No narrowing with public keys.** A platform's workers would each need the private key, or a call to whoever has it.
2. **A chain that anyone can extend,** as macaroons are. It needs no server, but it is no longer a JWT that any library can mint.
3. **The server signs the narrower token, and puts the original inside.** Chosen. The original is encrypted, or its holder could take it out. At each first use it is verified again, and
   narrowed again by the same function, so whatever else a server writes in the token is refused or ignored: its scope, subject, agent, parents and who pays.

The trap is that an empty list of ref prefixes means all refs. A check of "is each of the child's prefixes within the parent's" passes it. Narrowing again fills it in instead.

Keys are never fetched for a request, so an unknown key id costs nothing. Slow curves are not accepted, since a signature is checked before flow control knows whose the request is.

## A wrong secret

A server with the wrong secret used to start, say that it was ready, and refuse every token. Asking a peer cannot tell that from a network fault, and the first server has none. So the
bucket must know. Webhooks' secrets also needed a key that outlasts a change of the secret, or each rotation would have to rewrite 3 million logs.

One file does both. It holds a random data key, encrypted once with each secret of the last server to start. A server that cannot decrypt it with its signing secret stops.

## The one request that was passed on

A collection was passed to the primary as plain HTTP, with the client's token. It is now a sealed call like any other, and the code that relayed requests is gone.
