package endpoint

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"
)

const (
	// longestWait bounds what Retry-After can ask for, so that a mistake does not strand an order.
	longestWait = 5 * time.Minute
	// A request that is repeated with no Retry-After waits for firstPause, and then twice as long each time.
	firstPause, longestPause = 100 * time.Millisecond, 2 * time.Second
)

// ErrNoReply marks a request whose connection has failed, or whose time has run out.
var ErrNoReply = errors.New("there is no reply")

// StatusError is a reply that is no answer.
type StatusError struct {
	status int
	// notBefore is from Retry-After, if that was given.
	notBefore time.Time
}

// Refusal returns the error of a reply whose status is not 200.
func Refusal(response *http.Response) error {
	var wait time.Duration
	header := response.Header.Get("Retry-After")
	if seconds, err := strconv.ParseUint(header, 10, 32); err == nil {
		wait = time.Duration(seconds) * time.Second
	} else if date, err := http.ParseTime(header); err == nil {
		wait = time.Until(date)
	}
	return &StatusError{response.StatusCode, time.Now().Add(min(wait, longestWait))}
}

func (e *StatusError) Error() string {
	return fmt.Sprintf("the reply has status %d, and only 200 is an answer", e.status)
}

func hasStatus(err error, statuses ...int) bool {
	refusal, ok := errors.AsType[*StatusError](err)
	return ok && slices.Contains(statuses, refusal.status)
}

// IsLimit reports whether the system is up, and wants fewer requests.
func IsLimit(err error) bool { return hasStatus(err, http.StatusTooManyRequests) }

// Passes reports whether a failure is one that a system gives while it is down or overloaded.
func Passes(err error) bool {
	return IsLimit(err) || errors.Is(err, ErrNoReply) ||
		hasStatus(err, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout)
}

// Wait returns how much longer a failure has asked for no request.
func Wait(err error) time.Duration {
	if refusal, ok := errors.AsType[*StatusError](err); ok {
		return max(0, time.Until(refusal.notBefore))
	}
	return 0
}

// Persist repeats a request that meets a rate limit, so that work of many requests is slowed by that and not begun again. It also
// repeats one with any other failure that may pass, but only for some patience from its first failure.
func Persist(ctx context.Context, patience time.Duration, request func() error) error {
	err := request()
	for began, pause := time.Now(), firstPause; Passes(err); err, pause = request(), min(2*pause, longestPause) {
		wait := max(pause, Wait(err))
		if IsLimit(err) && time.Since(began) > longestWait || !IsLimit(err) && time.Since(began)+wait > patience {
			break
		}
		select {
		case <-time.After(wait):
		case <-ctx.Done():
			return err
		}
	}
	return err
}
