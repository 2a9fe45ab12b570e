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
	"net"
	"net/http"
	"net/url"
	"path"
	"slices"
	"sync"
	"time"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"

	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/connector"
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
}

// Open takes the URL beneath which the service has its paths. A token, if it is not empty, goes with every request as a bearer's.
// Orders move money, so a service on another machine must use HTTPS.
func Open(address, token string) (*Service, error) {
	base, err := url.Parse(address)
	if err != nil || base.Hostname() == "" || base.Scheme != "http" && base.Scheme != "https" {
		return nil, errors.New("the address of the service is not a URL such as https://core.example/port")
	}
	if host := base.Hostname(); base.Scheme == "http" && host != "localhost" && !net.ParseIP(host).IsLoopback() {
		return nil, fmt.Errorf("%.80q is not a loopback address, so the service needs https", host)
	}
	base.Path = cmp.Or(base.Path, "/")
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConnsPerHost = transport.MaxIdleConns
	stay := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return &Service{base, token, &http.Client{Transport: transport, CheckRedirect: stay, Timeout: requestTimeout}}, nil
}

// Close ends the connections.
func (s *Service) Close() { s.client.CloseIdleConnections() }

// PlaceFor returns the place by which a service says that it belongs to one port of one consortium. Two ports draw the same ids,
// so they must never share a service's records.
func PlaceFor(consortium []byte, name string) []byte {
	digest := sha256.Sum256(slices.Concat([]byte("calltree port over HTTP\x00"), consortium, []byte(name)))
	return digest[:placeBytes]
}

// Pace implements connector.Outside.
func (s *Service) Pace() connector.Pace {
	return connector.Pace{PageOrders: 256, Pages: pagesAtOnce, Timeout: requestTimeout}
}

// Place implements connector.Outside.
func (s *Service) Place(ctx context.Context) ([]byte, error) {
	var said struct {
		Place string `json:"place"`
	}
	if err := s.request(ctx, s.base.JoinPath("place"), nil, &said); err != nil {
		return nil, err
	}
	place, err := hex.DecodeString(said.Place)
	if err != nil {
		return nil, fmt.Errorf("the service's place %.80q is not hexadecimal", said.Place)
	}
	return place, nil
}

// Carry implements connector.Outside, with a request for each order. It begins no more of them once the service is unreachable.
func (s *Service) Carry(ctx context.Context, page connector.Page) (answers []port.Answer, failure error) {
	var mu sync.Mutex
	requests, reachable := errgroup.WithContext(ctx)
	requests.SetLimit(requestsAtOnce)
	for _, order := range page.Orders {
		if reachable.Err() != nil {
			break
		}
		requests.Go(func() error {
			answer, err := s.carry(ctx, order)
			if errors.Is(err, connector.ErrUnreachable) {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			failure = cmp.Or(failure, err)
			if err == nil {
				answers = append(answers, answer)
			}
			return nil
		})
	}
	unreachable := requests.Wait()
	return answers, cmp.Or(ctx.Err(), unreachable, failure)
}

func (s *Service) carry(ctx context.Context, order port.Order) (port.Answer, error) {
	if order.Verb == port.Instruct {
		return reply.NoInstructions(order), nil
	}
	terms := order.Terms
	if !json.Valid(terms) || !utf8.Valid(terms) {
		terms = []byte("null") // The service rejects it, and so has a record of the id like any other.
	}
	var said reply.Reply
	body := fmt.Appendf(nil, `{"id":"%v","terms":%s}`, order.ID, terms)
	if err := s.request(ctx, s.base.JoinPath(order.Verb.String()), body, &said); err != nil {
		return port.Answer{}, err
	}
	return said.To(order)
}

// request is a GET if it has no body. Its errors leave out the URL, which may hold a secret, and the body, which may repeat one.
func (s *Service) request(ctx context.Context, to *url.URL, body []byte, into any) error {
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	what := method + " " + path.Base(to.Path)
	request := &http.Request{Method: method, URL: to, Header: http.Header{}}
	if body != nil {
		request.Body, request.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
		request.Header.Set("Content-Type", "application/json")
	}
	if s.token != "" {
		request.Header.Set("Authorization", "Bearer "+s.token)
	}
	response, err := s.client.Do(request.WithContext(ctx))
	if err != nil {
		return fmt.Errorf("%w: %s: %w", connector.ErrUnreachable, what, errors.Unwrap(err))
	}
	defer response.Body.Close()
	text, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, replyBytes))
	switch response.StatusCode {
	case http.StatusOK:
	case http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		return fmt.Errorf("%w: %s has status %d", connector.ErrUnreachable, what, response.StatusCode)
	default:
		return fmt.Errorf("%s has status %d, and only 200 is an answer", what, response.StatusCode)
	}
	if err := cmp.Or(err, json.Unmarshal(text, into)); err != nil {
		return fmt.Errorf("reading the reply to %s: %w", what, err)
	}
	return nil
}
