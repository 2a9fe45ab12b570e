package service_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/ops/service"
)

func TestAServiceIsReadyWhileAllThatItNeedsWorks(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	s := service.New(ctx, "sample", "reading", "writing")
	want := func(path string, status int, text string) {
		t.Helper()
		got := httptest.NewRecorder()
		s.Handler().ServeHTTP(got, httptest.NewRequest(http.MethodGet, path, nil))
		if body := got.Body.String(); got.Code != status || !strings.Contains(body, text) || strings.Contains(body, "secret") {
			t.Errorf("%s gives %d, %.300s", path, got.Code, body)
		}
	}
	s.Tried("reading", nil)
	want("/health", 503, "it is not yet writing")
	s.Tried("writing", nil)
	s.Tried("tidying", errors.New("secret"))
	want("/health", 200, `"ready":true`)
	want("/metrics", 200, `calltree_service_ready{service="sample"} 1`)
	s.Tried("reading", errors.New("secret"))
	want("/health", 503, "reading fails")
	want("/metrics", 200, `calltree_service_failures_total{activity="reading",service="sample"} 1`)
	s.Tried("reading", nil)
	want("/health", 200, "")
	stop()
	want("/health", 503, "it is stopping")
	want("/metrics", 200, `calltree_service_ready{service="sample"} 0`)
	want("/live", 200, "")
}
