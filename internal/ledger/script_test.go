package ledger_test

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"

	"harbourline.example/calltree/contract"
)

// script is a contract whose one method runs its argument, such as "get k call b [ add x -5 ]", and returns what it
// saw. Keys that begin with "secret" are for auditors only, and those with "own-" for the member that they name.
type script struct{ version int }

func (s script) Method(name string) contract.Handler {
	if name == "run" {
		return s
	}
	return nil
}

func (script) MayRead(member, key string) bool {
	owner, owned := strings.CutPrefix(key, "own-")
	return !strings.HasPrefix(key, "secret") && (!owned || owner == member)
}

func (script) Allows(host contract.Host) bool { return host.Signers()[0] != "mallory" }

func (s script) Run(host contract.Host, args []byte) []byte {
	r := &scriptRun{Host: host, words: strings.Fields(string(args)), version: s.version}
	for len(r.words) > 0 {
		r.step(r.word())
	}
	if r.forwarded {
		return nil
	}
	return r.result()
}

// spendings counts how often any script has spent steps.
var spendings atomic.Int64

type scriptRun struct {
	contract.Host
	words, seen []string
	version     int
	forwarded   bool
}

func (r *scriptRun) word() string {
	word := r.words[0]
	r.words = r.words[1:]
	return word
}

func (r *scriptRun) number() int64 {
	number, err := strconv.ParseInt(r.word(), 10, 64)
	if err != nil {
		panic(err)
	}
	return number
}

func (r *scriptRun) call() (method string, args []byte) {
	method = r.word()
	if !strings.Contains(method, "/") {
		method += "/s.run"
	}
	return method, r.bracketed()
}

func (r *scriptRun) bracketed() []byte {
	var inner []string
	for depth := 0; ; {
		word := r.word()
		depth += strings.Count(word, "[") - strings.Count(word, "]")
		if depth == 0 {
			return []byte(strings.Join(inner[1:], " "))
		}
		inner = append(inner, word)
	}
}

func (r *scriptRun) see(format string, args ...any) {
	r.seen = append(r.seen, fmt.Sprintf(format, args...))
}

func (r *scriptRun) result() []byte { return []byte("{" + strings.Join(r.seen, ",") + "}") }

func (r *scriptRun) step(verb string) {
	locks := map[string]contract.Lock{"get": contract.Shared, "update": contract.ForUpdate, "peek": contract.Unlocked}
	switch verb {
	case "get", "update", "peek":
		key := r.word()
		r.see("%s=%s", key, r.Get(key, locks[verb]))
	case "put":
		r.Put(r.word(), []byte(strconv.Quote(r.word())))
	case "copy":
		value := r.Get(r.word(), contract.Shared)
		method, args := r.call()
		r.Wait(r.Start(method, bytes.ReplaceAll(args, []byte("$"), bytes.Trim(value, `"`))))
	case "claim":
		r.Put(r.ID(), []byte("{}"))
	case "store":
		r.Put(r.word(), []byte(r.word()))
	case "pay":
		if r.Get("paid/"+r.ID(), contract.ForUpdate) != nil {
			r.Reject("duplicate", "it has been paid")
		}
		r.Put("paid/"+r.ID(), []byte("{}"))
	case "glance":
		if r.Get("paid/"+r.ID(), contract.Unlocked) != nil {
			r.Reject("duplicate", "it has been paid")
		}
	case "list":
		r.see("%d", len(r.Scan("paid/"+r.ID(), "", 1)))
	case "delete":
		r.Delete(r.word())
	case "scan":
		for _, entry := range r.Scan(r.word(), "", 100) {
			r.see("%s=%s", entry.Key, entry.Value)
		}
	case "resume":
		r.see("%d", len(r.Scan(r.word(), r.word(), 100)))
	case "open":
		r.see("opened=%t", r.Open(r.word()))
	case "add":
		r.Add(r.word(), r.number())
	case "balance":
		key := r.word()
		amount, _ := r.Balance(key)
		r.see("%s=%d", key, amount)
	case "start":
		r.Start(r.call())
	case "wait":
		r.see("%s", r.Wait(int(r.number())))
	case "join":
		r.Wait(int(r.number()))
	case "call":
		r.see("%s", r.Wait(r.Start(r.call())))
	case "forward":
		method, args := r.call()
		r.Forward(method, args, r.result())
		r.forwarded = true
	case "append":
		r.Host.(contract.Appender).Append(r.word(), []byte(strconv.Quote(r.word())))
	case "at", "for", "tell", "attempt", "either", "many", "breed", "cancel", "due", `"charge"`:
		r.timerStep(verb)
	case "ask":
		r.see("%s", r.Host.(contract.Asker).Ask([]byte(r.word())))
	case "asked":
		r.see("%x", r.Host.(contract.Asker).Asked())
	case "emit":
		r.Emit(r.word(), []byte("{}"))
	case "shout":
		r.Emit("e", []byte(strings.Repeat("1", int(r.number()))))
	case "say":
		r.see("%s", r.word())
	case "big":
		r.see("%s", strings.Repeat("x", int(r.number())))
	case "spend":
		spendings.Add(1)
		r.Host.(contract.Meter).Spend(int(r.number()))
	case "version":
		r.see("v%d", r.version)
	case "reject":
		r.Reject(r.word(), "as asked")
	case "swallow":
		defer func() { _ = recover() }()
		r.step(r.word())
	case "finally":
		defer script{}.Run(r.Host, r.bracketed())
		for len(r.words) > 0 {
			r.step(r.word())
		}
	default:
		panic("no verb " + verb)
	}
}
