package git

import (
	"fmt"
	"math/bits"
	"slices"
	"strings"
)

// Rules is a set of the checks that protect clients, which a repository's administrator
// may waive. What protects the server, and so every other repository, is never a Rule:
// see [LimitError].
type Rules uint32

// The checks, in the order of ruleNames.
const (
	RuleDot Rules = 1 << iota
	RuleDotDot
	RuleDotGit
	RuleSlash
	RuleDuplicate
	RuleOrder
	RuleMode
	RuleNullID
	RulePathBytes
	RuleTreeDepth
	RuleTreeWeight
	RuleModulesLink
	RuleModulesKind
	RuleModuleName
	RuleModuleURL
	RuleModulePath
	RuleModuleUpdate
	RuleAttributesKind
	RuleAttributesLine
	RuleAuthor
	RuleCommitter
	RuleNUL
	RuleParents
	RuleMessageBytes

	// AllRules holds every check.
	AllRules Rules = 1<<iota - 1
)

// ruleNames are those of git fsck, where it has the same check.
var ruleNames = []string{
	"hasDot", "hasDotdot", "hasDotgit", "fullPathname", "duplicateEntries", "treeNotSorted", "badFilemode", "nullSha1",
	"largePathname", "deepTree", "largeTree",
	"gitmodulesSymlink", "gitmodulesBlob", "gitmodulesName", "gitmodulesUrl", "gitmodulesPath", "gitmodulesUpdate",
	"gitattributesBlob", "gitattributesLineLength",
	"missingAuthor", "missingCommitter", "nulInCommit", "manyParents", "largeMessage",
}

func (r Rules) String() string {
	var names []string
	for ; r != 0; r &= r - 1 {
		names = append(names, ruleNames[bits.TrailingZeros32(uint32(r))])
	}
	return strings.Join(names, ", ")
}

// Enforce returns a Fault, unless rule is among the waived ones, r.
func (r Rules) Enforce(rule Rules, format string, args ...any) error {
	if r&rule != 0 {
		return nil
	}
	return &Fault{rule, fmt.Sprintf(format, args...)}
}

// waivedFactor is how far a waiver stretches a bound. Beyond that, the bound protects the
// server, whose walks hold whole paths and lists of parents in memory.
const waivedFactor = 10

// EnforceBound checks a quantity n against its bound. The format describes a breach, given the bound.
func (r Rules) EnforceBound(rule Rules, n, bound int, format string) error {
	switch {
	case n <= bound:
		return nil
	case n <= waivedFactor*bound:
		return r.Enforce(rule, format, bound)
	}
	return LimitError(fmt.Sprintf(format, waivedFactor*bound))
}

// A LimitError is the failure of a check that protects the server. Nobody can waive it.
type LimitError string

func (e LimitError) Error() string { return string(e) }

// A Fault is the failure of a check that can be waived.
type Fault struct {
	Rule   Rules
	Detail string
}

func (f *Fault) Error() string { return f.Detail }

// An Admission is the objects and the checks that are waived for one push. The
// zero value waives nothing.
type Admission struct {
	Rules   Rules
	objects map[ID]bool
}

// Add takes an object's id, or the name of a check in any case.
func (a *Admission) Add(name string) error {
	if id, err := ParseID(name); err == nil {
		if a.objects == nil {
			a.objects = map[ID]bool{}
		}
		a.objects[id] = true
		return nil
	}
	n := slices.IndexFunc(ruleNames, func(known string) bool { return strings.EqualFold(known, name) })
	if n < 0 {
		return fmt.Errorf("cannot admit %.60q: give a full object id, or one of %v", name, AllRules)
	}
	a.Rules |= 1 << n
	return nil
}

// For returns the checks that are waived for one object.
func (a *Admission) For(id ID) Rules {
	if a.objects[id] {
		return AllRules
	}
	return a.Rules
}
