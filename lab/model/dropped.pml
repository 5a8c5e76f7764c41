/*
 * How a receiver looks for its push's pack (internal/propose/ownfile.go).
 *
 * The receiver uploads the pack, has it linked, and looks for it once. Upkeep may replace the pack in the log, and
 * then delete it. The store may drop it once, at any time before the swap that links it, as a rollback would.
 * Any process may pause for ever.
 *
 * Each MISTAKE_ name plants one mistake, which some assertion must catch.
 */

bool stored, linked, named, dropped;

active proctype receiver() {
	bool missed, wasNamed;
	stored = true;
#ifdef MISTAKE_LOOKS_BEFORE_THE_SWAP
	missed = !stored;
	d_step { linked = true; named = true }
#else
	d_step { linked = true; named = true }
#ifdef MISTAKE_CONFIRMS_BEFORE_THE_LOOK
	wasNamed = named;
#endif
	missed = !stored;
#endif
#ifdef MISTAKE_HOLDS_FOR_ANY_MISS
	wasNamed = true;
#elif !defined(MISTAKE_CONFIRMS_BEFORE_THE_LOOK)
	wasNamed = named;
#endif
	if
	:: missed && wasNamed -> assert(dropped) /* It holds the repository. */
	:: else -> assert(stored || !named)      /* It acknowledges the push. */
	fi
}

active proctype upkeep() {
end:
	named -> named = false;
	stored = false
}

active proctype store() {
end:
	d_step { stored && !linked -> stored = false; dropped = true }
}
