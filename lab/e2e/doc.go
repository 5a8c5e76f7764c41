// Package e2e has the tests that meet Kedge as its users do: real server
// processes, a real store, and real Git clients. They read no server's memory,
// and what they know of its inside they learn from /metrics.
//
// Package testcluster starts the processes. All the tests are skipped by -short.
package e2e
