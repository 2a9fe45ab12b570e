package web_test

import (
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/connector"
)

// limited refuses all but ten requests in each second.
func limited(b *bank, retryAfter string) http.HandlerFunc {
	var mu sync.Mutex
	taken := map[int64]int{}
	return func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		if taken[time.Now().Unix()]++; taken[time.Now().Unix()] > 10 {
			w.Header().Set("Retry-After", retryAfter)
			w.WriteHeader(http.StatusTooManyRequests)
			return
		}
		b.ServeHTTP(w, r)
	}
}

func TestAListingGoesOnAfterAPageHasFailed(t *testing.T) {
	const ids = 2000
	b, requests := newBank(""), 0
	for count := range uint64(ids) {
		id := port.NewID(1, 1+count).String()
		b.records[id] = &record{ID: id, State: "confirmed"}
	}
	flaky := func(w http.ResponseWriter, r *http.Request) {
		if requests++; requests%10 == 0 {
			w.WriteHeader(http.StatusBadGateway)
			return
		}
		b.ServeHTTP(w, r)
	}
	for _, handler := range []http.HandlerFunc{limited(b, ""), limited(b, "30"), flaky} {
		synctest.Test(t, func(t *testing.T) {
			books, err := served(t, handler).Books(t.Context(), connector.Inquiry{Through: port.NewID(1, ids)})
			if err != nil || books.Confirmed.Count != ids {
				t.Errorf("the books have %d confirms, and the error is %v", books.Confirmed.Count, err)
			}
		})
	}
}

func TestARateLimitLosesNoAnswerAndIsNoBreak(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := served(t, limited(newBank(""), "1"))
		for page := range uint64(3) {
			answers, err := service.Carry(t.Context(), pageOf(port.Try, 100*page+1, 100*page+50))
			if len(answers) == 0 || service.Breaks() > 0 {
				t.Errorf("there are %d answers and %d breaks, and the error is %v", len(answers), service.Breaks(), err)
			}
		}
	})
}
