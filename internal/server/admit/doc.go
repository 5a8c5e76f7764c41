// Package admit is admission control: it keeps a saturated server useful. Work of
// each kind runs in a lane of its own, so that heavy work can only delay other
// heavy work. Waiting accounts (the subjects of tokens) take turns, so that a
// greedy one mostly delays itself.
//
// Each resource is counted separately. A [Lane] is a fair semaphore that bounds
// the requests that compute; a request gives its place back while it waits. The
// [Room] bounds the server's open requests and their memory. A [Seat] is one
// request's share of both. Start with [Room.Guard], which gives every request its
// Seat and drops the clients that are too slow.
package admit
