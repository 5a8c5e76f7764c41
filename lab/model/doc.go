// Package model checks the commit protocol exhaustively. commit.pml describes it for the Spin model
// checker, and the test explores every state of that, first as it is and then with each planted mistake.
// Package sim runs the real code instead, through a sample of far longer schedules.
package model
