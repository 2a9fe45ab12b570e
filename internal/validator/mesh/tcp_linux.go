package mesh

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// resendAfter sets how much longer than a round trip a lost packet waits to be sent again. It does nothing before Linux 6.15.
func resendAfter(raw syscall.RawConn, wait time.Duration) {
	_ = raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(wait.Microseconds()))
	})
}

func readTCPState(raw syscall.RawConn) (state tcpState) {
	_ = raw.Control(func(fd uintptr) { // It fails only on a closed socket.
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			state = tcpState{
				sent: info.Data_segs_out, resent: info.Total_retrans - min(info.Dsack_dups, info.Total_retrans),
				unacknowledged: info.Unacked > 0, timeouts: int(info.Retransmits), segmentBytes: int(info.Snd_mss),
				timeout: time.Duration(info.Rto) * time.Microsecond, trip: time.Duration(info.Rtt) * time.Microsecond,
			}
		}
	})
	return state
}
