//go:build !linux

package endpoint

import "syscall"

// limitSilence leaves a silent connection to its request's timeout.
func limitSilence(string, string, syscall.RawConn) error { return nil }
