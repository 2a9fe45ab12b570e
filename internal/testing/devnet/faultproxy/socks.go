package faultproxy

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"strconv"
)

// The part of SOCKS5 (RFC 1928 and RFC 1929) that a validator uses: a user name, then one connect request.
const (
	socksVersion   = 5
	loginVersion   = 1
	methodLogin    = 2
	commandConnect = 1
	addressIPv4    = 1
	addressName    = 3
	addressIPv6    = 4
	replyConnected = 0
	replyForbidden = 2
	replyRefused   = 5
)

var errProtocol = errors.New("not a SOCKS5 connect request with a user name")

// handshake reads fields until the first error, which it keeps. Later fields read as zeros.
type handshake struct {
	conn io.ReadWriter
	err  error
}

func (h *handshake) read(size int) []byte {
	field := make([]byte, size)
	if h.err == nil {
		_, h.err = io.ReadFull(h.conn, field)
	}
	return field
}

func (h *handshake) readCounted() []byte { return h.read(int(h.read(1)[0])) }

func (h *handshake) require(ok bool) {
	if h.err == nil && !ok {
		h.err = errProtocol
	}
}

func (h *handshake) write(message ...byte) {
	if h.err == nil {
		_, h.err = h.conn.Write(message)
	}
}

func (h *handshake) readHost() string {
	size := net.IPv4len
	switch kind := h.read(1)[0]; kind {
	case addressName:
		return string(h.readCounted())
	case addressIPv6:
		size = net.IPv6len
	default:
		h.require(kind == addressIPv4)
	}
	address, _ := netip.AddrFromSlice(h.read(size))
	return address.String()
}

// readRequest returns who is calling, and the address that they want.
func readRequest(conn io.ReadWriter) (user, address string, err error) {
	h := handshake{conn: conn}
	h.require(h.read(1)[0] == socksVersion)
	h.require(slices.Contains(h.readCounted(), methodLogin))
	h.write(socksVersion, methodLogin)

	h.require(h.read(1)[0] == loginVersion)
	user = string(h.readCounted())
	h.readCounted() // the password
	h.write(loginVersion, 0)

	h.require(slices.Equal(h.read(3), []byte{socksVersion, commandConnect, 0}))
	host := h.readHost()
	port := binary.BigEndian.Uint16(h.read(2))
	return user, net.JoinHostPort(host, strconv.Itoa(int(port))), h.err
}

// reply answers a request. If that fails, so does the connection's next use.
func reply(conn io.Writer, code byte) {
	_, _ = conn.Write([]byte{socksVersion, code, 0, addressIPv4, 0, 0, 0, 0, 0, 0})
}
