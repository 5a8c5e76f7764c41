# The manual has the common case, and the reference has the rest

Topic: the code.

2027-01-10. This stands.

## The problem

The README and `docs/` had 36,000 words, and the changelog 5,500. Each fix had added its exception to the page, and earlier cuts had squeezed the sentences, so a new user could not follow many of them. The packaged copy linked to the journal and the source, which it lacks.

## The options

| option | result |
|---|---|
| Shorten each sentence, and keep every fact on its page. | This is how the pages became hard to read. |
| Delete the rare cases. | It loses limits that still hold. |
| Keep the common case on the page, and move each rare one to where its reader is when it happens. | Chosen. |

- A command's rare cases are in its `--help`, and a route's in the OpenAPI file.
- What only a contributor needs is beside the code: [the server's insides](../../internal/README.md), [the stored format](../../internal/log/FORMAT.md) and package comments. Those two pages moved almost unchanged, so they are as dense as before.
- The guarantees kept every promise, and so hardly shrank.
- The figures that left the manual are [in one entry](../measurements/figures-before-the-last-round.md).

## What keeps it so

`TestPackagedPagesLinkOnlyToEachOther` fails if a shipped page links outside the package. Known issues name their journal entries in comments, so a test still holds the two lists equal.

## What it costs

The `--help` of `kedge mirror` is now two screens long. No test runs the manual's examples. They were run by hand, in order, against `kedge dev`.
