// Package explorer serves a page of a consortium's ledgers, links, holds and deals, on loopback.
//
// It is an ordinary client under one member's key, so the validators decide what it sees. It asks them nothing while no
// page is open.
package explorer

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"embed"
	"encoding/json"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/watch"
)

const (
	// attention is how long the ledgers are watched after a page has last asked.
	attention    = 10 * time.Second
	findPatience = 10 * time.Second
)

//go:embed web
var files embed.FS

// Config describes an explorer.
type Config struct {
	Client *client.Client
	Viewer client.Signer
	// Members are those among whose ids a search looks, besides each ledger's present members.
	Members []string
	// Severed, if not nil, tells of a devnet's faults. Ledgers themselves notice a cut only once a deal needs the link.
	Severed func(from, to string) bool
}

// Server is a running explorer.
type Server struct {
	// URL holds a secret, since every user of the machine can reach its port.
	URL string

	config Config
	http   *http.Server
	ctx    context.Context
	stop   context.CancelFunc

	mu       sync.Mutex
	watching *monitor
	bored    *time.Timer
}

// Serve listens on a port of 127.0.0.1, or with zero on any.
func Serve(port uint16, config Config) (*Server, error) {
	listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port))
	if err != nil {
		return nil, err
	}
	page, err := fs.Sub(files, "web")
	if err != nil {
		return nil, err
	}
	secret := rand.Text()
	s := &Server{URL: fmt.Sprintf("http://%s/%s/", listener.Addr(), secret), config: config}
	s.ctx, s.stop = context.WithCancel(context.Background())
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(page))
	mux.HandleFunc("GET /state", func(w http.ResponseWriter, _ *http.Request) { reply(w, s.monitor().state()) })
	mux.HandleFunc("GET /find", s.find)
	s.http = &http.Server{Handler: guard(secret, mux), ReadTimeout: 5 * time.Second, IdleTimeout: time.Minute}
	go func() { _ = s.http.Serve(listener) }()
	return s, nil
}

// Close stops serving and watching.
func (s *Server) Close() {
	s.stop()
	s.http.Close()
}

// guard keeps out other users of the machine by the secret, and other web pages even if they have learnt it: by the
// Host, which a page cannot forge when it points its own name at this machine, and by what browsers say of the sender.
func guard(secret string, inner http.Handler) http.Handler {
	inner = http.StripPrefix("/"+secret, inner)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		header := w.Header()
		header.Set("Content-Security-Policy", "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; "+
			"connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'")
		header.Set("Cross-Origin-Opener-Policy", "same-origin")
		header.Set("Cross-Origin-Resource-Policy", "same-origin")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Cache-Control", "no-store")

		host, _, _ := strings.Cut(r.Host, ":")
		given, rest, inside := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
		foreign := strings.HasSuffix(r.Header.Get("Sec-Fetch-Site"), "-site")
		switch {
		case host != "127.0.0.1" && host != "localhost", foreign && rest != "":
			http.Error(w, "the explorer answers only its own page, on this machine", http.StatusForbidden)
		case subtle.ConstantTimeCompare([]byte(given), []byte(secret)) != 1 || !inside:
			http.Error(w, "open the whole address that the explorer printed as it started", http.StatusNotFound)
		default:
			inner.ServeHTTP(w, r)
		}
	})
}

// monitor returns the running monitor, and keeps it running for a while.
func (s *Server) monitor() *monitor {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.bored != nil && s.bored.Stop() {
		s.bored.Reset(attention)
		return s.watching
	}
	ctx, cancel := context.WithCancel(s.ctx)
	s.watching, s.bored = startMonitor(ctx, s.config), time.AfterFunc(attention, cancel)
	return s.watching
}

func (s *Server) find(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), findPatience)
	defer cancel()
	var answer struct {
		Deals []deal `json:"deals"`
		// Refused are the attempts that were refused and are still listed. A ledger keeps only the latest attempt.
		Refused []deal `json:"refused,omitempty"`
		// Trouble names the ledgers that have not answered, and TurnedAway those that do not know the viewer.
		Trouble    string `json:"trouble,omitempty"`
		TurnedAway string `json:"turnedAway,omitempty"`
	}
	id, submitters := r.FormValue("id"), slices.Clone(s.config.Members)
	for _, d := range s.monitor().listed(id) {
		submitters = append(submitters, d.Signers[0])
	}
	// A page first takes what is known soon. If that leaves a ledger out, it asks again with patience.
	patient := r.Form.Has("patient")
	found := watch.Find(ctx, s.config.Client, s.config.Viewer, submitters, id, func(watch.Findings) bool { return patient })
	answer.Deals, answer.Trouble = describeFound(found.Calls), trouble(found)
	if found.TurnedAway != nil {
		answer.TurnedAway = reasons(found.TurnedAway)
	}
	// A ledger keeps nothing under the id of a dry run. The lists are read again, since a page that has just opened had none.
	answer.Deals = append(answer.Deals, slices.DeleteFunc(s.monitor().listed(id), func(d deal) bool { return !d.dryRun })...)
	answer.Refused = slices.DeleteFunc(s.monitor().listed(id), func(d deal) bool { return d.Status != "refused" })
	reply(w, answer)
}

// trouble names the ledgers that a search has left out. Why one was silent is left to its own card, which knows better.
func trouble(found watch.Findings) string {
	var gaps []string
	if len(found.Silent) > 0 {
		gaps = append(gaps, "No answer from "+strings.Join(found.Silent, ", ")+", where a call with this id may have committed.")
	}
	if found.Unasked != nil {
		gaps = append(gaps, reasons(found.Unasked))
	}
	return strings.Join(gaps, " ")
}

// reasons words the failures of a search for a reader, without the codes that are for programs.
func reasons(err error) string {
	if failure, ok := err.(*client.Error); ok { //nolint:errorlint // A joined error has several, and each is wanted.
		return strings.ToUpper(failure.Reason[:1]) + failure.Reason[1:] + "."
	}
	joined, ok := err.(interface{ Unwrap() []error })
	if !ok {
		return err.Error()
	}
	var each []string
	for _, part := range joined.Unwrap() {
		each = append(each, reasons(part))
	}
	return strings.Join(each, " ")
}

func reply(w http.ResponseWriter, value any) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(value) // The page may have gone.
}
