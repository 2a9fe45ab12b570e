package chain

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"strconv"
	"time"

	"harbourline.example/calltree/port/internal/endpoint"
)

const (
	requestTimeout = time.Minute
	mostReplyBytes = 256 << 20
)

// Node is the JSON-RPC interface of a chain's node. It is safe for concurrent use. No error shows its URL, which may hold a
// secret.
type Node struct {
	url    string
	client *http.Client
}

// NewNode returns the node at an HTTP or HTTPS URL, without asking it anything. One on another machine needs HTTPS.
func NewNode(address string) (*Node, error) {
	parsed, err := url.Parse(address)
	if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Host == "" {
		return nil, errors.New("a chain's node is named by a URL that begins with http:// or https://")
	}
	client, err := endpoint.Client(parsed, requestTimeout)
	if err != nil {
		return nil, err
	}
	return &Node{address, client}, nil
}

// Close ends the connections that are not in use.
func (n *Node) Close() { n.client.CloseIdleConnections() }

// Error is a node's refusal of a request.
type Error struct {
	Code    int
	Message string
	// Data is what a contract reverted with, in most nodes.
	Data json.RawMessage
}

func (e *Error) Error() string { return fmt.Sprintf("%.300s", e.Message) }

// revertCode is that of a call that has reverted with data. Nodes have no common code for the other ways in which one fails.
const revertCode = 3

var failedRun = regexp.MustCompile(`(?i)revert|out ?of ?gas|insufficient_gas|opcode|invalid ?jump|evm error|stack \w+flow`)

// Failed reports whether a call has run and failed. A node that limits its rate, or lacks the state, has not run it.
func Failed(err error) bool {
	refusal, refused := errors.AsType[*Error](err)
	return refused && (refusal.Code == revertCode || failedRun.MatchString(refusal.Message))
}

var feeCap = regexp.MustCompile(`(?i)exceeds the configured cap|fee cap exceeded`)

// PassesFeeCap reports whether a node has refused a transaction for what it may cost in all. Geth allows one ether by default.
func PassesFeeCap(err error) bool {
	refusal, refused := errors.AsType[*Error](err)
	return refused && feeCap.MatchString(refusal.Message)
}

// Reverted reports whether a contract reverted with a Solidity error, whose signature is written like "NotDue()". Any
// arguments must be the error's first.
func Reverted(err error, signature string, args ...any) bool {
	refusal, refused := errors.AsType[*Error](err)
	var data Data
	return refused && json.Unmarshal(refusal.Data, &data) == nil && bytes.HasPrefix(data, Input(signature, args...))
}

// IsDown reports whether a request has failed as one does while its node is down or overloaded.
func IsDown(err error) bool { return endpoint.Passes(err) }

// Ask makes one request, and decodes its result unless that is nil. It waits for a node that limits its rate.
func (n *Node) Ask(ctx context.Context, result any, method string, params ...any) error {
	err := endpoint.Persist(ctx, 0, func() error { return n.ask(ctx, result, method, params) })
	if err != nil {
		return fmt.Errorf("the chain's node, in %s: %w", method, err)
	}
	return nil
}

func (n *Node) ask(ctx context.Context, result any, method string, params []any) error {
	body, err := json.Marshal(map[string]any{"jsonrpc": "2.0", "id": 1, "method": method, "params": append([]any{}, params...)})
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, n.url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := endpoint.Do(n.client, request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	var reply struct {
		Result json.RawMessage
		Error  *Error
	}
	err = json.NewDecoder(io.LimitReader(response.Body, mostReplyBytes)).Decode(&reply)
	switch {
	case err == nil && reply.Error != nil && response.StatusCode != http.StatusTooManyRequests:
		return reply.Error
	case response.StatusCode != http.StatusOK:
		return endpoint.Refusal(response)
	case err != nil || result == nil:
		return err
	}
	return json.Unmarshal(reply.Result, result)
}

// Data is bytes as a node writes them.
type Data []byte

// MarshalText writes 0x and hexadecimal digits.
func (d Data) MarshalText() ([]byte, error) { return hex.AppendEncode([]byte("0x"), d), nil }

// UnmarshalText undoes MarshalText.
func (d *Data) UnmarshalText(text []byte) (err error) {
	*d, err = hex.AppendDecode(nil, bytes.TrimPrefix(text, []byte("0x")))
	return err
}

// Quantity is a number as a node writes it.
type Quantity uint64

// MarshalText writes 0x and hexadecimal digits.
func (q Quantity) MarshalText() ([]byte, error) {
	return strconv.AppendUint([]byte("0x"), uint64(q), 16), nil
}

// UnmarshalText undoes MarshalText.
func (q *Quantity) UnmarshalText(text []byte) error {
	n, err := strconv.ParseUint(string(bytes.TrimPrefix(text, []byte("0x"))), 16, 64)
	*q = Quantity(n)
	return err
}
