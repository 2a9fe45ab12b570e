package lobby_test

import (
	"fmt"
	"net"
	"testing"

	"harbourline.example/calltree/internal/validator/lobby"
)

// guest is a connection on which every read is filled at once.
type guest struct {
	net.Conn
	host   byte
	closed bool
}

func (g *guest) RemoteAddr() net.Addr     { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, g.host)} }
func (*guest) Read(p []byte) (int, error) { return len(p), nil }
func (g *guest) Close() error             { g.closed = true; return nil }

type street struct {
	net.Listener
	guests []*guest
}

func (s *street) Accept() (net.Conn, error) { return s.guests[len(s.guests)-1], nil }

func (s *street) arrive(l *lobby.Listener, host byte, bytes int) *lobby.Conn {
	s.guests = append(s.guests, &guest{host: host})
	conn, _ := l.Accept()
	_, _ = conn.Read(make([]byte, bytes))
	return conn.(*lobby.Conn)
}

func (s *street) wantClosed(t *testing.T, want string) {
	t.Helper()
	var closed []int
	for i, g := range s.guests {
		if g.closed {
			closed = append(closed, i)
		}
	}
	if fmt.Sprint(closed) != want {
		t.Fatalf("closed %v, want %s", closed, want)
	}
}

func TestTheOldestOfTheCommonestHostMakesAPlace(t *testing.T) {
	s := new(street)
	l := lobby.Listen(s, lobby.Room{Places: 3, Bytes: 100})
	s.arrive(l, 2, 0).Admit()
	for _, host := range []byte{1, 2, 2, 2, 2} {
		s.arrive(l, host, 0)
	}
	s.wantClosed(t, "[2 3]")
}

func TestStalledUploadsMakeRoomForALargerNewOne(t *testing.T) {
	s := new(street)
	l := lobby.Listen(s, lobby.Room{Places: 10, Bytes: 100})
	s.arrive(l, 1, 90).Settle()
	for range 3 {
		s.arrive(l, 1, 30)
	}
	member := s.arrive(l, 1, 60)
	s.wantClosed(t, "[1 2]")
	member.Admit()
	member.Charge(1000)
	s.arrive(l, 1, 70)
	s.wantClosed(t, "[1 2]")
}
