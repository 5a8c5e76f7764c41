# Peer calls are sealed frames over plain HTTP

Topic: storage and the cluster.

Followers act on what peers stream to them, and a receiver tells its client what the committer said. So answers need
authenticating as much as requests do, piece by piece as they arrive, and in clusters that have no certificates.

Three ways were considered. Only the last was built, so there is no comparison in numbers.

- **Mutual TLS** needs certificates or a second port, and a server should need only a bucket and a secret.
- **A shared bearer header** can be copied by anyone who sees one call, and does nothing for the answer.
- **A MAC of the headers, and AES-GCM frames under a key for that one call.** A stranger is refused before the body is
  read, a cut stream cannot pass for a whole one, and buffered calls and streams share one code path.

There is no timestamp, because skewed clocks must not cut servers off from each other. A recorded call can therefore be
replayed. Calls must be safe to repeat in any case. The danger in a replay is a second answer under the same GCM key
and nonces, which is why the callee salts the answer's key.

`go test -bench Call ./internal/cluster`, with both ends in one process on a busy 32-core machine: a round trip takes
0.26 ms with a 4 KiB body, and 16 ms with 8 MiB (527 MB/s).
