package gateway

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ops/view"
)

// problem is why a request was not answered. It is never a verdict on a call, which is always an outcome.
type problem struct {
	// Error is invalid, rejected or refused.
	Error  string `json:"error"`
	Code   string `json:"code"`
	Ledger string `json:"ledger,omitempty"`
	Reason string `json:"reason"`
	// Resume is for a cursor from beyond a cut: where the lost blocks began.
	Resume string `json:"resume,omitempty"`
}

func invalid(format string, args ...any) error {
	return &client.Error{Kind: client.ErrInvalid, Code: contract.Invalid, Reason: fmt.Sprintf(format, args...)}
}

// questionStatuses are for a question that was rejected, by its code.
var questionStatuses = map[string]int{
	contract.Unauthorized: http.StatusForbidden, contract.NotFound: http.StatusNotFound, client.CodePruned: http.StatusGone,
	client.CodeBeyondCut: http.StatusGone,
}

// answer never gives a status of success for a call that has not committed, even if it may yet.
func answer(w http.ResponseWriter, body any, err error) {
	if _, streamed := body.(*lines); streamed {
		return
	}
	if err == nil {
		reply(w, http.StatusOK, body)
		return
	}
	failure, ok := errors.AsType[*client.Error](err)
	if !ok {
		failure = &client.Error{Kind: client.ErrRefused, Code: contract.Failed, Reason: err.Error()}
	}
	status := http.StatusBadRequest
	switch kind := failure.Kind; {
	case errors.Is(kind, client.ErrRefused):
		status = http.StatusServiceUnavailable
		w.Header().Set("Retry-After", strconv.Itoa(int(failure.RetryAfter/time.Second)+1))
	case errors.Is(kind, client.ErrSplit):
		status = http.StatusFailedDependency
	case errors.Is(kind, client.ErrUnknown):
		status = http.StatusGatewayTimeout
	case errors.Is(kind, client.ErrInvalid) && (failure.Code == client.CodeIDReused || failure.Code == view.CodeCommitted):
		status = http.StatusConflict
	case errors.Is(kind, client.ErrInvalid) && failure.Code == contract.Unauthorized:
		status = http.StatusForbidden
	case errors.Is(kind, client.ErrRejected) && body != nil:
		status = http.StatusUnprocessableEntity
	case errors.Is(kind, client.ErrRejected):
		status = cmp.Or(questionStatuses[failure.Code], status)
	}
	if body == nil {
		shown := problem{Error: view.KindOf(failure), Code: failure.Code, Ledger: failure.Ledger, Reason: failure.Reason}
		if lost, ok := errors.AsType[*client.LostCursorError](err); ok {
			shown.Resume = lost.Resume().String()
		}
		body = shown
	}
	reply(w, status, body)
}

// lines is a reply that has a JSON value on each line, and is sent as those come. A route that has begun one returns it.
type lines struct {
	http.ResponseWriter
	begun bool
}

func (l *lines) begin() {
	l.begun = true
	l.Header().Set("Content-Type", "application/x-ndjson")
	l.Header().Set("X-Accel-Buffering", "no") // Or nginx holds the lines back until the stream ends.
}

func (l *lines) send(value any) error {
	l.begin()
	return errors.Join(json.NewEncoder(l).Encode(value), http.NewResponseController(l.ResponseWriter).Flush())
}

func reply(w http.ResponseWriter, status int, body any) {
	text, err := json.Marshal(body)
	if err != nil {
		status = http.StatusBadGateway
		text, _ = json.Marshal(problem{Error: view.Unknown, Code: contract.Failed, Reason: "the answer is not JSON: " + err.Error()})
	}
	w.WriteHeader(status)
	_, _ = w.Write(append(text, '\n')) // Nobody is left to tell.
}
