// Package prune finds which objects of a repository's packs are still needed.
//
// Every prefix of the list of packs is closed: it holds whatever its objects name. An object may be in several packs,
// and only its first form is ever marked. So the marked objects of any prefix are closed too, and can take its place.
//
//	survey.go  which objects the refs reach, by the packs' graphs, and which packs depend on the others
//	rescue.go  what has to be saved of some packs that are about to go
//	trace.go   which refs reach the objects of a purge
//
// A pack with no graph is read instead, so a graph only saves work.
package prune
