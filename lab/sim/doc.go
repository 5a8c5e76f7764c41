// Package sim runs Kedge's servers in a simulated world. It is all tests.
//
// A schedule is a few servers, made of the real commit, replica, push and
// maintain packages, on a fake clock (testing/synctest), store (store_test.go)
// and network (network_test.go). Clients push and read (client_test.go), and an operator collects
// during a storm: a time of faults (faults_test.go). Then the faults
// stop, and everything must work again and leave nothing behind
// (schedule_test.go). Some schedules add an administrator who uses the name again
// (late_test.go), one who restores exports and undeletes (recover_test.go), a client
// that publishes derived files (derive_test.go), clones whose packs are swept under them (swept_test.go),
// agents who land changes (land_test.go) or have them wait for checks (gate_test.go), purges of secrets (purge_test.go), repacks that run out of budget (starved_test.go), or an older
// bucket that is put back by hand (restore_test.go). Others aim at what is too rare elsewhere (twins_test.go, aimed_test.go, copies_test.go, crowded_test.go, appendix_test.go, stray_test.go, listed_test.go).
//
// A referee (referee_test.go) stands inside the store and sees every swap as it
// lands. So it knows the one true order, and can check each answer against it
// with no search.
//
// A seed decides everything: the cluster, the work, the faults, each delay and
// each nonce. Every schedule has a process to itself, with one thread.
//
//	go test ./lab/sim                                    a few seeds
//	go test ./lab/sim -run Schedules -first 100000 -seeds 50000
//	go test ./lab/sim -run Replay -seed 17 -v            one, with its story
//	KEDGE_TEST_LONG=true go test ./lab/sim -thorough     all that CI runs
//
// Go leaves some orders to chance, such as that of two timers that are due in the same instant. So
// those processes are built on an edited runtime that leaves none (exact_test.go), and every run of a
// seed is the same to the nanosecond. TestSeedsRepeat checks that. A failure leaves its whole story.
//
// A fleet (fleet_test.go) is up to 400 of the same servers in good health, in three zones,
// on a network and a store that take time for their bytes. It measures what they use and
// how long clients wait, through repacks, a collection and cold restarts.
//
//	go test ./lab/sim -run Fleet -v
//
// To show that the checks can fail, planted_test.go compiles known bugs into
// the servers and requires each to be caught.
package sim
