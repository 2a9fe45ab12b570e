package web_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/connector"
	"harbourline.example/calltree/port/web"
)

var forth, back = []byte(`{"from":"a","to":"b","amount":100}`), []byte(`{"from":"b","to":"a","amount":100}`)

func open(t *testing.T, address, token string) *web.Service {
	service, err := web.Open(address, token)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(service.Close)
	return service
}

func TestASoundServicePassesTheCheck(t *testing.T) {
	sound := newBank("")
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "Bearer sesame" {
			t.Errorf("%s came with no token", r.URL)
		}
		sound.ServeHTTP(w, r)
	}))
	defer server.Close()
	check := connector.Check{Outside: open(t, server.URL+"/port", "sesame"), Forth: forth, Back: back}
	for range 2 { // It leaves the accounts as they were.
		if err := check.Run(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
}

func TestTheCheckCatchesAServiceThatBreaksEachRule(t *testing.T) {
	tested, broken := map[string]bool{}, map[string]bool{}
	for flaw, rule := range map[string]string{
		"nothing is rejected":                    "is rejected if there is too little",
		"a cancel frees nothing":                 "a cancel frees",
		"a try takes nothing":                    "cancel would let through",
		"debits in doubt reject":                 "cancel would let through",
		"credits in doubt reject":                "confirm would let through",
		"the payee can spend early":              "confirm would let through",
		"its own debits make a try busy":         "its own attempt",
		"its own credits make a try busy":        "its own attempt",
		"a confirm takes nothing":                "a confirm moves",
		"a confirm brings nothing":               "a confirm moves",
		"a repeated try holds again":             "comes again",
		"a repeated try gets a new result":       "comes again",
		"an ending is done again when confirmed": "comes again",
		"an ending is done again when cancelled": "comes again",
		"a busy try is judged again":             "has ended never changes",
		"the last ending wins":                   "has ended never changes",
		"a confirm needs no hold":                "comes with no try",
		"an early cancel is forgotten":           "comes with no try",
		"terms are not checked":                  "make no sense",
		"tries take no lock":                     "at once",
		"endings take no lock":                   "at once",
		"holds time out":                         "never times out",
		"old ids are forgotten":                  "no id is forgotten",
		"only holds are listed":                  "the books show",
	} {
		synctest.Test(t, func(t *testing.T) {
			service := open(t, "http://localhost/port", "")
			service.ServeBy(newBank(flaw))
			check := connector.Check{Outside: service, Forth: forth, Back: back, Wait: 3 * lifetime}
			check.Beginning = func(rule string) { tested[rule] = true }
			err := check.Run(t.Context())
			if breach, ok := errors.AsType[*connector.BreachError](err); ok && strings.Contains(breach.Rule, rule) {
				broken[breach.Rule] = true
			} else {
				t.Errorf("if %s, the check says: %v", flaw, err)
			}
		})
	}
	if len(broken) != len(tested) {
		t.Errorf("of the %d rules, a service has broken only %v", len(tested), broken)
	}
}

func TestFailuresAreSortedAndShowNoSecret(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		how := strings.Split(r.URL.Path, "/")[1]
		if strings.HasSuffix(r.URL.Path, "/place") && how != "down" {
			how = "place"
		}
		switch how {
		case "place":
			_, _ = w.Write([]byte(`{"place": "01"}`))
		case "down", "partly":
			http.Error(w, "sesame", http.StatusServiceUnavailable)
		case "broken":
			http.Error(w, "sesame", http.StatusInternalServerError)
		case "moved":
			http.Redirect(w, r, "/elsewhere/sesame", http.StatusFound)
		case "odd":
			_, _ = w.Write([]byte(`{"state": "ok"}`))
		default:
			t.Errorf("a redirection to %s was followed", r.URL)
		}
	}))
	defer server.Close()
	hangsUp := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer hangsUp.Close()
	for address, unreachable := range map[string]bool{
		server.URL + "/down": true, hangsUp.URL: true,
		server.URL + "/partly": false, server.URL + "/broken": false, server.URL + "/moved": false, server.URL + "/odd": false,
	} {
		page := connector.Page{Orders: []port.Order{{Verb: port.Try, ID: port.NewID(1, 1), Terms: forth}}}
		answers, err := open(t, address+"/sesame?key=sesame", "sesame").Carry(t.Context(), page)
		if len(answers) > 0 || err == nil || errors.Is(err, connector.ErrUnreachable) != unreachable ||
			strings.Contains(err.Error(), "sesame") {
			t.Errorf("%s: got %v and %v", address, answers, err)
		}
	}
}

func TestOnlyLoopbackGoesWithoutTLS(t *testing.T) {
	for address, opens := range map[string]bool{
		"https://core.example": true, "http://[::1]:80": true, "http://core.example": false, "core.example": false, "": false,
	} {
		if _, err := web.Open(address, ""); (err == nil) != opens {
			t.Errorf("%q: %v", address, err)
		}
	}
}
