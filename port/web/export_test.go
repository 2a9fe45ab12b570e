package web

import (
	"net/http"
	"net/http/httptest"
)

type direct struct{ http.Handler }

func (d direct) RoundTrip(request *http.Request) (*http.Response, error) {
	served, recorder := request.Clone(request.Context()), httptest.NewRecorder()
	if served.Body == nil {
		served.Body = http.NoBody
	}
	d.ServeHTTP(recorder, served)
	return recorder.Result(), nil
}

// ServeBy sends the requests to a handler with no socket between, so that a test can run in virtual time.
func (s *Service) ServeBy(handler http.Handler) { s.client.Transport = direct{handler} }
