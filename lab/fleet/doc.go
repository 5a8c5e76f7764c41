// Package fleet runs hundreds of whole servers in one process, on a fake clock. It is all tests, and they run only when asked:
//
//	go test ./lab/fleet -run TestFleet -v -timeout 0 -servers 400 -story zone
//
// The servers are those of package server, with their HTTP, gossip and flow control, and the clients are those of
// kedge-lab bench. Only the network (network_test.go) and the store (store_test.go) are imitated. Computing takes no
// time, so a run shows what the protocols cost, and not whether the machines suffice. No seed repeats a run.
// With -stalls, or the story starve, machines stall as on a shared host. To see what requests waited for, give -access-log.
//
// The default history is too small to show what a cold server reads. For that, have kedge-lab load acme/app into a stand-in
// with --shape real and --dir, run a gc, and give -from and the same sizes. With no peers, -sample saves memory.
// With peers, -light gives some of a few servers the share of one in 400, and -metrics by_cause shows what they read.
package fleet
