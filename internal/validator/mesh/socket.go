package mesh

import (
	"bytes"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"harbourline.example/calltree/internal/validator/lobby"
)

var outBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// socket lies beneath TLS. Once it carries a link, Write only gathers records, so that they leave in one system call and
// so that nothing that the peer does can make TLS wait while it holds its lock.
type socket struct {
	net.Conn
	linked bool
	// direct is nil unless the link is carried by the system's own socket.
	direct *direct
	reads  atomic.Uint64 // that have brought something

	mu  sync.Mutex
	out *bytes.Buffer
}

// link ends the greeting, during which reads are charged to the lobby and writes wait.
func (s *socket) link() {
	s.linked = true
	inner := s.Conn
	if waiting, ok := inner.(*lobby.Conn); ok {
		waiting.Admit()
		inner = waiting.Conn
	}
	if tcp, ok := inner.(*net.TCPConn); ok {
		// These fail only on a closed socket, which the first read reports.
		_ = tcp.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: keepAliveAfter})
		if raw, err := tcp.SyscallConn(); err == nil {
			s.direct = newDirect(raw)
			resendAfter(raw, usualResend)
		}
	}
}

// tcpState is what the system knows of a connection.
type tcpState struct {
	// sent and resent count packets of data. One that turned out to have arrived is not counted as resent.
	sent, resent uint32
	// unacknowledged says that some are under way. They have timed out some times in a row, and next do so after timeout.
	unacknowledged bool
	timeouts       int
	timeout, trip  time.Duration
	segmentBytes   int
}

// state is zero if the system does not tell.
func (s *socket) state() tcpState {
	if s.direct == nil {
		return tcpState{}
	}
	return readTCPState(s.direct.raw)
}

// The system's own 200 ms would be the time of several blocks. The usual wait is just above the 40 ms for which the other end may
// hold an acknowledgement back. The one for a lossy link makes acknowledgements leave as soon, which costs packets.
const usualResend, lossyResend = 50 * time.Millisecond, 10 * time.Millisecond

func (s *socket) expectLoss(lossy bool) {
	wait := usualResend
	if lossy {
		wait = lossyResend
	}
	if s.direct != nil {
		resendAfter(s.direct.raw, wait)
	}
}

// segmentBytes is how much fills one packet.
func (s *socket) segmentBytes() int {
	const ethernet = 1500
	return max(s.state().segmentBytes, ethernet)
}

// abandon makes Close drop what the system has yet to deliver, which would otherwise arrive when the network is back.
func (s *socket) abandon() {
	if s.direct != nil {
		_ = s.direct.raw.Control(func(fd uintptr) { // It fails only on a closed socket.
			_ = syscall.SetsockoptLinger(int(fd), syscall.SOL_SOCKET, syscall.SO_LINGER, &syscall.Linger{Onoff: 1})
		})
	}
}

func (s *socket) Read(p []byte) (n int, err error) {
	if s.direct != nil {
		n, err = s.direct.read(p)
	} else {
		n, err = s.Conn.Read(p)
	}
	if n > 0 {
		s.reads.Add(1)
	}
	return n, err
}

func (s *socket) Write(p []byte) (int, error) {
	if !s.linked {
		return s.Conn.Write(p)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.out == nil {
		s.out = outBuffers.Get().(*bytes.Buffer)
	}
	if s.out.Len() > 2*writeBytes {
		return 0, errors.New("it asks TLS for more answers than it reads")
	}
	return s.out.Write(p)
}

// offer writes as much as the system takes without waiting, and reports whether that was everything. Like flush, it is
// called by one goroutine at a time.
func (s *socket) offer() (whole bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.out != nil && s.direct != nil {
		s.out.Next(s.direct.write(s.out.Bytes()))
		if s.out.Len() == 0 {
			s.out.Reset()
			outBuffers.Put(s.out)
			s.out = nil
		}
	}
	return s.out == nil
}

// flush waits until everything has been written.
func (s *socket) flush() error {
	s.mu.Lock()
	out := s.out
	s.out = nil
	s.mu.Unlock()
	if out == nil {
		return nil
	}
	_, err := out.WriteTo(s.Conn)
	if err == nil {
		outBuffers.Put(out)
	}
	return err
}

// direct reads and writes a socket that never blocks. Package net would announce each call to the scheduler, which
// wakes the runtime's monitor thread whenever the process has been idle, and so for nearly every message.
type direct struct {
	raw              syscall.RawConn
	reading, writing call
	// The callbacks are made once, since each would otherwise be allocated for every call.
	tryRead, tryWrite func(fd uintptr) bool
}

type call struct {
	buffer []byte
	done   int
	errno  syscall.Errno
}

func (c *call) make(trap, fd uintptr) {
	for c.errno = syscall.EINTR; c.errno == syscall.EINTR; {
		var done uintptr
		done, _, c.errno = syscall.RawSyscall(trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(c.buffer))), uintptr(len(c.buffer)))
		c.done = max(int(done), 0)
	}
}

func newDirect(raw syscall.RawConn) *direct {
	d := &direct{raw: raw}
	d.tryRead = func(fd uintptr) bool {
		d.reading.make(syscall.SYS_READ, fd)
		return d.reading.errno != syscall.EAGAIN
	}
	d.tryWrite = func(fd uintptr) bool {
		d.writing.make(syscall.SYS_WRITE, fd)
		return true
	}
	return d
}

func (d *direct) read(p []byte) (int, error) {
	d.reading = call{buffer: p}
	switch err := d.raw.Read(d.tryRead); {
	case err != nil:
		return 0, err
	case d.reading.errno != 0:
		return 0, d.reading.errno
	case d.reading.done == 0 && len(p) > 0:
		return 0, io.EOF
	}
	return d.reading.done, nil
}

// write returns how much was taken at once. An error is left for flush to meet again.
func (d *direct) write(p []byte) int {
	d.writing = call{buffer: p}
	_ = d.raw.Write(d.tryWrite)
	d.writing.buffer = nil
	return d.writing.done
}
