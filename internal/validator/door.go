package validator

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"

	"harbourline.example/calltree/internal/validator/admin"
)

// A running validator takes its operator's orders on a loopback port, from whoever shows the secret in doorFile. So they are open
// to exactly those who could read the folder anyway.
const doorFile = "backup-door"

// serveOperator does not stop the validator if it cannot begin, as on a full disk.
func (n *node) serveOperator(ctx context.Context) error {
	secret := rand.Text()
	listener, err := listen(ctx, "its operator", "127.0.0.1:0")
	if err == nil {
		defer listener.Close()
		err = renameio.WriteFile(n.folder.path(doorFile), fmt.Append(nil, listener.Addr(), " ", secret), 0o600)
	}
	if err != nil {
		n.Log.Warn("this validator can be backed up only while it is stopped, and cannot be told to step down", "error", err)
		return nil
	}
	defer os.Remove(n.folder.path(doorFile))
	orders := http.NewServeMux()
	orders.HandleFunc("GET /{$}", n.serveBackup)
	orders.HandleFunc("POST "+asidePath, n.serveAside)
	return admin.Serve(ctx, listener, http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), []byte(secret)) != 1 {
			http.Error(w, "the secret is wrong", http.StatusForbidden)
			return
		}
		orders.ServeHTTP(w, request)
	}))
}

// operatorRequest fails if no validator has opened a door in the data folder.
func operatorRequest(ctx context.Context, dir, method, path string) (*http.Request, error) {
	door, err := os.ReadFile(filepath.Join(dir, doorFile))
	if err != nil {
		return nil, err
	}
	address, secret, _ := strings.Cut(string(door), " ")
	request, err := http.NewRequestWithContext(ctx, method, "http://"+address+path, nil)
	if err == nil {
		request.Header.Set("Authorization", secret)
	}
	return request, err
}
