package web_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/connector"
	"harbourline.example/calltree/port/web"
)

func served(t *testing.T, handler http.HandlerFunc) *web.Service {
	service := open(t, "http://localhost/port", "")
	service.ServeBy(handler)
	return service
}

func pageOf(verb port.Verb, first, last uint64) (page connector.Page) {
	for count := first; count <= last; count++ {
		page.Orders = append(page.Orders, port.Order{Verb: verb, ID: port.NewID(1, count), Terms: forth})
	}
	return page
}

func TestNoAnswerOfAnotherServiceCounts(t *testing.T) {
	// The URL comes to lead elsewhere before the page, or after its first request.
	for after := range int64(2) {
		own, other := newBank(""), newBank("the place is not checked")
		other.place = "02"
		var left atomic.Int64
		left.Store(1 + after)
		service := served(t, func(w http.ResponseWriter, r *http.Request) {
			map[bool]*bank{true: own, false: other}[left.Add(-1) >= 0].ServeHTTP(w, r)
		})
		if _, err := service.Place(t.Context()); err != nil {
			t.Fatal(err)
		}
		answers, err := service.Carry(t.Context(), pageOf(port.Try, 1, 1))
		if len(answers) > 0 || !errors.Is(err, connector.ErrOtherPlace) || len(other.records) > int(after) {
			t.Errorf("got %v and %v, and the other service has %d records", answers, err, len(other.records))
		}
	}
}

func TestAServiceMustRefuseOrdersForAnotherPlace(t *testing.T) {
	for _, flaw := range []string{"", "the place is not checked"} {
		if err := served(t, newBank(flaw).ServeHTTP).CheckRefusal(t.Context()); (err == nil) != (flaw == "") {
			t.Errorf("with the flaw %q, the check says %v", flaw, err)
		}
	}
}

func TestAServiceThatForgetsAHoldHasABreak(t *testing.T) {
	b := newBank("")
	service := served(t, func(w http.ResponseWriter, r *http.Request) { b.ServeHTTP(w, r) })
	for i, want := range []uint64{0, 0, 1, 1} {
		if i == 2 {
			b = newBank("")
		}
		count := uint64(i + 1)
		if _, err := service.Carry(t.Context(), pageOf(port.Try, count, count)); err != nil || service.Breaks() != want {
			t.Errorf("page %d ends with %v and %d breaks", i, err, service.Breaks())
		}
	}
}

// failing is a bank that does something else for the first forty ids.
func failing(t *testing.T, fail http.HandlerFunc) *web.Service {
	b := newBank("")
	return served(t, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if len(body) > 0 && !strings.Contains(string(body), port.NewID(1, 41).String()) {
			fail(w, r)
			return
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		b.ServeHTTP(w, r)
	})
}

func TestOrdersThatFailHoldUpNoOther(t *testing.T) {
	for pages, delay := range map[int]time.Duration{1: 0, 3: 10 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			service := failing(t, func(w http.ResponseWriter, _ *http.Request) {
				time.Sleep(delay)
				w.WriteHeader(http.StatusServiceUnavailable)
			})
			answered := false
			for range pages {
				ctx, cancel := context.WithTimeout(t.Context(), service.Pace().Timeout)
				answers, err := service.Carry(ctx, pageOf(port.Cancel, 1, 41))
				cancel()
				answered = answered || len(answers) == 1
				if !errors.Is(err, connector.ErrOwnFailure) {
					t.Errorf("got %v", err)
				}
			}
			if !answered {
				t.Errorf("%d pages of orders that take %v to fail have kept back the sound one", pages, delay)
			}
		})
	}
}

func TestRetryAfterIsObeyed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sent atomic.Int64
		service := failing(t, func(w http.ResponseWriter, _ *http.Request) {
			sent.Add(1)
			w.Header().Set("Retry-After", "60")
			w.WriteHeader(http.StatusTooManyRequests)
		})
		for range 90 {
			if answers, _ := service.Carry(t.Context(), pageOf(port.Cancel, 1, 41)); len(answers) != 1 {
				t.Fatalf("got %v", answers)
			}
			time.Sleep(time.Second)
		}
		if sent.Load() != 80 {
			t.Errorf("forty orders were sent %d times in 90 s", sent.Load())
		}
	})
}
