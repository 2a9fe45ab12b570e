// Package web connects a port to any system that serves try, confirm and cancel over HTTP. docs/connectors.md has the requests.
package web

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"

	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/connector"
	"harbourline.example/calltree/port/internal/endpoint"
	"harbourline.example/calltree/port/internal/reply"
)

const (
	pagesAtOnce = 4
	// requestsAtOnce is for each page.
	requestsAtOnce = 16
	replyBytes     = 32 << 20
	requestTimeout = 10 * time.Second
	placeBytes     = 16
)

// Service is a connector.Outside.
type Service struct {
	base   *url.URL
	token  string
	client *http.Client
	// place is the first that was read.
	place  atomic.Pointer[[]byte]
	breaks atomic.Uint64

	mu       sync.Mutex
	newest   port.ID
	setbacks map[port.ID]setback
}

// Open takes the URL beneath which the service has its paths. A token, if it is not empty, goes with every request as a bearer's.
// Orders move money, so a service on another machine must use HTTPS.
func Open(address, token string) (*Service, error) {
	base, err := url.Parse(address)
	if err != nil || base.Hostname() == "" || base.Scheme != "http" && base.Scheme != "https" {
		return nil, errors.New("the address of the service is not a URL such as https://core.example/port")
	}
	client, err := endpoint.Client(base, requestTimeout)
	if err != nil {
		return nil, err
	}
	base.Path = cmp.Or(base.Path, "/")
	return &Service{base: base, token: token, client: client, setbacks: map[port.ID]setback{}}, nil
}

// Close ends the connections.
func (s *Service) Close() { s.client.CloseIdleConnections() }

// PlaceFor returns the place by which a service says that it belongs to one port of one consortium. Two ports draw the same ids,
// so they must never share a service's records.
func PlaceFor(consortium []byte, name string) []byte {
	digest := sha256.Sum256(slices.Concat([]byte("calltree port over HTTP\x00"), consortium, []byte(name)))
	return digest[:placeBytes]
}

// Pace implements connector.Outside. A page has time for the place twice, and for an order that is begun at the last moment.
func (s *Service) Pace() connector.Pace {
	return connector.Pace{PageOrders: 256, Pages: pagesAtOnce, Timeout: 4 * requestTimeout}
}

// Place implements connector.Outside.
func (s *Service) Place(ctx context.Context) ([]byte, error) {
	var said struct {
		Place string `json:"place"`
	}
	if err := s.get(ctx, s.base.JoinPath("place"), 0, &said); err != nil {
		return nil, err
	}
	place, err := hex.DecodeString(said.Place)
	if err != nil {
		return nil, fmt.Errorf("the service's place %.80q is not hexadecimal", said.Place)
	}
	s.place.CompareAndSwap(nil, &place)
	return place, nil
}

// Carry implements connector.Outside, with a request for each order. The service says its place before and after those. So an
// order that fails while the service answers has failed by itself, whatever its status.
func (s *Service) Carry(ctx context.Context, page connector.Page) ([]port.Answer, error) {
	if err := s.checkPlace(ctx); err != nil {
		return nil, err
	}
	held := s.newestHold()
	answers, failure := s.sendAll(ctx, page)
	var checks errgroup.Group
	checks.Go(func() error { return s.checkPlace(ctx) })
	isTry := func(a port.Answer) bool { return a.Verb == port.Try }
	if slices.ContainsFunc(answers, isTry) {
		if err := s.checkMemory(ctx, held); err != nil {
			answers, failure = slices.DeleteFunc(answers, isTry), err
		}
	}
	if err := checks.Wait(); err != nil {
		return nil, err
	}
	s.noteHolds(answers)
	if failure != nil {
		failure = fmt.Errorf("%w: %w", connector.ErrOwnFailure, failure)
	}
	return answers, failure
}

// sendAll returns the answers, and one of the failures. It sends no order whose turn has not come within one request's time.
func (s *Service) sendAll(ctx context.Context, page connector.Page) (answers []port.Answer, failure error) {
	var mu sync.Mutex
	var requests errgroup.Group
	requests.SetLimit(requestsAtOnce)
	until := time.Now().Add(requestTimeout)
	for _, order := range s.inTurn(page.Orders) {
		requests.Go(func() error {
			if !time.Now().Before(until) {
				return nil
			}
			if err := s.standing(order.ID); err != nil {
				return err
			}
			answer, err := s.send(ctx, *s.place.Load(), order, page.IsRepair(order))
			s.setBack(order.ID, err)
			if err != nil {
				return fmt.Errorf("%v: %w", order.ID, err)
			}
			mu.Lock()
			defer mu.Unlock()
			answers = append(answers, answer)
			return nil
		})
	}
	failure = requests.Wait()
	return answers, failure
}

func (s *Service) send(ctx context.Context, place []byte, order port.Order, repairs bool) (port.Answer, error) {
	if order.Verb == port.Instruct {
		return reply.NoInstructions(order), nil
	}
	terms := order.Terms
	if !json.Valid(terms) || !utf8.Valid(terms) {
		terms = []byte("null") // The service rejects it, and so has a record of the id like any other.
	}
	var said reply.Reply
	body := fmt.Appendf(nil, `{"id":"%v","place":"%x","terms":%s}`, order.ID, place, terms)
	header := http.Header{"Content-Type": {"application/json"}}
	if repairs { // A service that does not know of this passes over a header, and might refuse a field of the body.
		header.Set("Calltree-Repair", "true")
	}
	if err := s.request(ctx, s.base.JoinPath(order.Verb.String()), header, body, &said); err != nil {
		return port.Answer{}, err
	}
	return said.To(order)
}

// get asks about the service as a whole, which is unreachable if a failure that may pass outlasts some patience.
func (s *Service) get(ctx context.Context, to *url.URL, patience time.Duration, into any) error {
	err := endpoint.Persist(ctx, patience, func() error {
		err := s.standing(port.ID{})
		if err == nil {
			err = s.request(ctx, to, http.Header{}, nil, into)
			s.setBack(port.ID{}, err)
		}
		return err
	})
	if endpoint.Passes(err) {
		return fmt.Errorf("%w: %w", connector.ErrUnreachable, err)
	}
	return err
}

// request is a GET if it has no body. Its errors leave out the URL, which may hold a secret, and the body, which may repeat one.
func (s *Service) request(ctx context.Context, to *url.URL, header http.Header, body []byte, into any) error {
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	what := method + " " + path.Base(to.Path)
	request := &http.Request{Method: method, URL: to, Header: header}
	if body != nil {
		request.Body, request.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	}
	if s.token != "" {
		request.Header.Set("Authorization", "Bearer "+s.token)
	}
	response, err := endpoint.Do(s.client, request.WithContext(ctx))
	if err != nil {
		return fmt.Errorf("%s: %w", what, err)
	}
	defer response.Body.Close()
	text, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, replyBytes))
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %w", what, endpoint.Refusal(response))
	}
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); err != nil && !tooLarge {
		return fmt.Errorf("%s: %w: %w", what, endpoint.ErrNoReply, err)
	}
	if err := cmp.Or(err, json.Unmarshal(text, into)); err != nil {
		return fmt.Errorf("reading the reply to %s: %w", what, err)
	}
	return nil
}
