package wal

import (
	"fmt"
	"testing"

	"kedge.dev/kedge/internal/git/hashtest"
)

func pushOfSubmodules(branch string, names ...string) *Push {
	p := &Push{Updates: []Update{{Name: branch, New: hashtest.ID(1)}}}
	p.Submodules.Add(branch, names)
	return p
}

func TestOneWritersSubmodulesDisplaceNoOthers(t *testing.T) {
	var record Submodules
	record.update(pushOfSubmodules("refs/heads/early", "/early"), 1)
	for i := range 2 * maxSubmodules {
		record.update(pushOfSubmodules(fmt.Sprint("refs/heads/", i), fmt.Sprint("/", i)), 2)
	}
	record.update(pushOfSubmodules("refs/heads/late", "/late"), 3)
	for _, name := range []string{"/early", "/late"} {
		if has, _ := record.Has(name); !has {
			t.Errorf("%s has been displaced", name)
		}
	}
	if len(record.Names) != maxSubmodules {
		t.Errorf("%d names are kept, want %d", len(record.Names), maxSubmodules)
	}
}

func TestSubmoduleOutlastsItsKnownBranchesIfItHadMore(t *testing.T) {
	for _, branches := range []int{maxSubmoduleBranches, maxSubmoduleBranches + 1} {
		record := Submodules{Complete: true}
		for i := range branches {
			record.update(pushOfSubmodules(fmt.Sprint("refs/heads/", i), "/lib"), 1)
		}
		shared := record
		for i := range maxSubmoduleBranches {
			record.update(pushOfSubmodules(fmt.Sprint("refs/heads/", i)), 1)
		}
		remains := branches > maxSubmoduleBranches
		if has, certain := record.Has("/lib"); has != remains || certain == remains || record.IsCertain() == remains {
			t.Errorf("of %d branches, has is %t and certain is %t", branches, has, certain)
		}
		if len(shared.Names[0].Branches) != maxSubmoduleBranches {
			t.Error("an earlier state has been changed")
		}
	}
}
