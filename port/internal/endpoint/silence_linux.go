package endpoint

import (
	"cmp"
	"syscall"

	"golang.org/x/sys/unix"
)

// limitSilence ends a connection whose other end acknowledges nothing, however long a request on it may wait for its reply.
func limitSilence(_, _ string, raw syscall.RawConn) (refused error) {
	err := raw.Control(func(socket uintptr) {
		refused = unix.SetsockoptInt(int(socket), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(2*quietFor.Milliseconds()))
	})
	return cmp.Or(err, refused)
}
