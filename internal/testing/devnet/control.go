package devnet

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"harbourline.example/calltree/internal/testing/fault"
)

const (
	controlFile = "control.json"
	faultBytes  = 256 << 10
)

// control is how other processes reach a running devnet. Only the devnet's owner can read the token.
type control struct {
	Address string `json:"address"`
	Token   string `json:"token"`
}

// Control takes faults from Send until the context ends, and reports each one that has been applied.
func (n *Network) Control(ctx context.Context, applied func(fault.Fault)) error {
	listener, err := net.Listen("tcp", loopback+":0")
	if err != nil {
		return err
	}
	c := control{Address: listener.Addr().String(), Token: rand.Text()}
	server := &http.Server{ReadTimeout: 5 * time.Second, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+c.Token)) != 1 {
			http.Error(w, "wrong token", http.StatusUnauthorized)
			return
		}
		var f fault.Fault
		err := json.NewDecoder(io.LimitReader(r.Body, faultBytes)).Decode(&f)
		if err == nil {
			// A rotation that has begun is finished, even if whoever asked for it has gone.
			err = n.Apply(ctx, f)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusUnprocessableEntity)
			return
		}
		applied(f)
	})}
	go func() { _ = server.Serve(listener) }()
	context.AfterFunc(ctx, func() { server.Close() })
	return writeJSON(filepath.Join(n.Dir, controlFile), c)
}

// Running reports whether a devnet is running in a folder.
func Running(dir string) bool {
	lock := flock.New(filepath.Join(dir, lockFile), flock.SetFlag(os.O_RDONLY))
	defer lock.Close()
	free, err := lock.TryRLock()
	return err == nil && !free
}

// Send applies a fault to the devnet that another process runs in a folder.
func Send(ctx context.Context, dir string, f fault.Fault) error {
	if !Running(dir) {
		return fmt.Errorf("no devnet is running in %s", dir)
	}
	var c control
	if err := readJSON(filepath.Join(dir, controlFile), &c); err != nil {
		return fmt.Errorf("the devnet in %s takes no commands: %w", dir, err)
	}
	body, err := json.Marshal(f)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+c.Address, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+c.Token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	reason, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return errors.New(strings.TrimSpace(string(reason)))
	}
	return err
}
