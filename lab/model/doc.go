// Package model checks the commit protocol exhaustively. commit.pml describes it for the Spin model
// checker, and restores.pml how a kept record outlasts restores of the bucket. The test explores
// every state of each, first as it is and then with each planted mistake.
// Package sim runs the real code instead, through a sample of far longer schedules.
package model
