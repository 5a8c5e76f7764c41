// Package e2e has the end-to-end tests, which use Kedge as its users do: real server
// processes, a real store, and real Git clients. They read no server's memory,
// and learn of its state only from /metrics.
//
// Package testcluster starts the processes. All the tests are skipped by -short.
package e2e
