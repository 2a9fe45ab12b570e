// Package postgres runs a real PostgreSQL server on loopback, for tests, examples and measurements.
package postgres

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"harbourline.example/calltree/internal/testing/devnet/ports"
)

const startsWithin = 2 * time.Minute

// Server is one cluster of databases in a temporary folder. It syncs every commit.
type Server struct {
	// URL reaches an empty database as its owner.
	URL string

	dir, port string
	ports     ports.Pool
	owner     *syscall.Credential
	process   *exec.Cmd
}

// For returns a running server that ends with the test.
func For(t testing.TB) *Server {
	t.Helper()
	s, err := New()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := s.Close(); err != nil {
			t.Error(err)
		}
	})
	return s
}

// New starts a server. It needs initdb and postgres on the PATH.
func New() (*Server, error) {
	s := new(Server)
	err := s.create()
	if err == nil {
		err = s.Start()
	}
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *Server) create() error {
	address, err := s.ports.Take("127.0.0.1")
	if err != nil {
		return err
	}
	_, s.port, _ = net.SplitHostPort(address)
	s.URL = "postgres://bank@" + address + "/postgres?sslmode=disable"
	s.dir, err = os.MkdirTemp("", "postgres")
	if err == nil && os.Geteuid() == 0 {
		err = s.giveToNobody()
	}
	if err != nil {
		return err
	}
	said, err := s.command("initdb", "-U", "bank", "-A", "trust", "-E", "UTF8", "--no-locale", "--no-sync").CombinedOutput()
	if err != nil {
		return fmt.Errorf("running initdb: %w\n%s", err, said)
	}
	return nil
}

// giveToNobody is for root, as whom PostgreSQL does not run.
func (s *Server) giveToNobody() error {
	nobody, err := user.Lookup("nobody")
	if err != nil {
		return err
	}
	uid, badUser := strconv.ParseUint(nobody.Uid, 10, 32)
	gid, badGroup := strconv.ParseUint(nobody.Gid, 10, 32)
	s.owner = &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}
	return errors.Join(badUser, badGroup, os.Chown(s.dir, int(uid), int(gid)))
}

func (s *Server) command(program string, arguments ...string) *exec.Cmd {
	command := exec.Command(program, append([]string{"-D", s.Data()}, arguments...)...)
	command.Dir, command.SysProcAttr = s.dir, &syscall.SysProcAttr{Credential: s.owner}
	return command
}

// Start returns once the server takes connections. It is needed only after Crash.
func (s *Server) Start() error {
	log, err := os.Create(filepath.Join(s.dir, "log"))
	if err != nil {
		return err
	}
	defer log.Close()
	process := s.command("postgres", "-h", "127.0.0.1", "-p", s.port, "-k", "")
	process.Stdout, process.Stderr = log, log
	err = process.Start()
	if err != nil {
		return err
	}
	s.process = process
	ctx, cancel := context.WithTimeout(context.Background(), startsWithin)
	defer cancel()
	for ; ; time.Sleep(50 * time.Millisecond) {
		connection, err := pgx.Connect(ctx, s.URL)
		if err == nil {
			return connection.Close(ctx)
		}
		if ctx.Err() != nil {
			said, _ := os.ReadFile(log.Name())
			return fmt.Errorf("PostgreSQL has not started: %w\n%s", err, said)
		}
	}
}

// Crash ends the server with no checkpoint, so that it must recover at its next start.
func (s *Server) Crash() error {
	if s.process == nil {
		return nil
	}
	err := s.process.Process.Signal(syscall.SIGQUIT)
	_ = s.process.Wait() // How it ended does not matter.
	s.process = nil
	return err
}

// Data is the server's folder. A copy that is put back later makes a database that has lost commits.
func (s *Server) Data() string { return filepath.Join(s.dir, "data") }

// Close ends the server, and removes its data.
func (s *Server) Close() error {
	defer s.ports.Release()
	return errors.Join(s.Crash(), os.RemoveAll(s.dir))
}
