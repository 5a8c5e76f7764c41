# A request's time is cut twice, and its trace is made from that

Topic: storage and the cluster.

2027-01-10.

## The problem

A push of 10 s logged only its total. The one other line said "committer failed", of a healthy peer that was waiting for the store.
Nor could we say where the main job's time goes on a real cluster.

## What was chosen

Package `base/phase` keeps one timeline for each request. Code marks stretches, which may nest and overlap. Each moment counts once for what the request
was doing, and once for what it was waiting for, by a fixed order of precedence. So both cuts add up to the total, and no mark needs to know of another.

| option | why not |
|---|---|
| One list of phases | "Checking took 400 ms" does not say whether to add processors or cache. On 400 servers it was the second cut that found the tail: `file_from_peer` was 358 ms of the slowest fetches' 457. |
| A stack of phases | Checks, uploads and reading ahead run on several goroutines, so stretches do not end in order. |
| Spans first, and the line from those | The line would need the SDK for every request, and a clone enters some phases thousands of times. A trace has one span for each phase, and 128 calls. |
| The receiver makes up the committer's spans from its answer | It needs no context on the wire, but shows nothing when the answer never comes, which is the case that matters. |

None of those was built.

- **The committer says how long it held a parcel,** beside the time of the swap that it already gave. The call then also carries up to 32 sampled spans, through a gatherer too.
  The last release would refuse that call, so it is sent only at format 9.
- **An event stores its request's id,** in 15 bytes or so, or 36 behind the manual's nginx. A position in the line alone would have sent an operator through 400 servers' logs with nothing unique to search for.
- **The sampler never sees an untrusted client's trace.** Ignoring its flag is not enough, since a ratio sampler goes by the trace's id, which the client chooses.
  So one provider with the operator's sampler decides, and another exports under the client's id.
- **The line about a failover names a committer** only if this server's own calls to the store are quick, and says whether it answers.

## Cost

| | share of the servers' processors |
|---|---|
| Marks and lines, with `--access-log` and no collector | 0.34% |
| Looking for the timeline, which is all that is left with neither | 0.016% |

Those are from the profiles of 39 of 400 real servers under the main job, 255 s of samples, before traces were added. With no collector those add one more look in the context for each request.
The second row is a part of the first run, and not a run of its own. A stretch takes 180 ns. The cost with a collector was not measured.
The exporter makes the program 5 MB larger, at 84 MB, and 50 starts took 2.6 s with it and without.

An access log turns off the cheap refusals of `flow/early.go`, as it did before. Traces do not.

## Wrong guesses

- That a store which is slow for everyone would bring the false blame. A sender that times the store itself never leaves its committer then. The blame needs a committer that gives up first, as a busy one does.
- That a clone's reading ahead could be marked like any read. It would have shown a clone as waiting for files while it was sending at full speed.

## Left out

A landing's trace and `commit` stop at its receiver: the stacker works for many landings at once, on its own context.
