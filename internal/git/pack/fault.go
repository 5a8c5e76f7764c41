package pack

import "runtime/debug"

// recoverFault is deferred, as
//
//	defer f.recoverFault(debug.SetPanicOnFault(true), &err)
//
// by each function that is first to read some bytes of f. If f is mapped from a
// file that was truncated, or whose disk fails, that read raises a signal which
// would end the process. This turns the signal into a *CorruptError.
func (f *File) recoverFault(wasSet bool, err *error) {
	debug.SetPanicOnFault(wasSet)
	switch cause := recover().(type) {
	case nil:
	case interface{ Addr() uintptr }:
		*err = &CorruptError{File: f, Part: "mapping"}
	default:
		panic(cause)
	}
}
