// Package guard keeps one goroutine's failure from ending the process, and from going unnoticed.
//
// A failure is a panic, or a bad page: touching a mapped file that was cut short, or whose disk
// fails, raises a signal. Each goroutine that may touch a mapping does its work under [Run].
package guard

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"runtime"
	"runtime/debug"
	"sync/atomic"
)

var (
	// ErrBadPage means that a mapped file could not be read.
	ErrBadPage = errors.New("a file on this server's disk can no longer be read")
	// ErrBug means that the work stopped half-way, on a fault of the program.
	ErrBug = errors.New("internal error")
)

var (
	log            atomic.Pointer[slog.Logger]
	bugs, badPages atomic.Int64
)

// LogTo says where the failures of the whole process are logged. Until then, that is the default log.
func LogTo(l *slog.Logger) { log.Store(l) }

// Bugs returns how often [Run] has returned an [ErrBug] of its own.
func Bugs() int64 { return bugs.Load() }

// BadPages is Bugs for [ErrBadPage].
func BadPages() int64 { return badPages.Load() }

// Run calls work, and turns its failure into an error. A handler's [http.ErrAbortHandler] is none, and passes.
func Run(work func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = note(cause)
		}
	}()
	return work()
}

// Func is [Run] as a function to start a goroutine with.
func Func(work func() error) func() error {
	return func() error { return Run(work) }
}

func note(cause any) error {
	if err, ok := cause.(error); ok && errors.Is(err, http.ErrAbortHandler) {
		panic(cause)
	}
	to := log.Load()
	if to == nil {
		to = slog.Default()
	}
	if _, isFault := cause.(interface{ Addr() uintptr }); isFault {
		badPages.Add(1)
		to.Warn(ErrBadPage.Error())
		return ErrBadPage
	}
	bugs.Add(1)
	to.Error("panic", "cause", fmt.Sprint(cause), "stack", string(debug.Stack()))
	return ErrBug
}

// Handler breaks the connection of a request that fails. What it has done by then is unknown, so it gets no verdict.
func Handler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			growStackForPacks()
		} else {
			GrowStack()
		}
		if Run(func() error { next.ServeHTTP(w, r); return nil }) != nil {
			panic(http.ErrAbortHandler)
		}
	})
}

// GrowStack gives the goroutine the 16 KiB of stack that a request or a call to the bucket needs. Go would double
// it two or three times on the way down, and each time adjust every frame: 90 µs for each push.
//
//go:noinline
func GrowStack() {
	var frame [8 << 10]byte
	runtime.KeepAlive(&frame)
}

// growStackForPacks gives it the 32 KiB that a push or a fetch needs.
//
//go:noinline
func growStackForPacks() {
	var frame [16 << 10]byte
	runtime.KeepAlive(&frame)
}
