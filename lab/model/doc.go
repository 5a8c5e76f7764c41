// Package model checks the commit protocol exhaustively. commit.pml describes it for the Spin model
// checker, collect.pml the collection of any set of packs, segments.pml sealing, and dropped.pml how a receiver tells a dropped pack
// from a collected one. The test explores every state of each, first as it is and then with each planted mistake.
// Package sim runs the real code instead, through a sample of far longer schedules.
package model
