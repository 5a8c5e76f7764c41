# The bucket: options as arguments, drivers and wrappers

Topic: storage and the cluster.

`Bucket` took ten values through its context. A reader of a call could not tell whether it was hedged, and an option reached every call
below the one that it was meant for: the check of a new connection had to drop its context, or it would have reported its own object's tag.
Retries were mixed into the S3 client, which shared a package with all the wrappers.

| was in the context | is now |
|---|---|
| hedging, a twin's bytes, a tag, background work, recognizing an index, a ping's patience | An `Option` of `Get`, `ReadAt`, `Put` or `Swap`. |
| the attempt and its stall timer | An argument of each method of `retry.Driver`. |
| the pin for new connections; who hears of progress | Set once, on the layer that `bucket.As` finds. |
| the monitor, for `bucket.Wait` | An argument. |

## Options that lost

None was built.

- **A view, `b.With(options)`.** A test's bucket that embeds another would have been bypassed without a word.
- **A struct in every call.** Some 200 calls would have gained an empty argument.
- **Retries around `Bucket` itself, as in restic.** One failed part would send a pack of gigabytes again. So `retry.Wrap` takes
  a second interface, `Driver`, with one request in each method, and it owns the parts, pages and batches.

## What changed in behaviour

- The read that finds out whether a store wants ETags without quotes is made once, with no retry. The probe's next race repeats it.
- `bucket.Wait` ends in an outage for background work too, where it did so only for requests.
- A read of `cluster/id` never needs a checked connection.
