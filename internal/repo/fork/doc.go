// Package fork makes repositories that share files with others, and keeps those files from their owners' sweeps.
//
// A fork is one entry in its own log (fork.go), and an undelete is a fork of a deleted repository (undelete.go). The
// owner's log has no part in it. The files are kept by a [wal.Pin] in the bucket, which any number of forks may join:
//
//	create       write the pin unchecked, confirm that its owner still uses the files, and swap it to live (share.go)
//	create again write it on all the owner's files, confirm a state, and swap it to live on files of that (blanket.go)
//	join         write a membership, then read the pin, and swap it to live if it is closing (pins.go)
//	sweep        confirm the state, then list the pins, and spare the files of each (claims.go)
//	shrink       swap the pin to closing, list its members, read each, and swap it to what they use (release.go)
//	leave        mark the membership, read the fork, and delete the membership if the fork uses nothing (release.go)
//	acknowledge  once a push is logged, read the fork's memberships and pins as a join does (guard.go)
//
// A file that falls out of use is only used again after a fork into its owner's name, and a sweep that such a fork overtakes is planned again.
// So no sweep from before a pin's check deletes its files, and every later one sees the pin. Whoever joins before a pin is closed is listed, and whoever joins later makes the last swap fail.
// A fork that does not exist may only be slow, so its generation is closed before it counts as using nothing.
//
// An operator may put back an older index of a fork, which then uses files that it had given up. That is why
// every acknowledgement looks, and why a marked membership is never used again. lab/model/pins.pml checks all this.
package fork
