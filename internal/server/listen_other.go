//go:build !linux

package server

func stopPacing(uintptr) {}

func limitUnsent(uintptr) {}
