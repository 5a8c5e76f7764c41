# Every request signs its body's SHA-256

Topic: storage and the cluster.

An independent check flipped one bit of an upload behind a gateway that ends TLS. The push was acknowledged, and a server with an
empty disk could not clone it. We had written that uploads were "covered by TLS or a signed hash". The SDK signs the hash only over HTTP,
and TLS covers only the way to the gateway.

## Which checksum

We sent each store a put, a swap and a part whose body did not match. Each store treated all three alike.

| header | Ceph 16.2 | MinIO 2025-01 | versitygw 1.8 | SeaweedFS 4.18 | one core, by `openssl speed` |
|---|---|---|---|---|---|
| `x-amz-checksum-crc32`, the SDK's default | **stored** | refused | refused | **stored** | not measured |
| `Content-MD5` | refused | refused | refused | refused | 0.68 GB/s |
| `x-amz-content-sha256` | refused | refused | refused | **stored** | 1.58 GB/s |

The SDK's default would have done nothing on Ceph. We chose the signed hash. It is free over HTTP, where it was already sent, and it also covers
the list of keys in a deletion. MD5 gains only SeaweedFS, which is [refused for its listings](unfit-stores.md).

A mismatch is a 400, which had been final. It is now retried. A damaged swap fails like any other, and its committer reads and tries again.

## Its cost

    go test ./internal/bucket/s3 -run none -bench PutOverTLS

Three runs of each, in turn, on three cores of a busy machine. The store is in the same process, and discards the bytes.

| one put over TLS, ms | without | with |
|---|---|---|
| 1 KiB | 0.37, 0.33, 0.54 | 0.41, 0.46, 0.69 |
| 64 KiB | 0.59, 0.36, 0.80 | 0.79, 0.64, 0.93 |
| 16 MiB | 17.4, 16.7, 19.0 | 31.1, 30.7, 27.5 |

That is 0.1 to 0.2 ms for a record or an index, beside a write of 30 ms or more, and about 0.8 ms for each MiB. Parts are hashed in parallel.
The stand-in now hashes what it receives too, which we did not time.

`kedge bucket check` makes one damaged write. A server does not: such a store gives right answers until something else breaks.
