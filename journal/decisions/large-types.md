# Splitting the largest types

Topic: the log.

2027-01-08. This stands.

No type on the write path should have over 25 fields or 40 methods, `wal.State` aside. Embedded fields count. We knew of two such types, and a full count found ten.

| type | before | its parts |
|---|---|---|
| `wal.Facts` | 44 fields | `Log`, `RefStats`, `Pushes`, `Restores`, `Descent`, `Gate`, `Uploads4` |
| `replica.Set` | 28 fields, 41 methods | `residents`, with its own lock, and `memoryUse` |
| `flow.Ticket` | 31 fields | `traffic`, `waitState` |
| `push.pusher` | 29 fields | `unconfirmed`, `packUpload` |
| `cache.File` | 43 methods | `layout` |
| `maintain.Service` | 44 methods | `lister` |
| `access.Caller` | 58 methods | `copies`, `Keys`, `Checks`, `LFS` |
| `smarthttp.exchange` | 47 methods | `sealer`, `toucher` |
| `fork.Service` | 49 methods | `strays`, `forkList` |

The tenth was `replica.follower`, which other work split. The parts in the last three rows only group methods by job. They share their owner's state.

**`Facts` is stored as one map,** and the encoder merges only embedded fields. So it encodes through `storedFacts`, which points at each part.
`TestReleasedFactsKeepTheirBytes` holds that to a manifest that 21e623dc wrote, with all 44 set. The other way was to embed the parts straight in `State`, which would have spared 370 call sites.
But most methods of `Facts` use several parts, and they would all have moved to the one type that has no limit.

**Left as they are:** `wal.Entry` has 52 fields, of which 35 are the kinds of entry, and one is set. `server.server`, with 51, `server.Config` and the flags of `kedge serve` only wire the parts together.
