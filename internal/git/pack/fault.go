package pack

import "runtime/debug"

// survive is deferred, as
//
//	defer f.survive(debug.SetPanicOnFault(true), &err)
//
// by each function that is first to touch some bytes of f. If f is mapped from a
// file that was cut short, or whose disk fails, that touch raises a signal which
// would end the process. This makes it damage like any other.
func (f *File) survive(wasSet bool, err *error) {
	debug.SetPanicOnFault(wasSet)
	switch cause := recover().(type) {
	case nil:
	case interface{ Addr() uintptr }:
		*err = &CorruptError{File: f, Part: "mapping"}
	default:
		panic(cause)
	}
}
