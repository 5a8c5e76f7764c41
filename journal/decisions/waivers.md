# A waiver covers clients, never the server

Topic: refs and objects.

2027-01-05. This stands, and narrows "Admitting" in [object-checks.md](object-checks.md).

## The problem

A repository's administrator can waive checks, so that an odd history can be imported. One of them, `largeExpansion`,
protected the server and not clients: with it waived, an independent check stored 512 MiB with a push of 40 KB. Anyone who
administers any repository could do that to all the others. Three more waivers had no upper end: the depth of trees, the
length of paths, and the number of parents, all of which cost memory in a walk.

The refusal's other advice, `--no-thin`, did not work either. Git ignores that option over HTTP.

## Options

- **Let only the cluster's administrator waive them.** That is a second kind of waiver, and an import would need a stronger token.
- **Remove those waivers.** A history with one path of 600 folders could never be imported, though it costs the server nothing.
- **Two types** (chosen). A `git.Rules` protects clients and can be waived. A `git.LimitError` and the `ingest.Limits`
  protect the server, and no waiver reaches them. A waiver stretches a bound tenfold, to 5,120 folders, 40 KiB of
  path and 2,560 parents; no commit may exceed 32 MiB in any case. Ten is a judgement, not a measurement. The first draft
  said eight, and refused the 4,200 folders that a test shows Kedge can serve.

## Honest packs that expand

A few one-line edits of a file of over 32 MiB are a tiny pack, and each is stored whole. Such a push is still refused, since
the server cannot tell it from an attack. The way in is to send fewer commits at a time, or no deltas. `kedge import`
halves a refused slice, and sends a single commit that is still refused without deltas, so it needs no waiver.

`pack.window=0` seems to stop deltas, but only stops the search for new ones: Git still copies those in its packs.
`pack.depth=0` breaks these up too, except where a bitmap lets Git copy part of a pack unread. So the advice turns
bitmaps off as well, and a test runs the command that the refusal prints, from loose objects and from a pack with a bitmap.
