package mesh

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync"
	"time"
)

const (
	// A frame is the message's length in four bytes, its channel in one, and the message.
	frameHeaderBytes = 5
	recordBytes      = 16 << 10 // the most that TLS puts in one record
)

type frame struct {
	channel Channel
	message []byte
}

// conn reads and writes frames over TLS. One goroutine may read while another writes.
type conn struct {
	*tls.Conn
	socket *socket
	frames frameReader
	// process is the number that the other end's process has drawn.
	process uint64
	// speaks is the newest format that the other end knows.
	speaks uint32
	// cloned is set if the listener has heard this validator's key from two processes.
	cloned bool
	// knownEpoch is the newest epoch of this ledger that the other end knew of when its greeting ended, at greetedAt.
	knownEpoch uint64
	greetedAt  time.Time
}

func newConn(raw net.Conn, secure func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) *conn {
	config.DynamicRecordSizingDisabled = true
	s := &socket{Conn: raw}
	c := secure(s, config)
	return &conn{Conn: c, socket: s, frames: frameReader{from: c}}
}

var recordBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, recordBytes) }}

// send encrypts frames in as few records as their size allows. On a link it leaves the last of them in the socket's buffer,
// and it waits for the socket only if they take more than writeBytes.
func (c *conn) send(frames ...frame) error {
	records := recordBuffers.Get().(*bufio.Writer)
	records.Reset(c.Conn)
	defer func() {
		records.Reset(nil)
		recordBuffers.Put(records)
	}()
	gathered := 0
	for _, f := range frames {
		header := binary.BigEndian.AppendUint32(records.AvailableBuffer(), uint32(len(f.message)))
		// A bufio.Writer keeps its first error for Flush.
		_, _ = records.Write(append(header, byte(f.channel)))
		gathered += frameHeaderBytes
		rest := f.message
		for gathered+len(rest) > writeBytes {
			fits := max(writeBytes-gathered, 0)
			_, _ = records.Write(rest[:fits])
			if err := c.socket.flush(); err != nil {
				return err
			}
			gathered, rest = 0, rest[fits:]
		}
		_, _ = records.Write(rest)
		gathered += len(rest)
	}
	return records.Flush()
}

// close does not wait to say goodbye, as tls.Conn.Close would.
func (c *conn) close() {
	_ = c.socket.Close()
}

type frameReader struct {
	from   io.Reader
	header [frameHeaderBytes]byte
}

func (r *frameReader) next(limit int) (frame, error) {
	return r.nextWithin(func(Channel) int { return limit })
}

func (r *frameReader) nextWithin(limitOf func(Channel) int) (frame, error) {
	if _, err := io.ReadFull(r.from, r.header[:]); err != nil {
		return frame{}, err
	}
	size := int64(binary.BigEndian.Uint32(r.header[:]))
	if limit := limitOf(Channel(r.header[4])); size > int64(limit) {
		return frame{}, fmt.Errorf("a message of %d bytes is past the limit of %d", size, limit)
	}
	f := frame{Channel(r.header[4]), make([]byte, size)}
	_, err := io.ReadFull(r.from, f.message)
	return f, err
}
