# The stand-in store: honest about durability, time and space

Topic: storage and the cluster.

Every benchmark and fault test runs on the stand-in, so its errors would become Kedge's results. Figures are from a
32-core machine that was busy with other work.

## No one sees a write before its fsync

Pebble shows a write to readers before the log is synced (`TestNoOneSeesAWriteBeforeItsFsync` confirms it). A server
could then read an index that a power loss takes back, which S3 never allows. A lock on the key would prevent that, but
would put an fsync into the reads of the one key that is always being written. Instead a writer claims the key, and the
claim shows readers the last durable value. Only listings wait. `TestPowerLoss` fails if the database's fsync or the
folder's is taken out.

## Deleted data leaves the folder

People judge a collection with `du`. Objects over 32 KiB are files, and the database is compacted once a fifth of it is
deleted. That was not enough: Pebble preallocates its logs and keeps old ones for reuse.

| | folder, 2 s after deleting 1 GiB and some 25,000 small objects | 1 KiB puts a second |
|---|---|---|
| logs reused, 4 MiB memtable (commit 2da2c41) | 23 MB | 23,100 |
| no spare logs, 16 MiB memtable | under 1 MB | 18,600 |

    KEDGE_TEST_BUCKET=http://127.0.0.1:7400/b go test ./internal/bucket -run none -bench PutSmall -cpu 8

Both rates are far above what a fleet sends, and 23 MB would swamp a small repository, so we keep no spare logs.

## Replies are on time

Go's timers fire up to a millisecond late, and the agent loop waits for five storage requests in a row. The last
millisecond of each wait now goes to the kernel. Medians of 150 requests, as the client sees them, HTTP included:

| | 5 ms write | 2 ms read | 30 ms write | 10 ms read |
|---|---|---|---|---|
| Go's timers alone | 6.43 | 2.60 | 31.67 | 11.02 |
| finishing with `select` | 5.78 | 2.50 | 31.08 | 10.65 |

The change of logs above came in the same commit, so the write columns show both.

## Size

With 20 million objects of 52 bytes (loaded beneath the HTTP layer in 47 s; 2 GB on disk) the store started in 55 ms and
took 13,300 puts a second in 104 MB of memory. It answered 40,000 conditional reads a second, of one key. A 1 GiB upload
in parts took 1.1 s, and is completed without copying: the object simply names its parts' files.
