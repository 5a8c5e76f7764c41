# Segments and collection at 30 GB

Topic: upkeep.

2027-01-10. Single runs of 0e34ce33.
500,000 commits of real shape, 26,000 MiB of large blobs, 2,003,335 refs: 31 GiB in the bucket. Beside it, a fifth of each (100,000; 5,200 MiB; 400,668).
One machine of 32 cores, tmpfs. Each read and each gc is on a new server of 4 cores with `--memory 2560MiB --retain 1m`, a cache of 3,070 MiB (614 for the fifth), no TLS, and S3's latency and limits. No answer was wrong.
The load was not under field conditions: one server with all cores, a store with no latency. Generating took about 295 s and loading 870 s (the fifth: 70 and 200); the store received 86 GB (17.6). The server was then killed.
Reads and gc ran side by side, on separate copies of the store; the fifth also ran beside the large load. The host withheld 13 processor-s in 713 s.

**Lost:** the 30 GB tables "as loaded" and "during gc", the only ones with unchecked clones. That gc ended with status 3 ("a clone is still being sent", 146 files kept), `kedge-lab cold` took it for an error,
and its text pushed the tables out of the output that was kept. **So a full clone's speed (800 MB/s) is not measured**; every speed below is bounded by the checking client (depth-1: by its 35 MB/s).
The lab should accept status 3 there. Whether that clone was running, or was a killed server's, is not known.

| cold, checked: first byte s / all s; MB sent; MB read | 30 GB, after gc | fifth, as loaded | fifth, from gc's start | fifth, after gc |
|---|---|---|---|---|
| push and fetch (all s; MB read) | **0.70; 83.2** | **0.94**; 25.0 | **0.97**; 22.7 | **0.56**; 28.1 |
| depth-1 | 0.61 / 4.5; 113; 182 | 0.86 / 4.6; 110; 547 | 0.89 / 5.0; 110; 133 | 0.48 / 4.1; 110; 134 |
| 3,400 behind | 0.46 / 2.3; 195; 243 | 0.45 / 2.7; 197; 249 | 0.49 / 3.9; 197; 249 | 0.55 / 2.4; 196; 309 |
| blobless | 0.41 / 49; 655; 705 | 0.29 / 13; 156; 168 | 0.32 / 13; 156; 168 | 0.27 / 11; 125; 137 |
| full | 0.42 / 189; 28,547; 28,588 | 0.30 / 45; 5,777; 5,789 | 0.28 / 46; 5,777; 5,789 | 0.27 / 44; 5,753; 5,764 |

First bytes within 1 s: met wherever measured. 1.001 bytes read for each sent in a full clone (1.1): met. Push and fetch (0.5 s, 30 MB): missed. No read's cache folder passed 460 MB.

| gc | s | processor s | read MB | written MB | peak RSS MiB | cache folder MiB | target |
|---|--:|--:|--:|--:|--:|--:|---|
| 30 GB, the first after the load (no garbage) | **292** | 609 | **7,231** | 4,468 | 5,548 | **3,827** | 3 min, 2 GB: missed in this state |
| 30 GB, no garbage, a ref made and deleted since | 44 | 66 | 1,588 | 1 | 1,614 | 1,298 | met |
| 30 GB, 950,000 refs deleted (6,361,687 objects, 1.7 GiB dropped) | 184 | 233 | 9,067 | 2,028 | 3,652 | 2,047 | 10 min: met (old refs, not a day's pushes) |
| fifth, the first | 248 | 432 | 2,163 | 1,874 | 3,372 | **1,739** | |
| fifth, no garbage | 19 | 7 | 394 | 0 | 497 | 233 | |
| fifth, 190,000 deleted | 44 | 32 | 1,319 | 508 | 1,961 | **1,476** | |

The cache folder passed its limit (missed) in three of those, and in the lab's own gc of the fifth (219 s, 2,433 MB). Peak RSS is VmHWM, which counts mapped cache files: it does not show whether `--memory` was kept.
**`kedge verify` after the deletions was cut off at both sizes** (after about 400 s at 30 GB), so nothing checked those stores. The checked clones are of the other copy, which had no refs deleted.
Not measured: depth-1 with main past its snapshot; the loop beside gc or clones; a third size; a history mostly of source; real histories; `git fsck`.

## The commands

    export KEDGE_SECRET=... KEDGE_ANY_SECRET=true KEDGE_DEV=true KEDGE_RETAIN=1m
    H="--dir D --repo acme/mono --seed 77031 --scale reference --shape real --commits 500000 --refs 2000000 --bulk-mib 26000"
    kedge store --dir D/kedge/store &  kedge serve --bucket http://127.0.0.1:7400/kedge --cache C --memory 12GiB --cache-limit 7GiB &
    kedge-lab load --url http://127.0.0.1:7401 --token $TOKEN $H         # then kill both
    kedge-lab cold --field --start bin/kedge --servers 1 $H --dev-arg=--cache-limit=7GiB --dev-arg=--memory=8GiB --rounds 1 --settle 0s \
        --cold-arg=--cache-limit=3070MiB --cold-arg=--memory=2560MiB --gc --full-clone unchecked      # then again, with --full-clone checked and no --gc
    # gc: on a copy of the store (--tier standard --s3-limits), `kedge repo gc` through a new server each time, 80 s after each deletion
