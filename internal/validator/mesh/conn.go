package mesh

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync"
)

// A frame is the message's length in four bytes, its channel in one, and the message.
const frameHeaderBytes = 5

type frame struct {
	channel Channel
	message []byte
}

// conn reads and writes frames over TLS. One goroutine may read while another writes.
type conn struct {
	*tls.Conn
	socket *socket
	// records gathers small frames into one TLS record.
	records *bufio.Writer
	// cloned is set if the listener has heard this validator's key from two processes.
	cloned bool
}

func newConn(raw net.Conn, secure func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) *conn {
	config.DynamicRecordSizingDisabled = true
	s := &socket{Conn: raw, in: bufio.NewReaderSize(raw, bufferBytes)}
	c := secure(s, config)
	return &conn{Conn: c, socket: s, records: bufio.NewWriter(c)}
}

// send writes frames with as few system calls as their size allows.
func (c *conn) send(frames ...frame) error {
	c.socket.cork()
	for _, f := range frames {
		header := binary.BigEndian.AppendUint32(c.records.AvailableBuffer(), uint32(len(f.message)))
		// A bufio.Writer keeps its first error for Flush.
		_, _ = c.records.Write(append(header, byte(f.channel)))
		_, _ = c.records.Write(f.message)
	}
	if err := c.records.Flush(); err != nil {
		return err
	}
	return c.socket.uncork()
}

// close does not wait to say goodbye, as tls.Conn.Close would.
func (c *conn) close() {
	_ = c.socket.Close()
}

func readFrame(r io.Reader, limit int) (frame, error) {
	var header [frameHeaderBytes]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return frame{}, err
	}
	size := int64(binary.BigEndian.Uint32(header[:]))
	if size > int64(limit) {
		return frame{}, fmt.Errorf("a message of %d bytes is past the limit of %d", size, limit)
	}
	f := frame{Channel(header[4]), make([]byte, size)}
	_, err := io.ReadFull(r, f.message)
	return f, err
}

// socket buffers beneath TLS, which would otherwise make a system call for every 16 KiB record.
type socket struct {
	net.Conn
	in *bufio.Reader

	mu     sync.Mutex
	corked bool
	out    []byte
}

func (s *socket) Read(p []byte) (int, error) {
	return s.in.Read(p)
}

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.out = append(s.out, p...)
	if s.corked && len(s.out) < bufferBytes {
		return len(p), nil
	}
	return len(p), s.flush()
}

func (s *socket) cork() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.corked = true
}

func (s *socket) uncork() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.corked = false
	return s.flush()
}

func (s *socket) flush() error {
	if len(s.out) == 0 {
		return nil
	}
	_, err := s.Conn.Write(s.out)
	s.out = s.out[:0]
	return err
}
