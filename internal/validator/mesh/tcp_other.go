//go:build !linux

package mesh

import (
	"syscall"
	"time"
)

func resendAfter(syscall.RawConn, time.Duration) {}

func readTCPState(syscall.RawConn) tcpState { return tcpState{} }
